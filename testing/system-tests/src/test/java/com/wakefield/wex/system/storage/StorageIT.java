package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StorageIT extends SystemTestBase {
    @Test
    void shouldLoadNativeLibrariesFromTheInstallationAndRebuildARunningReplicaWhoseFilesVanish() throws IOException {
        createCluster("--sessions 4 --set reserved_orders=1000");
        startLoad("O", "--dir D --profile steady --rate 500 --seconds 1").expectSuccess();
        JsonNode backup = waitForNodes(2, hasField("role", "backup")).get(0);
        Path dataDirectory = workingDirectory.resolve(backup.get("data_dir").asText());

        // A library from the temporary directory would not load if that is mounted noexec.
        assertThat(Files.readString(Path.of("/proc", backup.get("pid").asText(), "maps")))
                .containsPattern("lib/native/.*libzstd-jni")
                .containsPattern("lib/native/.*liblz4-java")
                .containsPattern("lib/native/.*libjnidispatch");

        Files.move(dataDirectory, workingDirectory.resolve("removed"));

        WexProcess.waitUntil("a new journal", () -> Files.exists(dataDirectory.resolve("synced-end")));
        waitForNodes(1, hasField("pid", backup.get("pid")).and(hasField("role", "backup")));
        runWex("check O --dir D");
    }
}
