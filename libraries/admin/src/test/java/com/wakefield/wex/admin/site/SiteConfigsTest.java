package com.wakefield.wex.admin.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteConfigsTest {
    private static final NodeCounts COUNTS = new NodeCounts(1, 1, 0, List.of());
    private static final List<NodeConfig> FIRST_NODES = NodePlanner.planNodes(COUNTS, List.of("first"), 7000);
    private static final List<NodeConfig> SECOND_NODES = NodePlanner.planNodes(COUNTS, List.of("second"), 7000);

    @TempDir
    private Path root;

    private ConfigVersion first;
    private ConfigVersion second;

    @BeforeEach
    void createSites() {
        Path firstPath = root.resolve("first");
        ClusterFile file =
                new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, FIRST_NODES);
        ClusterDirectory.create(firstPath, file, Listings.generate(2), 2, 0);
        new SiteFile(7, 1, Role.ACTIVE, SECOND_NODES).write(firstPath);
        first = new ConfigStore(firstPath).loadVersion();
        Path secondPath = root.resolve("second");
        SiteConfigs.deriveStandbyFiles(first.files(), new ClusterDirectory(secondPath, file.withNodes(SECOND_NODES)), 0)
                .writeWithSecret(firstPath, secondPath);
        second = new ConfigStore(secondPath).loadVersion();
    }

    @Test
    void shouldFollowANewDayWithItsOwnAddressesUnlessItIsFenced() {
        ConfigVersion nextDay = beginNextDay(first, 10);

        assertThat(SiteConfigs.deriveNextFiles(install(second, SiteConfigs.deriveFencedFiles(second)), nextDay.files()))
                .isEmpty();
        ConfigVersion followed = install(second, SiteConfigs.deriveNextFiles(second, nextDay.files()));

        assertThat(followed.config().day()).isEqualTo(nextDay.config().day());
        assertThat(followed.config().nodes()).isEqualTo(SECOND_NODES);
        assertThat(followed.site()).contains(new SiteFile(7, 1, Role.STANDBY, FIRST_NODES));
        assertThat(SiteConfigs.deriveNextFiles(followed, nextDay.files())).isEmpty();
        assertThat(SiteConfigs.deriveNextFiles(first, followed.files())).isEmpty();
    }

    @Test
    void shouldBecomeTheStandbyOfItsSuccessorDespiteALaterRevision() {
        ConfigVersion promoted = promoteSecond(10);
        ConfigVersion changed = edit(first, 20, draft -> {});

        assertThat(SiteConfigs.deriveNextFiles(promoted, changed.files())).isEmpty();
        assertThat(install(changed, SiteConfigs.deriveNextFiles(changed, promoted.files()))
                        .site())
                .contains(new SiteFile(7, 2, Role.STANDBY, SECOND_NODES));
    }

    @Test
    void shouldStopOnADayThatItsSuccessorHasNotBegunAndFollowFromThatDayOn() {
        ConfigVersion promoted = promoteSecond(10);
        ConfigVersion nextDay = beginNextDay(first, 20);

        ConfigVersion fenced = install(nextDay, SiteConfigs.deriveNextFiles(nextDay, promoted.files()));

        assertThat(fenced.getSiteRole()).isEqualTo(Role.FENCED);
        assertThat(install(
                                fenced,
                                SiteConfigs.deriveNextFiles(
                                        fenced, beginNextDay(promoted, 30).files()))
                        .getSiteRole())
                .isEqualTo(Role.STANDBY);
    }

    @Test
    void shouldIgnoreASiteOfTheClusterFromWhichItWasRestored() {
        ConfigVersion restored =
                edit(first, 20, draft -> new SiteFile(8, 1, Role.ACTIVE, SECOND_NODES).write(draft.path()));

        assertThat(SiteConfigs.deriveNextFiles(second, restored.files())).isEmpty();
        assertThat(SiteConfigs.deriveNextFiles(restored, promoteSecond(10).files()))
                .isEmpty();
    }

    @Test
    void shouldKeepAFenceThatAnotherProcessOfTheHostHasStored() {
        ConfigStore store = new ConfigStore(first.directory().path());
        ConfigFiles lateChange = store.editFiles(first.files(), 10, draft -> {});
        install(first, SiteConfigs.deriveFencedFiles(first));

        ConfigVersion stored = store.installFiles(lateChange);

        assertThat(stored.getSiteRole()).isEqualTo(Role.FENCED);
        assertThat(stored.getRevision()).isGreaterThan(lateChange.revision());
    }

    @Test
    void shouldRecordWhichOfTwoFencedSitesWasActive() {
        assertThat(install(first, SiteConfigs.deriveFencedFiles(first)).site())
                .contains(new SiteFile(7, 1, Role.FENCED, true, SECOND_NODES));
        assertThat(install(second, SiteConfigs.deriveFencedFiles(second)).site())
                .contains(new SiteFile(7, 1, Role.FENCED, false, FIRST_NODES));
    }

    private ConfigVersion promoteSecond(long revision) {
        return edit(second, revision, draft -> new SiteFile(7, 2, Role.ACTIVE, FIRST_NODES).write(draft.path()));
    }

    private static ConfigVersion beginNextDay(ConfigVersion version, long revision) {
        return edit(
                version,
                revision,
                draft -> draft.clusterFile()
                        .withDay(draft.readDay().createNextDay(2027_01_09))
                        .write(draft.path().resolve(ClusterFile.NAME)));
    }

    private static ConfigVersion edit(ConfigVersion version, long revision, Consumer<ClusterDirectory> editor) {
        return install(
                version,
                Optional.of(new ConfigStore(version.directory().path()).editFiles(version.files(), revision, editor)));
    }

    private static ConfigVersion install(ConfigVersion version, Optional<ConfigFiles> files) {
        return new ConfigStore(version.directory().path()).installFiles(files.orElseThrow());
    }
}
