package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.Release;
import org.junit.jupiter.api.Test;

class ReleaseVersionIT extends SystemTestBase {
    /** The status has what each node's {@code /health} says. */
    @Test
    void shouldShowTheBuildsVersionForTheCommandAndEachNode() {
        createCluster("");

        // Maven would keep a member's library of the first three releases, which all had this version.
        assertThat(Release.VERSION).matches("\\d+\\.\\d+\\.\\d+").isNotEqualTo("0.1.0");
        assertThat(runWex("--version")).contains("wex " + Release.VERSION);
        assertThat(findNodes(node -> true)).isNotEmpty().allMatch(hasField("release", Release.VERSION));
    }
}
