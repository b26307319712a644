package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.launcher.Launcher;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives whose volume is unavailable, or is mounted inside the data directory. */
class ArchiveVolumeIT extends SystemTestBase {
    private static final String OPTIONS = "--sessions 2 --set reserved_orders=1000";
    private static final String ORDER = "order enter --dir D --session 1 buy 100 ACME 10";
    private static final String LINK = "D/data/replica-0-0/archive";

    @ParameterizedTest
    @ValueSource(strings = {"mkdir volume", "mkdir volume && touch volume/wex-archive volume/$NEXT_DAY"})
    void shouldBeginADayAndArchiveOnlyOnceTheVolumeIsMountedAndWritable(String substituteCommand) throws IOException {
        createCluster(OPTIONS);
        runWex("cluster stop --dir D");
        runShell("mkdir volume && sed -i \"1i archive_root = '$PWD/volume'\" D/cluster.toml");
        runWex("admin init-archive --dir D");
        runWex("cluster start --dir D");
        waitForFile(LINK);
        runWex("admin close --dir D");

        runShell("mv volume unmounted && " + substituteCommand);
        runWex("admin next-day --dir D " + formatNextDay());
        runWex("admin open --dir D");

        enterFirstOrder(ORDER);
        WexProcess.waitUntil(
                "the alert",
                () -> TextFiles.read(workingDirectory.resolve("D/logs/replica-0-0.log"))
                        .contains("the background archive failed"));
        assertThat(workingDirectory.resolve(LINK)).doesNotExist();
        runShell("rm -r volume && mv unmounted volume");
        waitForFile(LINK + "/owner.txt");
    }

    @Test
    void shouldRestartAfterAChangeOfTheArchiveRootAndUseItOnTheNextDay() throws IOException {
        createCluster(OPTIONS);
        runWex("cluster stop --dir D");
        runShell("mkdir old new && sed -i \"1i archive_root = '$PWD/old'\" D/cluster.toml");
        runWex("admin init-archive --dir D");
        runWex("cluster start --dir D");
        for (int index = 0; index < 3; index++) {
            waitForFile("D/data/replica-0-" + index + "/archive");
        }
        runShell("sed -i \"/^archive_root/c archive_root = '$PWD/new'\" D/cluster.toml");
        runWex("admin publish-config --dir D");
        runWex("admin init-archive --dir D");

        runWex("cluster stop --dir D");
        runWex("cluster start --dir D");

        assertThat(workingDirectory.resolve(LINK)).startsWith(workingDirectory.resolve("old"));
        runWex("admin close --dir D");
        runWex("admin next-day --dir D " + formatNextDay());
        waitForFile(LINK);
        assertThat(workingDirectory.resolve(LINK)).startsWith(workingDirectory.resolve("new"));
    }

    @Test
    void shouldNotStartAReplicaWhoseLinkedArchiveIsNotMounted() throws IOException {
        createCluster(OPTIONS);
        runShell("mkdir volume && ln -s $PWD/volume " + LINK);

        runWex("cluster stop --dir D");

        runShell("mv volume unmounted");
        startWex("cluster start --dir D").expectFailure("is not a directory; mount the archive");
        runShell("mv unmounted volume");
        runWex("cluster start --dir D");
        waitForFile("D/data/replica-0-0/archive-used");
        runWex("cluster stop --dir D");

        runShell("mv volume unmounted && mkdir volume");
        startWex("admin recover-partition --dir D --partition 0").expectFailure("mount the archive");
        startWex("cluster start --dir D").expectFailure("has lost its owner.txt; mount the archive");
    }

    @Test
    void shouldKeepUsingTheVolumeOfALinkedArchiveAfterARecovery() throws IOException {
        createCluster(OPTIONS);
        runShell("mkdir volume && touch volume/archived-file && ln -s $PWD/volume " + LINK);
        waitForFile("D/data/replica-0-0/archive-used");
        runWex("cluster stop --dir D");
        String command = "admin recover-partition --dir D --partition 0";
        String proposal = runWex(command);

        runWex(command + proposal.substring(proposal.lastIndexOf(" --confirm ")).stripTrailing());

        assertThat(workingDirectory.resolve(LINK)).isSymbolicLink();
        waitForFile("D/data/replica-0-0/current-archive/owner.txt");
        assertThat(workingDirectory
                        .resolve("D/data/replica-0-0/current-archive")
                        .toRealPath())
                .hasParent(workingDirectory.resolve("volume").toRealPath());
        assertThat(workingDirectory.resolve("D/data/replica-0-0.before-recovery-1/archive/archived-file"))
                .exists();
        runWex("cluster stop --dir D");
        runWex("cluster start --dir D");
        enterFirstOrder(ORDER);
    }

    @Test
    void shouldLeaveAMountedArchiveUnchangedAndGiveTheNextDayASubdirectory() throws IOException, InterruptedException {
        String unshare = Programs.findOrSkip("unshare") + " --map-root-user --mount";
        Assumptions.assumeTrue(
                new ProcessBuilder("sh", "-c", unshare + " mount --bind . .")
                                .directory(workingDirectory.toFile())
                                .start()
                                .waitFor()
                        == 0,
                "this system allows no bind mount");
        createCluster(OPTIONS);
        int firstDay = loadClusterConfig().tradingDay();
        runWex("cluster stop --dir D");
        Files.writeString(workingDirectory.resolve("script"), """
                mkdir volume $1
                touch volume/archived-file
                mount --bind volume $1
                trap '"$WEX" cluster stop --dir D' EXIT
                "$WEX" cluster start --dir D
                "$WEX" admin close --dir D
                "$WEX" admin next-day --dir D $NEXT_DAY
                timeout 60 sh -c 'until [ -e D/data/replica-0-0/current-archive ]; do sleep 0.1; done'
                test -e D/data/$2/replica-0-0/archive/archived-file
                """);

        runShell(unshare + " sh -e script " + LINK + " " + firstDay);

        assertThat(workingDirectory.resolve("volume/archived-file")).exists();
        assertThat(workingDirectory.resolve("volume")).isDirectoryRecursivelyContaining("glob:**/volume/*/owner.txt");
    }

    private String formatNextDay() {
        return ClusterDay.parseDate(loadClusterConfig().tradingDay())
                .plusDays(1)
                .format(DateTimeFormatter.BASIC_ISO_DATE);
    }

    private void waitForFile(String name) {
        WexProcess.waitUntil(name, () -> Files.exists(workingDirectory.resolve(name)));
    }

    private void runShell(String command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command).directory(workingDirectory.toFile());
        builder.environment()
                .putAll(Map.of(
                        "WEX",
                        Launcher.createProcessBuilder().command().get(0),
                        "WEX_JAVA_OPTS",
                        WexProcess.JAVA_OPTIONS,
                        "NEXT_DAY",
                        formatNextDay()));
        Programs.runCommand(builder);
    }
}
