package com.wakefield.wex.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.text.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDirectoryTest {
    private static final List<NodeConfig> NODES =
            NodePlanner.planNodes(new NodeCounts(2, 1, 1, List.of(1, 1)), List.of("127.0.0.1"), 7000);
    private static final ClusterSettings SETTINGS =
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "max_open_orders_per_session", "77");
    private static final ClusterFile CLUSTER_FILE = new ClusterFile(20270108, Path.of("/a \"b\""), SETTINGS, NODES);

    @TempDir
    private Path directory;

    @BeforeEach
    void createCluster() {
        ClusterDirectory.create(directory, CLUSTER_FILE, Listings.generate(10), 3, 2);
    }

    @Test
    void shouldResolveTheArchiveDirectoryByTradingDayAndNode(@TempDir Path root) {
        new ClusterFile(
                        new ClusterDay(-1, 3, 20270108),
                        20270107,
                        Path.of("data"),
                        Optional.of(Path.of("cold")),
                        SETTINGS,
                        NODES,
                        TlsSettings.NONE,
                        1_799_000_000_000L)
                .write(root.resolve(ClusterFile.NAME));

        assertThat(ClusterDirectory.open(root).findArchiveDirectory(NODES.get(0)))
                .contains(root.resolve("cold/20270108/" + NODES.get(0).name()));
    }

    @Test
    void shouldLoadWhatItCreated() {
        ClusterConfig config = ClusterDirectory.load(directory);

        assertThat(ClusterDirectory.open(directory).clusterFile()).isEqualTo(CLUSTER_FILE.withDay(config.day()));
        assertThat(config.settings().maxOpenOrdersPerSession()).isEqualTo(77);
        assertThat(config.listings()).isEqualTo(Listings.assignPartitions(Listings.generate(10), 2));
        assertThat(config.getAccounts(AccessProtocol.NATIVE))
                .extracting(Account::session)
                .containsExactly(1, 2, 3);
        assertThat(config.getAccounts(AccessProtocol.DROP_COPY))
                .extracting(Account::member)
                .containsExactly(
                        config.accounts().get(0).member(),
                        config.accounts().get(1).member());
        assertThat(AccessProtocol.values())
                .allMatch(protocol -> config.getAccounts(protocol).size() >= 2);
    }

    @Test
    void shouldKeepRandomSecretsPrivate(@TempDir Path otherDirectory) throws IOException {
        ClusterConfig config = ClusterDirectory.load(directory);
        ClusterConfig otherConfig = ClusterDirectory.create(otherDirectory, CLUSTER_FILE, Listings.generate(10), 3, 2)
                .loadConfig();

        assertThat(config.clusterSecret()).isNotEqualTo(otherConfig.clusterSecret());
        assertThat(config.day().clusterId()).isNotEqualTo(otherConfig.day().clusterId());
        assertThat(config.accounts()).doesNotContainAnyElementsOf(otherConfig.accounts());
        for (String name : List.of("credentials.csv", "cluster.secret")) {
            assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void shouldNotOverwriteExistingFiles() throws IOException {
        Files.delete(directory.resolve("cluster.toml"));

        assertThatThrownBy(this::createCluster).hasMessageContaining("symbols.csv: a new cluster would overwrite");
    }

    @Test
    void shouldIgnoreTheReplyPolicyOfAnEarlierRelease() throws IOException {
        ClusterSettings expected = ClusterDirectory.load(directory).settings();
        Path file = directory.resolve("cluster.toml");
        Files.writeString(file, Files.readString(file).replace("[settings]", "[settings]\nreply_policy = \"primary\""));

        assertThat(Files.readString(file)).contains("reply_policy");
        assertThat(ClusterDirectory.load(directory).settings()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            cluster.toml    | version = 2      | version = 3            | 1: version 3 is not supported
            cluster.toml    | version = 2      | version = = 2          | 1: invalid TOML
            cluster.toml    | 20270108         | 20270230               | 4: trading_day = 20270230 must be a date
            cluster.toml    | data_root        | data_dir               | 5: unknown key 'data_dir'
            cluster.toml    | cluster_id = .*  | cluster_id = "1"       | 2: cluster_id = '1' must be 16 hexadecimal
            cluster.toml    | . sync_before.*  | sync = true            | 8: unknown key 'sync'
            cluster.toml    | . sync_before.*  | sync_before_ack = 1    | 8: sync_before_ack: '1' must be true or false
            cluster.toml    | = 77             | = 0                    | \\d+: max_open_orders_per_session = 0 must be
            cluster.toml    | = 77             | = 9999999999           | \\d+: max_open_orders_per_session: '9999999999'
            cluster.toml    | replica-0-1      | replica-0-0            | \\d+: name replica-0-0 is already used on line
            cluster.toml    | replica-0-1      | ../up                  | \\d+: name '../up' must match
            cluster.toml    | link = 7001      | link = 7003            | \\d+: endpoint 127.0.0.1:7003 is already used
            cluster.toml    | link = 7001      | link = 70000           | \\d+: link = 70000 must be an integer from 1
            cluster.toml    | link = 7001      | order = 7001           | \\d\\d: missing key 'link'
            cluster.toml    | partition = 0    | partition = 1          | \\d+: partition 0 has 2 replicas; expected 3
            cluster.toml    | partition = 0    | partition = "0"        | \\d+: partition must be an integer
            cluster.toml    | "gateway"        | "router"               | \\d+: 'router' must be one of replica,
            cluster.toml    | 127.0.0.1        | a:80                   | \\d+: host 'a:80' must be one host name
            cluster.toml    | tier = 2         | tier = 3               | \\d+: relay relay-2-0 has no parent
            symbols.csv     | (?m),0$          | ,2                     | 2: column partition: '2' must be an integer
            credentials.csv | (?m)^2,          | 1,                     | 3: session 1 is already used on line 2
            credentials.csv | native-2         | NATIVE-1               | 3: username native-1 is already used on line 2
            credentials.csv | native-2,.*      | native-2,              | 3: column password is empty
            credentials.csv | itch-1           | itch-100               | 11: an itch username has at most 6
            cluster.secret  | .+               | short                  | 1: the secret must have at least 16
            """)
    void shouldRefuseAnInvalidFileWithLineAndCause(String name, String pattern, String replacement, String expected)
            throws IOException {
        Path file = directory.resolve(name);
        Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));

        assertThatThrownBy(() -> ClusterDirectory.load(directory))
                .isInstanceOf(InputException.class)
                .hasMessageMatching(".*/" + name + ":" + expected + ".*");
    }
}
