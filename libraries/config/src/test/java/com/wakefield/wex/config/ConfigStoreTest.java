package com.wakefield.wex.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.accounts.RemovedSessionsFile;
import com.wakefield.wex.config.accounts.Secrets;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigStoreTest {
    private static final int DAY = 2027_01_08;

    @TempDir
    private Path path;

    private ConfigStore store;
    private ConfigVersion original;

    @BeforeEach
    void createDirectory() {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(2, 1, 0, List.of()), List.of("host"), 7000);
        ClusterFile file = new ClusterFile(DAY, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(path, file, Listings.generate(2), 1, 1);
        store = new ConfigStore(path);
        original = store.loadVersion();
    }

    @Test
    void shouldKeepThisHostsDataRoot() {
        original.directory().clusterFile().withDataRoot(Path.of("fast-disk")).write(path.resolve(ClusterFile.NAME));
        ConfigFiles files = addMemberRow(1, "member-1");

        ConfigVersion installed = store.installFiles(files);

        assertThat(installed.files()).isEqualTo(files);
        assertThat(installed.directory().getDataRoot()).isEqualTo(path.resolve("fast-disk"));
    }

    @Test
    void shouldIgnoreAnOlderRevision() {
        store.installFiles(addMemberRow(2, "member-1"));

        assertThat(store.installFiles(addMemberRow(1, "member-2")).config().members())
                .extracting(MemberRules::member)
                .containsExactly("member-1");
    }

    @Test
    void shouldChangeNothingIfTheNewFilesAreInvalid() {
        assertThatThrownBy(() -> store.installFiles(addMemberRow(1, "unknown")))
                .hasMessageContaining("members.csv:2: member unknown has no account");

        assertThat(store.loadVersion().files()).isEqualTo(original.files());
    }

    @Test
    void shouldFinishAnInstallationThatACrashInterrupted() {
        ConfigFiles files = addMemberRow(1, "member-1");
        files.write(path.resolve("config.pending"));

        assertThat(store.loadVersion().files()).isEqualTo(files);
        assertThat(path.resolve("config.pending")).doesNotExist();
    }

    @Test
    void shouldRefuseToMoveASymbolDuringTheDay() {
        List<Listing> listings = Listings.assignPartitions(original.config().listings(), 1);

        assertThatThrownBy(() -> store.editFiles(
                        original.files(),
                        1,
                        draft -> SymbolsFile.write(draft.path().resolve(SymbolsFile.NAME), listings)))
                .hasMessageContainingAll("the partition of", "cannot change during a trading day, from 1 to 0");
    }

    @Test
    void shouldKeepThePreviousDayAsAClusterDirectoryAndChangeTheSecretOfLinks() {
        ConfigFiles files = store.editFiles(
                original.files(),
                1,
                draft -> draft.clusterFile()
                        .withDay(draft.readDay().createNextDay(DAY + 1))
                        .write(draft.path().resolve(ClusterFile.NAME)));

        ConfigVersion nextDay = store.installFiles(files);

        ClusterDirectory pastDay = ClusterDirectory.open(path.resolve("days/20270108"));
        assertThat(pastDay.loadConfig()).isEqualTo(original.config());
        assertThat(pastDay.getDataRoot().normalize()).isEqualTo(path.resolve("data/20270108"));
        assertThat(nextDay.config().clusterSecret())
                .isNotEqualTo(original.config().clusterSecret());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldPreferARestoredDayToTheLaterOneOfTheLostCluster(boolean isCopiedOverTheDirectory) {
        ClusterFile file = original.directory().clusterFile();
        ConfigFiles lostFiles = addMemberRow(1, "member-1")
                .withClusterFile(file.withDay(file.day().createNextDay(DAY + 1)));
        store.installFiles(lostFiles);
        ConfigFiles restoredFiles =
                new ConfigFiles(2, original.files().textsByName()).withClusterFile(file.withRestoreTimeMs(2));

        if (isCopiedOverTheDirectory) {
            new PublishedCopies(path).addCopy(restoredFiles, copyPath -> {});
            restoredFiles.write(path);
            TextFiles.write(
                    path.resolve(MembersFile.NAME), lostFiles.textsByName().get(MembersFile.NAME));
        } else {
            store.storeFiles(restoredFiles);
        }

        assertThat(store.loadPublishedVersion().config().day()).isEqualTo(file.day());
        assertThat(store.installFiles(lostFiles).files()).isEqualTo(restoredFiles);
        assertThat(store.loadVersion().files()).isEqualTo(restoredFiles);
    }

    @Test
    void shouldPreferTheOriginalsLaterChangeToARehearsalOfALaterDay() {
        ClusterFile file = original.directory().clusterFile();
        ConfigFiles rehearsalFiles = addMemberRow(1, "member-1")
                .withClusterFile(file.withRestoreTimeMs(1).withDay(file.day().createNextDay(DAY + 1)));
        store.installFiles(rehearsalFiles);
        ConfigFiles laterFiles = new ConfigFiles(2, original.files().textsByName());

        assertThat(store.installFiles(laterFiles).files()).isEqualTo(laterFiles);
        assertThat(store.installFiles(rehearsalFiles).files()).isEqualTo(laterFiles);
        assertThat(store.loadVersion().files()).isEqualTo(laterFiles);
    }

    @Test
    void shouldNotLetTheNodesOfTwoBeginningsOfOneDayConnect() {
        StartOfDayFile.write(
                path.resolve(StartOfDayFile.NAME), List.of(new MarketCommand(MarketCommand.Action.RENUMBER, "7")));

        assertThat(store.loadVersion().config().clusterSecret())
                .isNotEqualTo(original.config().clusterSecret());
    }

    @Test
    void shouldKeepTheIdentityOfAnUpgradedClusterFileThroughANewSecretAndAnEditedDate() {
        Path file = path.resolve(ClusterFile.NAME);
        TextFiles.write(
                file,
                TextFiles.read(file).replaceFirst("(?s)version = 2.*?trading_day", "# note\nversion = 1\ntrading_day"));
        ConfigVersion version1 = store.loadVersion();

        store.upgradeClusterFile();
        assertThat(store.loadVersion().files()).isEqualTo(version1.files());
        assertThat(TextFiles.read(file)).startsWith("# note\nversion = 2\n");
        TextFiles.write(path.resolve("cluster.secret"), Secrets.generateSecret());
        TextFiles.write(file, TextFiles.read(file).replace("= 20270108", "= 20270111"));

        ClusterDay day = version1.config().day();
        assertThat(store.loadVersion().config().day())
                .isEqualTo(new ClusterDay(day.clusterId(), day.dayCounter(), 2027_01_11));
    }

    @Test
    void shouldKeepEveryFileThatAChangeReplaces() {
        store.installFiles(addMemberRow(1, "member-1"));
        store.installFiles(addMemberRow(2, "member-2"));
        store.installFiles(new ConfigFiles(3, original.files().textsByName()));

        assertThat(path.resolve("config.history/before-2/members.csv"))
                .content()
                .contains("member-1");
        assertThat(path.resolve("config.history/before-3").toFile().list())
                .containsExactlyInAnyOrder(MembersFile.NAME, ConfigFiles.REVISION_FILE_NAME);
    }

    @Test
    void shouldKeepTheReplacedFileWhenItsEditIsPublishedFromTheSameDirectory() {
        store.installFiles(addMemberRow(1, "member-1"));
        ConfigFiles edited = addMemberRow(2, "member-2");
        TextFiles.write(path.resolve(MembersFile.NAME), edited.textsByName().get(MembersFile.NAME));

        store.installFiles(edited);

        assertThat(path.resolve("config.history/before-2/members.csv"))
                .content()
                .contains("member-1");
        assertThat(path.resolve("config.previous/members.csv")).content().contains("member-1");
        assertThat(store.takeReplacedEdits()).isEmpty();
    }

    @Test
    void shouldNotAcceptAPasswordThatAnUnpublishedEditHasReplaced() {
        store.installFiles(original.files());
        Path file = path.resolve(CredentialsFile.NAME);
        Account account = original.config().accounts().get(0);
        TextFiles.write(
                file, TextFiles.read(file).replace(account.credentials().password(), "A2B3C4D5E6F7G8H9J2K3L4M5N6"));

        ConfigVersion version = store.loadPublishedVersion();

        assertThat(version.config().accounts()).startsWith(account.withPassword("A2B3C4D5E6F7G8H9J2K3L4M5N6"));
        assertThat(version.files()).isEqualTo(original.files());
    }

    @Test
    void shouldRefuseThePublishedCopyOfAnotherCluster(@TempDir Path otherPath) {
        store.installFiles(addMemberRow(1, "member-1"));
        ClusterDirectory.create(otherPath, original.directory().clusterFile(), Listings.generate(2), 1, 1);
        ConfigFiles otherFiles = ConfigFiles.read(otherPath);
        otherFiles.write(path);

        assertThatThrownBy(store::loadPublishedVersion).hasMessageContaining("belongs to another cluster");
        assertThatThrownBy(store::loadVersion).hasMessageContaining("belongs to another cluster");
        assertThat(ConfigFiles.read(path)).isEqualTo(otherFiles);
    }

    @Test
    void shouldNotUseTheOriginalsAddressesInACloneWithAnotherDate() {
        store.installFiles(original.files());
        Path file = path.resolve(ClusterFile.NAME);
        TextFiles.write(file, TextFiles.read(file).replace("= 70", "= 80").replace("= 20270108", "= 20270111"));

        assertThatThrownBy(store::loadPublishedVersion).hasMessageContaining("belongs to another cluster");
    }

    @Test
    void shouldInstallOverAnEditThatIsNotText() throws IOException {
        store.installFiles(original.files());
        Files.write(path.resolve(SymbolsFile.NAME), new byte[] {-1, -2});

        store.installFiles(addMemberRow(1, "member-1"));

        assertThat(store.loadVersion().getRevision()).isOne();
        assertThat(store.takeReplacedEdits().get(0)).hasBinaryContent(new byte[] {-1, -2});
    }

    @Test
    void shouldRefuseOnlyANewMemberWithAnInvisibleCharacter() {
        String text = TextFiles.read(path.resolve(CredentialsFile.NAME)) + "99,member-1\u00A0,feed,f,p\n";

        assertThatThrownBy(() -> store.editFiles(
                        original.files(),
                        1,
                        draft -> TextFiles.write(draft.path().resolve(CredentialsFile.NAME), text)))
                .hasMessageContaining("member 'member-1?' contains the invisible character U+00A0");
        TextFiles.write(path.resolve(CredentialsFile.NAME), text);
        assertThat(store.editFiles(store.loadVersion().files(), 1, draft -> {}).revision())
                .isOne();
    }

    @Test
    void shouldRefuseToWriteInAPastDayOrACopyOfIt(@TempDir Path otherPath) throws IOException {
        store.installFiles(store.editFiles(
                original.files(),
                1,
                draft -> draft.clusterFile()
                        .withDay(original.config().day().createNextDay(DAY + 1))
                        .write(draft.path().resolve(ClusterFile.NAME))));
        Path copy = Files.move(path.resolve("days/" + DAY), otherPath.resolve("copy"));
        Path dayWithoutMarker = path.resolve("days/" + (DAY - 1));
        original.files().write(dayWithoutMarker);

        for (Path pastDay : List.of(copy, dayWithoutMarker)) {
            assertThatThrownBy(() -> new ConfigStore(pastDay)).hasMessageContaining("has ended and is read-only");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            symbols.csv     | \\z                   | 'acme,1,1,0'             | symbol acme differs from symbol ACME only in case
            credentials.csv | \\z                   | '99,MEMBER-1,feed,f,p'   | member MEMBER-1 differs from member member-1 only in case
            credentials.csv | 1,member-1,native     | '1,member-2,native'      | the member of session 1 cannot change during a trading day
            credentials.csv | ,native,              | ',feed,'                 | the protocol of session 1 cannot change
            credentials.csv | 1,member-1,native.*   | ''                       | the member of session 1 cannot change
            cluster.toml    | replica-0-1           | other                    | the replicas of partition 0 cannot change
            """)
    void shouldRefuseAnEditWithItsCause(String name, String pattern, String replacement, String expectedCause) {
        assertThatThrownBy(() -> store.editFiles(original.files(), 1, draft -> {
                    Path file = draft.path().resolve(name);
                    TextFiles.write(file, TextFiles.read(file).replaceFirst(pattern, replacement));
                }))
                .hasMessageContaining(expectedCause);
    }

    @Test
    void shouldKeepChangingAClusterThatAlreadyHasSymbolsInTwoCases() {
        Path file = path.resolve(SymbolsFile.NAME);
        TextFiles.write(file, TextFiles.read(file) + "acme,1,1,0\n");
        ConfigVersion version = store.loadVersion();

        assertThat(store.editFiles(version.files(), 1, draft -> {}).revision()).isOne();
        assertThat(version.config().findCaseConflict()).contains("symbol acme differs from symbol ACME only in case");
    }

    @Test
    void shouldNotGiveARemovedSessionToAnotherMember() {
        RemovedSessionsFile.write(path, Map.of(1, "former-member"));

        assertThatThrownBy(store::loadVersion).hasMessageContaining("session 1 belonged to former-member");
    }

    private ConfigFiles addMemberRow(long revision, String member) {
        Map<String, String> texts = new HashMap<>(original.files().textsByName());
        texts.put(MembersFile.NAME, "member,max_order_quantity\n" + member + ",100\n");
        return new ConfigFiles(revision, texts);
    }
}
