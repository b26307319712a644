package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sends each input on a new connection to a FIX shard. Its first byte holds flags. Every node must keep running, and
 * another member must still be able to trade.
 */
final class FixFuzzTarget implements FuzzTarget {
    /** A Logon precedes the input, after a handshake if the port has TLS. */
    private static final int LOGON_FLAG = 1;

    /**
     * Each line of the input is a MsgType and fields, with bars for SOH. It gets a valid header, length and checksum,
     * and is encrypted if the port has TLS.
     */
    private static final int LINES_FLAG = 2;

    private static final int TLS_12_FLAG = 4;

    private static final int INPUTS_PER_EXCHANGE = 200;
    private static final Duration CONNECTION_DURATION = Duration.ofMillis(8);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
    private static final LogSizes LOG_SIZES = new LogSizes(256 * 1024, RunParameters.MIN_CACHE_LENGTH);
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    /** Each # becomes the number of the input, so that its ClOrdIDs are new. */
    private static final String SAMPLE_LINES = """
            D|50=desk|11=a#|1=A1|55=ACME|54=1|38=100|40=2|44=10|18=6|453=1|448=A|802=1|523=b|354=3|355=a|b
            G|11=b#|41=a#|55=ACME|54=1|38=50|40=2|44=10.01|5005=0|1=A1
            D|97=Y|11=c#|55=ACME|54=5|1=A1|528=A|526=T|38=20|40=1|59=3|60=20300101-00:00:00.000
            H|11=a#|55=ACME|65=B|54=1|790=query
            F|11=d#|41=b#
            q|11=e#|530=7
            1|112=test
            2|7=1|16=0
            4|123=Y|36=20
            A|98=0|108=1|141=Y|789=1|5006=1
            """;

    private final boolean usesTls;
    private final List<Node> nodes = new ArrayList<>();
    private Simulation simulation;
    private SimulatedProcess memberProcess;
    private ClusterConfig config;
    private int inputCount;

    FixFuzzTarget(boolean usesTls) {
        this.usesTls = usesTls;
        startExchange();
    }

    @Override
    public List<byte[]> createSeeds() {
        List<byte[]> seeds = new ArrayList<>();
        byte[] message = frameMessage("35=A|49=fix-1|56=WEX|34=1|52=20270108-15:00:00|98=0|108=30|554=wrong|");
        seeds.add(FuzzTarget.createSeed(LOGON_FLAG | LINES_FLAG, SAMPLE_LINES.getBytes(ISO_8859_1)));
        seeds.add(FuzzTarget.createSeed(LOGON_FLAG | TLS_12_FLAG, message));
        for (byte[] firstBytes : usesTls ? FuzzTls.createClientHellos() : List.of(message)) {
            seeds.add(FuzzTarget.createSeed(0, firstBytes));
        }
        return seeds;
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        String text = new String(input, 1, input.length - 1, ISO_8859_1);
        FixPeer peer = new FixPeer(0, (input[0] & TLS_12_FLAG) != 0 ? "TLSv1.2" : "TLSv1.3");
        if ((input[0] & LOGON_FLAG) != 0) {
            peer.logOn();
        }
        if ((input[0] & LINES_FLAG) != 0 && (peer.nextSeqNum > 1 || !usesTls)) {
            peer.sendLines(text.replace("#", Integer.toString(inputCount)));
        } else {
            peer.socket.send(text.getBytes(ISO_8859_1));
        }
        simulation.tryRunUntil(peer.socket::isClosed, CONNECTION_DURATION);
        peer.socket.close();
        simulation.runFor(CONNECTION_DURATION);
        if (++inputCount == INPUTS_PER_EXCHANGE) {
            close();
            startExchange();
        }
    }

