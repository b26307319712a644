package com.wakefield.wex.system.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoIT extends SystemTestBase {
    private static final String DEMO = "demo --work-dir work --rate 4000 --subscribers 20 " + SMALL_CLUSTER;

    @Test
    void shouldKillAPrimaryAndCheckClean() {
        assertThat(startWex(DEMO + allocatePorts() + " --seconds 10").expectSafeHistory())
                .contains("Killed the primary replica-0-");
        assertThat(workingDirectory.resolve("work")).isEmptyDirectory();
    }

    @Test
    void shouldStopItsNodesAndDeleteItsFilesWhenInterrupted() {
        WexProcess demo = startWex(DEMO + allocatePorts() + " --seconds 600");
        demo.waitWhileRunning(() -> demo.readErrors().contains("logging in"));
        List<ProcessHandle> nodes = demo.getHandle().children().toList();

        demo.getHandle().destroy();

        assertThat(demo.waitForExit()).isNotZero();
        assertThat(nodes).hasSize(11).noneMatch(ProcessHandle::isAlive);
        assertThat(workingDirectory.resolve("work")).isEmptyDirectory();
    }
}
