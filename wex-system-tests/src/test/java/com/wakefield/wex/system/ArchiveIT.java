package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = "wex.archive", matches = ".+", disabledReason = "only -Prelease builds the archive")
class ArchiveIT extends SystemTestBase {
    private Path installation;

    @BeforeEach
    void extractArchive() throws IOException {
        installation = Files.createDirectory(workingDirectory.resolve("opt with a space"));
        runCommand(
                "tar",
                "-xzf",
                System.getProperty("wex.archive"),
                "--strip-components=1",
                "-C",
                installation.toString());
    }

    @Test
    void shouldTradeThroughASymbolicLinkToTheLauncher() throws IOException {
        Files.createSymbolicLink(workingDirectory.resolve("wex"), installation.resolve("bin/wex"));

        runCommand(("./wex cluster start --dir D " + TINY_CLUSTER + allocatePorts()).split(" +"));

        assertThat(runCommand("./wex order enter --dir D buy 100 ACME 10.25".split(" ")))
                .contains("accepted");
    }

    @Test
    void shouldCompleteASubcommandInBash() throws IOException {
        String script = """
                source "$0/share/bash-completion/completions/wex"
                COMP_LINE="wex cluster sta" COMP_WORDS=(wex cluster sta) COMP_CWORD=2
                _complete_wex
                echo "${COMPREPLY[@]}"
                """;

        assertThat(runCommand("bash", "-c", script, installation.toString())).isEqualTo("start status\n");
    }

    @Test
    void shouldContainTheFilesForOperatorsAndMembers() {
        assertThat(installation)
                .isDirectoryRecursivelyContaining("glob:**/share/systemd/wex-node@.service")
                .isDirectoryRecursivelyContaining("glob:**/share/prometheus/alerts.yml")
                .isDirectoryRecursivelyContaining("glob:**/docs/monitoring.md")
                .isDirectoryRecursivelyContaining("glob:**/docs/fix/WEX-FIX44.xml")
                .isDirectoryRecursivelyContaining("glob:**/share/maven/**/wex-parent-*.pom")
                .isDirectoryRecursivelyContaining("glob:**/share/maven/**/wex-client-*-javadoc.jar")
                .isDirectoryRecursivelyContaining("glob:**/share/maven/**/wex-client-*-sources.jar");
    }

    private String runCommand(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
        builder.environment().put("WEX_JAVA_OPTS", WexProcess.JAVA_OPTIONS);
        return Programs.runCommand(builder);
    }
}