    @Override
    public void close() {
        try (Simulation finished = simulation) {
            finished.runFor(Duration.ofSeconds(1));
            FixPeer otherMember = new FixPeer(1, "TLSv1.3");
            otherMember.logOn();
            otherMember.sendLines("D|11=A|55=ACME|54=1|38=100|40=2|44=10");
            otherMember.waitForText("\001150=0\001");
        }
    }

    Simulation getSimulation() {
        return simulation;
    }

    private void startExchange() {
        simulation = new Simulation(1);
        memberProcess = simulation.startProcess("member");
        inputCount = 0;
        List<String> hosts =
                IntStream.range(0, 7).mapToObj(index -> "host-" + index).toList();
        config = new ClusterConfig(
                        SimulatedCluster.TRADING_DAY,
                        SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
                        NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of(), 1), hosts, 9_000),
                        List.of(new Listing("ACME", Prices.parse("10"), 1, 0)),
                        Accounts.generate(2, simulation.getRandom()),
                        "secret")
                .withTls(usesTls ? FuzzTls.SETTINGS : TlsSettings.NONE);
        nodes.clear();
        config.nodes().forEach(this::startNode);
        simulation.runUntil(() -> nodes.stream().allMatch(Node::isReady), RESPONSE_TIMEOUT);
    }

    private void startNode(NodeConfig nodeConfig) {
        SimulatedProcess process = simulation.startProcess(nodeConfig.host());
        EventLoop loop = process.getLoop();
        Disk disk = process.getHost().getDisk(nodeConfig.name());
        Node node = switch (nodeConfig.kind()) {
            case GATEWAY -> new GatewayNode(loop, config, nodeConfig);
            case FIX_GATEWAY ->
                new FixGatewayNode(loop, disk, config, nodeConfig, LOG_SIZES, FixGatewayNode.MAX_CL_ORD_ID_COUNT);
            default -> new ReplicaNode(loop, disk, config, nodeConfig, LOG_SIZES, null);
        };
        process.addExitHook(node::close);
        nodes.add(node);
    }

    private static byte[] frameMessage(String body) {
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\001');
        return (message + "10=%03d\001".formatted(message.chars().sum() % 256)).getBytes(ISO_8859_1);
    }

    /** A connection to each FIX gateway in turn, so the backups' proxies get input too. */
    final class FixPeer {
        final RawSocket socket;
        final FuzzTlsClient tlsClient;
        private final Credentials credentials;
        private long nextSeqNum = 1;

        FixPeer(int accountIndex, String tlsProtocol) {
            List<NodeConfig> gateways = config.getFixGateways(0);
            credentials =
                    config.getAccounts(AccessProtocol.FIX).get(accountIndex).credentials();
            socket = new RawSocket(memberProcess
                    .getLoop()
                    .getNetwork()
                    .connect(gateways.get(inputCount % gateways.size()).getEndpoint(Service.FIX)));
            tlsClient = usesTls ? new FuzzTlsClient(socket, tlsProtocol) : null;
        }

        void logOn() {
            sendLines("A|98=0|108=30|141=Y|5007=Y|554=" + credentials.password());
            waitForText("\00135=A\001");
        }

        void sendLines(String lines) {
            long nowNs = memberProcess.getLoop().getClock().getWallClockNs();
            String header = "|49=" + credentials.username() + "|56=WEX|52="
                    + TIMESTAMP.format(Instant.EPOCH.plusNanos(nowNs)) + "|34=";
            lines.lines().forEach(line -> {
                int typeEnd = (line + "|").indexOf('|');
                byte[] message = frameMessage(
                        "35=" + line.substring(0, typeEnd) + header + nextSeqNum++ + line.substring(typeEnd) + "|");
                if (usesTls) {
                    tlsClient.send(message);
                } else {
                    socket.send(message);
                }
            });
        }

        void waitForText(String expected) {
            simulation.runUntil(
                    () -> usesTls
                            ? tlsClient.hasReceived(expected)
                            : socket.getCloseText().contains(expected),
                    RESPONSE_TIMEOUT);
        }
    }
}
