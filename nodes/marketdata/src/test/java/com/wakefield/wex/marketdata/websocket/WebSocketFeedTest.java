package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.testsupport.TestCertificate;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.LoopbackNetwork;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK's WebSocket client against a real relay, whose event loop runs on the test's thread. */
@ParameterizedClass
@ValueSource(strings = {"ws", "wss"})
public class WebSocketFeedTest {
    private static final String LOGIN =
            "{'type':'login','username':'feed-1','password':'feed-password','depth':10,'interval_ms':0}";
    private static final String SUBSCRIBE = "{'type':'subscribe','symbols':['ACME']}";
    private static final String MOVE = "{'type':'move'}";
    private static final long TIMEOUT_NS = SECONDS.toNanos(60);

    @TempDir
    static Path certificateDirectory;

    private static TlsSettings tls;

    @Parameter
    String scheme;

    private final ClusterConfig cluster = TestClusters.createCluster(List.of(2));
    private final Map<Endpoint, Endpoint> boundEndpoints = new HashMap<>();
    private final EventLoop loop =
            new EventLoop(new SystemPlatform(network -> new LoopbackNetwork(network, boundEndpoints)));
    private final MockPartition partition = new MockPartition(TestClusters.LISTINGS);
    private final NodeConfig relay = cluster.getNodes(NodeKind.RELAY).get(0);
    private PublisherNode publisher;
    private RelayNode relayNode;

    @BeforeAll
    static void generateCertificate() throws IOException {
        Path file = certificateDirectory.resolve(ClusterFile.NAME);
        new ClusterFile(
                        MockPartition.TRADING_DAY,
                        ClusterFile.DEFAULT_DATA_ROOT,
                        ClusterSettings.DEFAULTS,
                        TestClusters.createCluster(List.of(1)).nodes())
                .write(file);
        Files.writeString(
                file,
                TestCertificate.generate(certificateDirectory).formatTable("websocket"),
                StandardOpenOption.APPEND);
        tls = ClusterFile.read(file).tls();
    }

    @BeforeEach
    void startNodes(@TempDir Path dataDirectory) {
        cluster.getReplicas(0).forEach(replica -> partition.new MockReplica(loop, replica, ReplicaRole.BACKUP));
        publisher = new PublisherNode(
                loop,
                new FileSystemDisk(dataDirectory),
                cluster,
                cluster.getNodes(NodeKind.PUBLISHER).get(0));
        ClusterConfig relayCluster = scheme.equals("wss") ? cluster.withTls(tls) : cluster;
        relayNode = new RelayNode(loop, relayCluster, relay);
        waitUntil(relayNode::isReady);
    }

    @AfterEach
    void stopNodes() {
        loop.close();
        publisher.close();
    }

    @Test
    void shouldFollowABook() {
        Client client = new Client(LOGIN, SUBSCRIBE);
        client.waitForMessage("'symbol_sequence':0,");

        partition.enterOrder(TestClusters.ACME, Side.BUY, 300, 102_500);
        partition.enterOrder(TestClusters.ACME, Side.BUY, 50, 1);
        partition.enterOrder(TestClusters.ACME, Side.SELL, 100, 100_000);

        assertThat(client.waitForMessage("'symbol_sequence':4,"))
                .startsWith("{'type':'book','symbol':'ACME',")
                .endsWith("'bids':[['10.25',200,1],['0.0001',50,1]],'asks':[],"
                        + "'last_price':'10.25','last_quantity':100,'volume':100,'trade_count':1}");
        assertThat(client.messages.get(0)).isEqualTo("{'type':'logged_in','version':1,'trading_day':20270108}");
    }

    @Test
    void shouldSendTheDirectory() {
        List<String> symbols = cluster.listSymbols().stream().sorted().toList();
        Client client =
                new Client(LOGIN, "{'type':'directory'}", "{'type':'directory','after':'" + symbols.get(8) + "'}");

        assertThat(client.waitForMessage("'symbol':'ACME'"))
                .contains("{'symbol':'ACME','reference_price':'"
                        + Prices.format(TestClusters.LISTINGS.get(0).referencePrice())
                        + "','tick_size':'0.01','collar_basis_points':0,'luld_tier':0,'partition':0}")
                .endsWith("'remaining_count':0}");
        client.waitForMessage("'symbols':[{'symbol':'" + symbols.get(9) + "'");
    }

