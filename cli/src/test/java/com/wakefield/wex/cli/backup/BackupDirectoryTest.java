package com.wakefield.wex.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
    @Test
    void shouldSyncTheParentOfEachDirectoryThatItCreates(@TempDir Path root) throws IOException {
        Path recordingFile = root.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new BackupDirectory(root.resolve("backups/day-1")).beginWriting().close();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(root.toString(), root.resolve("backups").toString());
    }
}
