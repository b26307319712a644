package com.wakefield.wex.system.trading;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXVersion;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.QuickFixMember;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.testsupport.TestCertificate;
import com.wakefield.wex.transport.Endpoint;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.PossResend;
import quickfix.field.SecondaryExecID;
import quickfix.field.SecondaryOrderID;
import quickfix.field.Side;
import quickfix.field.Text;

class FixIT extends SystemTestBase {
    private static final int MAX_TEXT_LENGTH = 160;
    private static final String BUSY = "busy";
    private static final String REPEATED = " with PossResend";
    private static final String START_COMMAND =
            "cluster start --dir D --partitions 1 --gateways 1 --publishers 0 --relays 0 --sessions 2";

    @Test
    void shouldDeliverEachFillOnceToQuickFixThroughAPrimaryKillAndAWipedFixGateway()
            throws ConfigError, InterruptedException {
        runWex(START_COMMAND + allocatePorts());
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        try (QuickFixMember buyer = logOn("fix-1");
                QuickFixMember seller = logOn("fix-2", "DataDictionary=FIX44.xml", "ValidateUserDefinedFields=N");
                QuickFixMember dropCopy = logOn("fix-drop-copy-1")) {
            seller.sendOrderUntilNotBusy("offer", Side.SELL, 10_000_000);
            AtomicInteger sentCount = new AtomicInteger();
            Future<?> sending = executor.scheduleWithFixedDelay(
                    () -> buyer.sendOrder("bid-" + sentCount.incrementAndGet(), Side.BUY, 1), 0, 5, MILLISECONDS);

            waitForMoreFills(buyer);
            killNodes(findPrimary("replica"));
            waitForMoreFills(buyer);
            for (int round = 0; round < 2; round++) {
                List<JsonNode> fixPrimary = findPrimary("fix-gateway");
                killNodes(fixPrimary);
                IoUtil.delete(new File(fixPrimary.get(0).get("data_dir").asText()), false);
                waitForMoreFills(buyer);
                runWex("cluster start --dir D");
            }
            assertThat(sending.cancel(false)).isTrue();
            executor.shutdown();
            assertThat(executor.awaitTermination(1, MINUTES)).isTrue();

            verifyFills(buyer, seller, dropCopy, sentCount.get());
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void shouldExecuteQuickFixCancelsFromTheGapsBeforeALogoutAndALogon() throws IOException, ConfigError {
        runWex(START_COMMAND + allocatePorts());
        String[] settings = {"EnableNextExpectedMsgSeqNum=Y", "LogoutTimeout=60"};
        try (QuickFixMember dropCopy = logOn("fix-drop-copy-1")) {
            try (QuickFixMember member = logOn("fix-1", settings)) {
                String first = member.sendOrderUntilNotBusy("first", Side.BUY, 1);
                String second = member.sendOrderUntilNotBusy("second", Side.BUY, 1);
                member.storeUnsentCancel("before Logout", first);
                member.logOut();
                WexProcess.waitUntil("the first cancel", () -> countReports(dropCopy, ExecType.CANCELED) == 1);
                member.storeUnsentCancel("before Logon", second);
                assertThat(member.getRejectsAndResets()).isEmpty();
            }

            try (QuickFixMember member = logOn("fix-1", settings)) {
                WexProcess.waitUntil("the second cancel", () -> countReports(dropCopy, ExecType.CANCELED) == 2);
                sendBidAndWait(member, "third", ExecType.NEW);
                assertThat(member.listValues(ExecType.CANCELED, ClOrdID.FIELD)).endsWith("before Logon");
                assertThat(member.getRejectsAndResets()).isEmpty();
            }
        }
    }

    @Test
    void shouldCarryAttributesFromQuickFixAndTheCommandLineToReportsTheJournalAndTheTradeFile() throws ConfigError {
        runWex(START_COMMAND + allocatePorts());
        try (QuickFixMember seller = logOn("fix-1")) {
            seller.addOrderFields(Map.of(1, "=1+1", 528, "R", 526, "desk 4"));
            seller.sendOrderUntilNotBusy("offer", Side.SELL_SHORT, 100);

            String fill =
                    runWex("order enter --dir D --session 2 buy 30 ACME 10 --capacity agency --account B-2 --tag t");

            WexProcess.waitUntil("the fill", () -> countReports(seller, ExecType.TRADE) == 1);
            assertThat(seller.getReports().get(1).toString().split("\001"))
                    .contains("54=5", "1==1+1", "528=R", "526=desk 4", "382=1", "375=member-2");
            assertThat(seller.getRejectsAndResets()).isEmpty();
            assertThat(fill).contains(" capacity=agency account=B-2 tag=t contra_member=member-1\n");
        }
        startWex("order enter --dir D buy 1 ACME 10 --short-sale short").expectFailure("rejected: invalid-side");
        startWex("order enter --dir D buy 1 ACME 10 --account " + "9".repeat(33))
                .expectFailure("expected 1 to 32");

        runWex("admin close --dir D");

        List<String> trades = TextFiles.read(
                        workingDirectory.resolve("D/days/" + loadConfig().tradingDay() + "/trades.csv"))
                .lines()
                .toList();
        assertThat(trades.get(0))
                .endsWith(",sell_exchange_order_id,buy_short_sale,buy_capacity,buy_account,buy_tag,"
                        + "sell_short_sale,sell_capacity,sell_account,sell_tag");
        assertThat(trades.get(1)).endsWith(",,agency,B-2,t,short,riskless-principal,'=1+1,desk 4");
        assertThat(runWex("journal dump --dir D --name "
                        + findPrimary("replica").get(0).get("name").asText()))
                .contains(" short_sale=short capacity=riskless-principal account==1+1 tag=\"desk 4\"\n")
                .contains("member-name session=2 member=member-2\n");
    }

    @Test
    void shouldReportAnOperatorsCancelsToQuickFix() throws ConfigError {
        runWex(START_COMMAND + allocatePorts());
        try (QuickFixMember member = logOn("fix-1")) {
            String first = member.sendOrderUntilNotBusy("first", Side.BUY, 1);
            String second = member.sendOrderUntilNotBusy("second", Side.BUY, 1);

            runWex("admin cancel-order --dir D "
                    + member.listValues(ExecType.NEW, SecondaryOrderID.FIELD).get(1));
            runWex("admin cancel-order --dir D --member member-1");

            WexProcess.waitUntil("both cancels", () -> countReports(member, ExecType.CANCELED) == 2);
            assertThat(member.listValues(ExecType.CANCELED, ClOrdID.FIELD)).containsExactly(second, first);
            assertThat(member.listValues(ExecType.CANCELED, Text.FIELD)).containsOnly("operator cancel");
            member.sendOrderUntilNotBusy("third", Side.BUY, 1);
            assertThat(countReports(member, ExecType.NEW)).isEqualTo(3);
            assertThat(member.getRejectsAndResets()).isEmpty();
        }
    }

    @Test
    void shouldServeNobodyAfterTheLossOfAShardsDisksUntilEachRecovery() throws ConfigError {
        runWex(START_COMMAND + allocatePorts());
        String clOrdId;
        try (QuickFixMember member = logOn("fix-1")) {
            clOrdId = sendBidAndWait(member, "earlier", ExecType.NEW);
        }
        startWex("admin recover-fix-shard --dir D").expectFailure("is not halted");

        for (int number = 1; number <= 2; number++) {
            findNodes(hasField("kind", "fix-gateway")).forEach(this::destroyNode);
            startWex("cluster start --dir D --timeout 15").expectFailure("fix-gateway");
            String proposal = runWex("admin recover-fix-shard --dir D");
            assertThat(proposal).contains("--confirm " + number + ":");
            String command = "admin recover-fix-shard --dir D"
                    + proposal.substring(proposal.lastIndexOf(" --confirm ")).stripTrailing();
            runWex(command);
            runWex(command);
        }

        try (QuickFixMember member = logOn("fix-1", "ResetOnLogon=Y")) {
            member.sendOrderUntilNotBusy("later", Side.BUY, 1);
            member.sendOrder(clOrdId, Side.BUY, 1);
            WexProcess.waitUntil("the refusal", () -> countReports(member, ExecType.REJECTED) > 0);
            assertThat(member.listValues(ExecType.REJECTED, WexTags.REASON_CODE))
                    .containsExactly("101");
            assertThat(countReports(member, ExecType.NEW)).isEqualTo(2);
        }
        assertThat(runWex("admin audit --dir D")).contains("recover-fix-shard");
    }

    @Test
    void shouldTradeWithPhiladelphiaAtEveryEndpoint() throws IOException {
        runWex(START_COMMAND + allocatePorts());
        List<JsonNode> gateways = findNodes(hasField("kind", "fix-gateway"));
        assertThat(gateways).hasSize(3);

        List<String> repeatedReports = new ArrayList<>();
        for (JsonNode gateway : gateways) {
            List<String> types = crossOrdersWithPhiladelphia(
                    Endpoint.parse(gateway.at("/endpoints/fix").asText()));

            // Each Logon resets the sequence numbers, and no TestRequest has confirmed the earlier reports.
            assertThat(types.stream().filter(type -> !type.startsWith(BUSY)))
                    .containsExactlyElementsOf(
                            Stream.of(List.of("A"), repeatedReports, List.of("0", "0", "F", "F", "5"))
                                    .flatMap(List::stream)
                                    .toList());
            Stream.of("0", "0", "F", "F").forEach(type -> repeatedReports.add(type + REPEATED));
        }
    }

    @Test
    void shouldTradeOverTlsAtEveryEndpoint() throws IOException, GeneralSecurityException, ConfigError {
        runWex(START_COMMAND + allocatePorts());
        runWex("cluster stop --dir D");
        TestCertificate certificate = TestCertificate.generate(workingDirectory);
        Path clusterFile = workingDirectory.resolve("D/cluster.toml");
        Files.writeString(clusterFile, TextFiles.read(clusterFile) + certificate.formatTable("fix"));
        runWex("cluster start --dir D");
        String[] settings = {
            "SocketUseSSL=Y", "SocketTrustStore=" + writeTrustStore(certificate), "SocketTrustStorePassword=public"
        };

        for (Endpoint endpoint : loadConfig().getFixEndpoints(findAccount("fix-1"))) {
            try (QuickFixMember member = new QuickFixMember(
                    workingDirectory, findAccount("fix-1"), Collections.nCopies(3, endpoint), settings)) {
                sendBidAndWait(member, endpoint.toString(), ExecType.NEW);
            }
        }
    }

    @Test
    void shouldFollowAnOperatorThroughARollingRestartTheCloseAndTheNextDay() throws ConfigError {
        runWex(START_COMMAND + allocatePorts());
        try (QuickFixMember member = logOn("fix-1")) {
            String dayOrder = sendBidAndWait(member, "day order", ExecType.NEW);
            runWex("admin restart --kind fix-gateway --dir D");
            runWex("admin halt ACME --dir D");
            sendBidAndWait(member, "during the halt", ExecType.REJECTED);
            runWex("admin resume ACME --dir D");
            runWex("admin close --dir D");
            WexProcess.waitUntil("the expiry", () -> countReports(member, ExecType.EXPIRED) > 0);

            assertThat(member.listValues(ExecType.REJECTED, Text.FIELD)).containsExactly("halted");
            assertThat(member.listValues(ExecType.EXPIRED, ClOrdID.FIELD)).containsExactly(dayOrder);
            assertThat(member.getRejectsAndResets()).isEmpty();
        }

        runWex("admin next-day 2999-01-01 --confirm --dir D");
        runWex("admin open --dir D");
        IoUtil.delete(workingDirectory.resolve("fix-store").toFile(), false);

        try (QuickFixMember member = logOn("fix-1")) {
            sendBidAndWait(member, "day order", ExecType.NEW);
        }
    }

    @Test
    void shouldMoveQuickFixPastAFrozenNodeThatServesAgainWhenItResumes() throws IOException, ConfigError {
        runWex(START_COMMAND + allocatePorts());
        Account account = findAccount("fix-1");
        List<Endpoint> endpoints = loadConfig().getFixEndpoints(account);
        NodeConfig firstNode = loadConfig().getNodes(NodeKind.FIX_GATEWAY).stream()
                .filter(node -> node.getEndpoint(Service.FIX).equals(endpoints.get(0)))
                .findFirst()
                .orElseThrow();
        List<JsonNode> frozenNodes = findNodes(hasField("name", firstNode.name()));
        List<Long> pids = findPids();

        WexProcess.waitUntil("a watchdog outside the node's process group", () -> hasDetachedChild(frozenNodes.get(0)));
        signalProcessGroup("STOP", frozenNodes.get(0));
        try (QuickFixMember member = QuickFixMember.startEngine(workingDirectory, account, endpoints)) {
            WexProcess.waitUntil(
                    "a Logon or five attempts", () -> member.isLoggedOn() || member.getSentLogonCount() > 5);
            assertThat(member.isLoggedOn()).isTrue();
        }
        signalProcessGroup("CONT", frozenNodes.get(0));

        try (QuickFixMember member =
                new QuickFixMember(workingDirectory, account, Collections.nCopies(3, endpoints.get(0)))) {
            sendBidAndWait(member, "resumed", ExecType.NEW);
        }
        assertThat(findPids()).isEqualTo(pids);
    }

    /** As when a container is frozen, with the node's watchdog in it. */
    @Test
    @SuppressWarnings("try")
    void shouldLogOnWithQuickFixOnlyOnceAFrozenFirstEndpointRefusesConnections() throws IOException, ConfigError {
        runWex(START_COMMAND + allocatePorts());
        List<Endpoint> endpoints = new ArrayList<>(loadConfig().getFixEndpoints(findAccount("fix-1")));
        // As for a frozen process, the kernel completes each connection, and nothing reads it.
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            endpoints.set(0, new Endpoint("127.0.0.1", frozen.getLocalPort()));

            try (QuickFixMember member =
                    QuickFixMember.startEngine(workingDirectory, findAccount("fix-1"), endpoints, "LogonTimeout=1")) {
                WexProcess.waitUntil(
                        "a Logon or three attempts", () -> member.isLoggedOn() || member.getSentLogonCount() > 3);

                assertThat(member.isLoggedOn()).isFalse();

                frozen.close();

                WexProcess.waitUntil("a Logon", member::isLoggedOn);
            }
        }
    }

    /** The second field after a process's name and state is its process group. */
    private static boolean hasDetachedChild(JsonNode node) {
        return ProcessHandle.of(node.get("pid").asLong())
                .orElseThrow()
                .children()
                .anyMatch(child -> TextFiles.read(Path.of("/proc/" + child.pid() + "/stat"))
                        .matches("(?s).*\\) \\S \\d+ " + child.pid() + " .*"));
    }

    /** Each node of a local cluster leads a process group. */
    private static void signalProcessGroup(String name, JsonNode node) throws IOException {
        Programs.runCommand(new ProcessBuilder(
                "sh", "-c", "kill -s " + name + " -- -" + node.get("pid").asLong()));
    }

    /** Returns the order's ClOrdID. */
    private static String sendBidAndWait(QuickFixMember member, String clOrdIdPrefix, char expectedExecType) {
        String clOrdId = member.sendOrderUntilNotBusy(clOrdIdPrefix, Side.BUY, 1);
        assertThat(member.listValues(expectedExecType, ClOrdID.FIELD)).containsExactly(clOrdId);
        return clOrdId;
    }

    private static void verifyFills(
            QuickFixMember buyer, QuickFixMember seller, QuickFixMember dropCopy, int sentCount) {
        WexProcess.waitUntil(
                "all answers",
                () -> countReports(buyer, ExecType.TRADE) + countReports(buyer, ExecType.REJECTED) >= sentCount);
        int fillCount = countReports(buyer, ExecType.TRADE);
        for (QuickFixMember member : List.of(buyer, seller, dropCopy)) {
            WexProcess.waitUntil("all fills", () -> countReports(member, ExecType.TRADE) >= fillCount);
            assertThat(member.getRejectsAndResets()).isEmpty();
        }
        assertThat(buyer.listValues(ExecType.REJECTED, WexTags.REASON_CODE))
                .hasSize(sentCount - fillCount)
                .allMatch(QuickFixMember.BUSY_CODE::equals);
        assertThat(buyer.listValues(ExecType.TRADE, ClOrdID.FIELD))
                .doesNotHaveDuplicates()
                .isEqualTo(buyer.listValues(ExecType.NEW, ClOrdID.FIELD));
        assertThat(seller.listValues(ExecType.TRADE, SecondaryExecID.FIELD))
                .isEqualTo(buyer.listValues(ExecType.TRADE, SecondaryExecID.FIELD));
        assertThat(seller.listValues(ExecType.TRADE, CumQty.FIELD)).endsWith(Integer.toString(fillCount));
        assertThat(dropCopy.listValues(ExecType.TRADE, ExecID.FIELD))
                .isEqualTo(buyer.listValues(ExecType.TRADE, ExecID.FIELD));
    }

    /** Returns {@link #describeMessage} of each message received. */
    private List<String> crossOrdersWithPhiladelphia(Endpoint endpoint) throws IOException {
        List<String> types = new ArrayList<>();
        FIXConfig config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setSenderCompID("fix-1")
                .setTargetCompID("WEX")
                .setFieldCapacity(MAX_TEXT_LENGTH + 1)
                .build();
        try (SocketChannel channel = SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port()))) {
            FIXConnection connection = new FIXConnection(
                    channel, config, received -> types.add(describeMessage(received)), System.currentTimeMillis());
            String order = "|55=ACME|38=100|40=2|44=10|11=" + endpoint.port();
            send(
                    connection,
                    'A',
                    "98=0|108=30|141=Y|554="
                            + findAccount("fix-1").credentials().password());
            WexProcess.waitUntil("the Logon", () -> connection.receive() < 0 || !types.isEmpty());
            for (int side = 1; side <= 2; side++) {
                for (int attempt = 0; Collections.frequency(types, "0") < side; attempt++) {
                    int answerCount = countAnswers(types);
                    send(connection, 'D', "54=" + side + order + "-" + side + "-" + attempt);
                    WexProcess.waitUntil(
                            "the answer", () -> connection.receive() >= 0 && countAnswers(types) > answerCount);
                }
            }
            WexProcess.waitUntil("the fills", () -> Collections.frequency(types, "F") == 2 || connection.receive() < 0);
            connection.sendLogout();
            WexProcess.waitUntil("the end of the stream", () -> connection.receive() < 0);
        }
        return types;
    }

    private static String describeMessage(FIXMessage message) {
        String type = QuickFixMember.BUSY_CODE.equals(String.valueOf(message.valueOf(WexTags.REASON_CODE)))
                ? BUSY
                : Objects.requireNonNullElse(message.valueOf(ExecType.FIELD), message.getMsgType())
                        .toString();
        return message.valueOf(PossResend.FIELD) == null ? type : type + REPEATED;
    }

    private static int countAnswers(List<String> types) {
        return Collections.frequency(types, "0") + Collections.frequency(types, BUSY);
    }

    private static void send(FIXConnection connection, char msgType, String fields) throws IOException {
        FIXMessage message = connection.create();
        connection.prepare(message, msgType);
        FIXMessage body = FIXMessage.fromString(fields);
        for (int index = 0; index < body.getFieldCount(); index++) {
            message.addField(body.tagAt(index)).setString(body.valueAt(index));
        }
        connection.send(message);
    }

    private Path writeTrustStore(TestCertificate certificate) throws IOException, GeneralSecurityException {
        Path file = workingDirectory.resolve("trusted.jks");
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        try (InputStream input = Files.newInputStream(certificate.certificateFile());
                OutputStream output = Files.newOutputStream(file)) {
            store.setCertificateEntry(
                    "wex", CertificateFactory.getInstance("X.509").generateCertificate(input));
            store.store(output, "public".toCharArray());
        }
        return file;
    }

    private QuickFixMember logOn(String username, String... extraSettings) throws ConfigError {
        Account account = findAccount(username);
        return new QuickFixMember(workingDirectory, account, loadConfig().getFixEndpoints(account), extraSettings);
    }

    private Account findAccount(String username) {
        return loadConfig().accounts().stream()
                .filter(account -> account.credentials().username().equals(username))
                .findAny()
                .orElseThrow();
    }

    private ClusterConfig loadConfig() {
        return ClusterDirectory.load(workingDirectory.resolve("D"));
    }

    private List<JsonNode> findPrimary(String kind) {
        String roleKey = kind.equals("fix-gateway") ? "shard_role" : "role";
        return waitForNodes(1, hasField("kind", kind).and(hasField(roleKey, "primary")));
    }

    private static void waitForMoreFills(QuickFixMember member) {
        int expectedCount = countReports(member, ExecType.TRADE) + 100;
        WexProcess.waitUntil("more fills", () -> countReports(member, ExecType.TRADE) >= expectedCount);
    }

    private static int countReports(QuickFixMember member, char execType) {
        return member.listValues(execType, ExecID.FIELD).size();
    }
}
