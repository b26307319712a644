package com.wakefield.wex.config.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.text.InputException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoldChannelTablesTest {
    private static final Path FILE = Path.of(ClusterFile.NAME);
    private static final String TABLE = """
            [[node.mold]]
            partition = 0
            username = "itch-1"
            request_port = 26401
            destinations = ["239.1.1.1:26400"]
            request_hosts = ["10.0.0.5"]
            """;

    @Test
    void shouldKeepAChannelWhenTheClusterFileIsRewritten() {
        ClusterFile file = parseWithTable(TABLE);

        assertThat(file.getNode("relay-1-0").moldChannels())
                .singleElement()
                .satisfies(channel ->
                        assertThat(channel.listReaderHosts()).containsExactlyInAnyOrder("239.1.1.1", "10.0.0.5"));
        assertThat(ClusterFile.parse(FILE, file.formatText()).nodes()).isEqualTo(file.nodes());
    }

    @ParameterizedTest
    @CsvSource({
        "partition = 0,partition = 1,partition 1 has no publisher",
        "26401,7000,is already used",
        ":26400,'',must have the form host:port",
        ":26400,:0,must have endpoints with a port",
        "10.0.0.5,reader,must be an IPv4 address",
        "10.0.0.5,10.0.0.256,must be an IPv4 address",
        "\"10.0.0.5\",5,must be an array of quoted strings",
        "request_hosts,hosts,unknown key"
    })
    void shouldRefuseAnInvalidChannel(String text, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> parseWithTable(TABLE.replace(text, replacement)))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static ClusterFile parseWithTable(String table) {
        StringBuilder text = new StringBuilder("version = 1\ntrading_day = 20270108\n");
        for (NodeConfig node : NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1)), List.of("127.0.0.1"), 7000)) {
            text.append(NodeTables.format(node)).append(node.kind() == NodeKind.RELAY ? table : "");
        }
        return ClusterFile.parse(FILE, text.toString());
    }
}