    @Test
    void shouldConflateForAClientThatStopsReading() {
        Client stalled = new Client(LOGIN, SUBSCRIBE);
        Client healthy = new Client(LOGIN, SUBSCRIBE);
        stalled.waitForMessage("'type':'book'");

        stalled.reading = false;
        for (int sequence = 1; sequence <= 100; sequence++) {
            partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
            healthy.waitForMessage("'symbol_sequence':" + sequence + ",");
        }
        stalled.socket.request(Long.MAX_VALUE);
        stalled.waitForMessage("'symbol_sequence':100,");

        assertThat(stalled.messages)
                .filteredOn(message -> message.contains("'book'"))
                .hasSizeLessThan(15);
    }

    @Test
    void shouldWithholdBooksBelowTheMinimumSequence() {
        Client client =
                new Client(LOGIN, "{'type':'subscribe','symbols':['ACME','MISSING'],'min_sequences':{'ACME':1}}");
        client.waitForMessage("{'type':'rejected','symbol':'MISSING','reason':'unknown_symbol'}");
        new Client(LOGIN, SUBSCRIBE).waitForMessage("'symbol_sequence':0,");

        partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);

        assertThat(client.waitForMessage("'type':'book'")).contains("'symbol_sequence':1,");
    }

    @Test
    void shouldAskForARetryWhileTheCredentialLeaseHasExpired() {
        loop.getCredentialLease().setEndNs(Long.MIN_VALUE);

        Client client = new Client(LOGIN);

        assertThat(client.waitForMessage("'type':'error'")).contains("no replica has confirmed");
        client.waitForMessage("closed 1013");
    }

    @Test
    void shouldExplainEachInvalidRequestAndCloseOnlyThatConnection() {
        Client healthy = new Client(LOGIN, SUBSCRIBE);
        Map<List<String>, String> expectedErrors = Map.of(
                List.of("{"), "invalid JSON",
                List.of(""), "type must be a string",
                List.of(SUBSCRIBE), "type must be login",
                List.of(LOGIN.replace("feed-password", "wrong")), "unknown username or wrong password",
                List.of(LOGIN.replace("10", "5")), "depth is 5, expected 1 or 10",
                List.of(LOGIN.replace("interval_ms", "interval")), "unknown field 'interval'",
                List.of(LOGIN, "{'type':'subscribe','symbols':'ACME'}"), "symbols must be an array",
                List.of(LOGIN, "{'type':'subscribe','symbols':['NINECHARS']}"), "must have 1 to 8 characters");

        expectedErrors.forEach((requests, expectedError) -> {
            Client client = new Client(requests.toArray(String[]::new));
            assertThat(client.waitForMessage("'type':'error'")).contains(expectedError);
            client.waitForMessage("closed 1008");
        });

        partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
        healthy.waitForMessage("'symbol_sequence':1,");
    }

    @Test
    void shouldCompleteTheClosingHandshake() {
        Client client = new Client(LOGIN);

        client.socket.sendClose(WebSocket.NORMAL_CLOSURE, "");

        assertThat(client.waitForMessage("closed")).isEqualTo("closed 1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET / HTTP/1.1\r\n\r\n", "GET /feed HTTP/1.1\r\n\r\n", "not http\r\n\r\n"})
    void shouldAnswerOtherHttpRequestsWithAnError(String request) throws Exception {
        assertThat(exchangeText(scheme.equals("wss"), request)).containsPattern("^HTTP/1.. 400 ");
    }

    @Test
    void shouldNameItsVersionToAClientOfAnother() throws Exception {
        String request = formatUpgrade("").replace("Version: 13", "Version: 8");

        assertThat(exchangeText(scheme.equals("wss"), request))
                .containsPattern("^HTTP/1.. 426 ")
                .containsIgnoringCase("Sec-WebSocket-Version: 13\r\n");
    }

    @Test
    void shouldCloseWithACodeForRetryingAtADrainAndAtTheEndOfTheDay() {
        Client endedClient = new Client(LOGIN);
        endedClient.waitForMessage("logged_in");
        relayNode.onDayEnd();
        assertThat(endedClient.waitForMessage("closed")).isEqualTo("closed 1001");

        Client drainedClient = new Client(LOGIN);
        drainedClient.waitForMessage("logged_in");
        relayNode.startDrain();
        assertThat(drainedClient.waitForMessage("closed")).isEqualTo("closed 1012");
    }

    @Test
    void shouldCloseAConnectionThatSendsNeitherTlsNorHttp() throws Exception {
        Client healthy = new Client(LOGIN, SUBSCRIBE);

        assertThat(exchangeText(false, "neither\r\n\r\n")).doesNotContain("101");

        healthy.waitForMessage("'type':'book'");
    }

    @Test
    void shouldCloseOnlyTheConnectionOfAFailedTlsHandshake() throws Exception {
        Client healthy = new Client(LOGIN, SUBSCRIBE);

        // Each is a ClientHello of a version and one cipher suite: TLS 1.1 with AES, and TLS 1.2 with RC4.
        for (String versionAndCipher : List.of("\3\2,\0\57", "\3\3,\0\5")) {
            String[] fields = versionAndCipher.split(",", -1);
            String hello = "\26\3\1\0\55\1\0\0\51" + fields[0] + "r".repeat(32) + "\0\0\2" + fields[1] + "\1\0";
            assertThat(exchangeText(false, hello + "\r\n\r\n".repeat(scheme.equals("ws") ? 1 : 0)))
                    .doesNotContain(" 101 ");
        }

        partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
        healthy.waitForMessage("'symbol_sequence':1,");
    }

    @ParameterizedTest
    @ValueSource(ints = {8_000, 30_000})
    void shouldAcceptAnUpgradeWithLargeCookies(int cookieLength) {
        new Client("a=" + "b".repeat(cookieLength), List.of(LOGIN, SUBSCRIBE)).waitForMessage("'type':'book'");
    }

    @Test
    void shouldAcceptALoginThatALongSubscriptionFollowsInTheSameWrite() throws Exception {
        String subscription = SUBSCRIBE + " ".repeat(0x7000 - SUBSCRIBE.length());
        String frames = "\201" + (char) (0x80 | LOGIN.length()) + "\0\0\0\0" + LOGIN + "\201\376\160\0\0\0\0\0"
                + subscription + "\210\200\0\0\0\0";

        assertThat(exchangeText(scheme.equals("wss"), formatUpgrade(""), frames.replace('\'', '"')))
                .contains("logged_in")
                .doesNotContain("error");
    }

    @Test
    void shouldExplainThatAnUpgradeIsTooLong() throws Exception {
        String request = formatUpgrade("a: b\r\n".repeat(6_000)).substring(0, 32 * 1024 + 1);

        assertThat(exchangeText(scheme.equals("wss"), request))
                .containsPattern("^HTTP/1.. 400 ")
                .endsWith("the HTTP request exceeds 32768 bytes");
    }

    @Test
    void shouldAssembleAFragmentedMessageAndAnswerAPing() {
        Client client = new Client(LOGIN);

        client.socket.sendText("{\"type\":\"subscribe\",", false).join();
        client.socket.sendPing(UTF_8.encode("payload")).join();
        client.socket.sendText("\"symbols\":[\"ACME\"]}", true).join();

        client.waitForMessage("pong payload");
        client.waitForMessage("'type':'book'");
    }

    @Test
    void shouldShowAHalt() {
        Client client = new Client(LOGIN, SUBSCRIBE);

        partition.appendControlInput(ControlInputs.encodeHalt(TestClusters.ACME, true));

        assertThat(client.waitForMessage("'symbol_sequence':1,")).contains("'status':'halted'");
    }

    @Test
    void shouldShowTheReasonAndTheIndicativePriceOfAReopening() {
        Client client = new Client(LOGIN, SUBSCRIBE);

        partition.appendControlInput(AuctionInputs.encodeHalt(TestClusters.ACME, HaltReason.NEW_ISSUE));
        partition.appendControlInput(AuctionInputs.encodeResumption(TestClusters.ACME, 1));
        partition.enterOrder(TestClusters.ACME, Side.BUY, 300, 101_000);
        partition.enterOrder(TestClusters.ACME, Side.SELL, 100, 99_000);

        assertThat(client.waitForMessage("'symbol_sequence':4,"))
                .contains(
                        "'status':'reopening'",
                        "'halt_reason':'new_issue'",
                        "'auction':{'type':'reopening','indicative_price':'10.10','paired_quantity':100,'surplus':200}");
    }

    @Test
    void shouldTellOldAndNewClientsToMoveWhenTheRelayIsCutOff() {
        Client client = new Client(LOGIN, SUBSCRIBE);
        client.waitForMessage("'stale':false");
        assertThat(client.messages).doesNotContain(MOVE);

        publisher.startDrain();

        client.waitForMessage(MOVE);
        new Client(LOGIN).waitForMessage(MOVE);
    }

    @Test
    void shouldDisconnectAClientWhoseAccountIsRemoved() {
        Client client = new Client(LOGIN);
        client.waitForMessage("logged_in");

        relayNode.onConfigChange(TestClusters.removeAccounts(cluster));

        assertThat(client.waitForMessage("'type':'error'")).contains(FeedLimits.ACCOUNT_CHANGED);
    }

    public static String formatUpgrade(String extraHeaders) {
        return "GET /feed HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n" + extraHeaders + "\r\n";
    }

    /**
     * Sends {@code request}, and any {@code laterRequests} once the response has begun. Returns everything that the
     * relay sends until it closes the connection.
     */
    private String exchangeText(boolean usesTls, String request, String... laterRequests) throws Exception {
        Endpoint endpoint = getWebSocketEndpoint();
        SocketFactory factory = usesTls ? createClientContext().getSocketFactory() : SocketFactory.getDefault();
        FutureTask<byte[]> response = new FutureTask<>(() -> {
            try (Socket socket = factory.createSocket(endpoint.host(), endpoint.port())) {
                socket.getOutputStream().write(request.getBytes(UTF_8));
                PushbackInputStream input = new PushbackInputStream(socket.getInputStream());
                for (String laterRequest : laterRequests) {
                    input.unread(input.read());
                    socket.getOutputStream().write(laterRequest.getBytes(ISO_8859_1));
                }
                return input.readAllBytes();
            }
        });
        new Thread(response).start();
        waitUntil(response::isDone);
        return new String(response.get(), UTF_8);
    }

    private Endpoint getWebSocketEndpoint() {
        return boundEndpoints.get(relay.getEndpoint(Service.WEBSOCKET));
    }

    private static SSLContext createClientContext() {
        return tls.createClientContext(Service.WEBSOCKET).orElseThrow();
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineNs = loop.getClock().getMonotonicNs() + TIMEOUT_NS;
        loop.runUntil(() -> condition.getAsBoolean() || loop.getNowNs() > deadlineNs, 0);
        assertThat(condition.getAsBoolean())
                .as("condition holds before the timeout")
                .isTrue();
    }

    /** Exchanges JSON that is written with single quotes. */
    private final class Client implements WebSocket.Listener {
        final List<String> messages = new CopyOnWriteArrayList<>();
        final StringBuilder partialMessage = new StringBuilder();
        final WebSocket socket;
        volatile boolean reading = true;

        Client(String... requests) {
            this("a=b", List.of(requests));
        }

        Client(String cookie, List<String> requests) {
            URI uri = URI.create(scheme + "://" + getWebSocketEndpoint() + "/feed");
            CompletableFuture<WebSocket> opened = HttpClient.newBuilder()
                    .sslContext(createClientContext())
                    .build()
                    .newWebSocketBuilder()
                    .header("Cookie", cookie)
                    .buildAsync(uri, this);
            waitUntil(opened::isDone);
            socket = opened.join();
            for (String request : requests) {
                socket.sendText(request.replace('\'', '"'), true).join();
            }
        }

        String waitForMessage(String expectedPart) {
            waitUntil(() -> findMessage(expectedPart).isPresent());
            return findMessage(expectedPart).orElseThrow();
        }

        @Override
        public CompletionStage<?> onText(WebSocket source, CharSequence text, boolean last) {
            partialMessage.append(text);
            if (last) {
                messages.add(partialMessage.toString().replace('"', '\''));
                partialMessage.setLength(0);
            }
            if (reading) {
                source.request(1);
            }
            return null;
        }

        @Override
        public CompletionStage<?> onPong(WebSocket source, ByteBuffer payload) {
            messages.add("pong " + UTF_8.decode(payload));
            source.request(1);
            return null;
        }

        @Override
        public CompletionStage<?> onClose(WebSocket source, int statusCode, String reason) {
            messages.add("closed " + statusCode);
            return null;
        }

        private Optional<String> findMessage(String expectedPart) {
            return messages.stream()
                    .filter(message -> message.contains(expectedPart))
                    .findFirst();
        }
    }
}
