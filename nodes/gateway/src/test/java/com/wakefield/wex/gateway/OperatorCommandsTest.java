package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.partition.MarketOperations.Command;
import com.wakefield.wex.partition.admin.OrderFinder;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorCommandsTest {
    private static final long NEWCO = Symbols.encode("NEWCO");
    private static final Command HALT_ACME =
            new Command(7, TRADING_DAY, "halt ACME", 0, List.of(new MarketCommand(MarketCommand.Action.HALT, "ACME")));
    private static final Command RESUME_ACME = new Command(
            8, TRADING_DAY, "resume ACME", 0, List.of(new MarketCommand(MarketCommand.Action.RESUME, "ACME")));
    private static final Command APPLY_REVISION_1 = new Command(9, TRADING_DAY, "publish-config", 1, List.of());

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final ClusterConfig config = exchange.getConfig();
    private final TestMember member = exchange.logIn(1);

    @Test
    void shouldKeepACommandAndItsOperatorThroughAFailoverAndStillCancel() {
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);
        callPrimary(MarketOperations.EXECUTE, HALT_ACME);

        replacePrimary();
        member.enter(2, ACME, Side.BUY, 100);
        member.getSession().cancel(1, ACME);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.REJECTED, ReportType.CANCELED);
        assertThat(readAuditTrail())
                .extracting(AuditRecord::operator, AuditRecord::text)
                .containsExactly(tuple("operator-1", "halt ACME"));
    }

    @Test
    void shouldStayInTheFirstDaysPreOpenThroughAFailover() {
        executeCommand(1, 0, MarketCommand.forMarket(MarketCommand.Action.PRE_OPEN));
        member.enter(1, ACME, Side.BUY, 100);
        member.enter(2, ACME, Side.SELL, 100);
        exchange.waitForAnswers(member);

        replacePrimary();
        exchange.runForMs(500);

        assertThat(member.getReportTypes()).containsExactly(ReportType.ACCEPTED, ReportType.ACCEPTED);
    }

    @Test
    void shouldIgnoreALateRetryOfACommand() {
        callPrimary(MarketOperations.EXECUTE, HALT_ACME);
        callPrimary(MarketOperations.EXECUTE, RESUME_ACME);
        callPrimary(MarketOperations.EXECUTE, HALT_ACME);

        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsExactly(ReportType.ACCEPTED);
        assertThat(readAuditTrail()).hasSize(2);
    }

    @Test
    void shouldNotConfirmACommandThatOnlyThePrimaryHas() {
        NodeConfig primary = exchange.getPrimary(0);
        exchange.getReplicas(0).stream()
                .filter(node -> !node.equals(primary))
                .forEach(node -> exchange.getProcess(node).pause());

        assertThatThrownBy(() -> callPrimary(MarketOperations.EXECUTE, HALT_ACME))
                .hasRootCauseMessage("no longer the primary");
    }

    @Test
    void shouldJournalNothingOfAnInvalidOrPrematureCommand() {
        List<MarketCommand> badSymbol = List.of(new MarketCommand(MarketCommand.Action.HALT, "TOOLONGSYMBOL"));
        for (Command command : List.of(
                new Command(1, TRADING_DAY, "", 0, badSymbol),
                new Command(2, TRADING_DAY - 1, "", 0, List.of()),
                APPLY_REVISION_1)) {
            assertThatThrownBy(() -> callPrimary(MarketOperations.EXECUTE, command))
                    .isInstanceOf(OperationException.class);
        }

        exchange.runForMs(50);
        assertThat(readAuditTrail()).isEmpty();
    }

    @Test
    void shouldKeepANewLimitWhenAReplicaWithOlderFilesBecomesThePrimary() {
        MemberRules rules = new MemberRules("member-1", 99, 0, 0, SelfTradePrevention.NONE, 0);
        applyRevision1(List.of(exchange.getPrimary(0)), config.accounts(), List.of(rules));
        callPrimary(MarketOperations.EXECUTE, APPLY_REVISION_1);

        replacePrimary();
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(member.getReports()).extracting(Received::reason).containsExactly(Reason.QUANTITY_LIMIT);
    }

    @Test
    void shouldEndOnlyTheSessionWhosePasswordWasRotated() {
        TestMember other = exchange.logIn(2);
        List<Account> accounts = new ArrayList<>(config.accounts());
        accounts.set(0, accounts.get(0).withPassword("rotated"));

        applyRevision1(config.getNodes(NodeKind.GATEWAY), accounts, List.of());

        assertThat(member.getTerminationCause()).contains("the password has been revoked");
        assertThat(other.getSession().isLoggedIn()).isTrue();
    }

    @Test
    void shouldExtendAConnectedDropCopyToANewSessionOfItsMember() {
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
        List<Account> accounts = new ArrayList<>(config.accounts());
        Account added =
                Accounts.generateNextAccount(accounts, Set.of(), "member-1", AccessProtocol.NATIVE, new Random(1));
        accounts.add(added);
        applyRevision1(config.getNodes(NodeKind.GATEWAY), accounts, List.of());
        applyRevision1(config.getNodes(NodeKind.REPLICA), accounts, List.of());
        callPrimary(MarketOperations.EXECUTE, APPLY_REVISION_1);

        TestMember trader =
                exchange.connect(new SessionOptions(exchange.getGatewayEndpoints(), added.credentials(), TRADING_DAY));
        exchange.waitUntil(trader.getSession()::isLoggedIn);
        trader.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(trader);

        assertThat(dropCopy.getReportTypes()).containsExactly(ReportType.ACCEPTED);
    }

    @Test
    void shouldRouteARetryAndACancelAtAGatewayThatMissedTheListing() {
        enterInNewListing().crash();
        exchange.runForMs(1_000);

        member.enter(1, NEWCO, Side.BUY, 100);
        member.getSession().cancel(1, NEWCO);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.DUPLICATE, ReportType.CANCELED);
    }

    @Test
    void shouldNotRejectAMissedListingWhileItsPartitionIsUnreachable() {
        SimulatedProcess informedGateway = enterInNewListing();
        exchange.getReplicas(0).forEach(node -> exchange.getProcess(node).pause());
        informedGateway.crash();
        exchange.runForMs(1_000);

        member.enter(1, NEWCO, Side.BUY, 100);
        member.getSession().cancel(1, NEWCO);
        exchange.runForMs(50);
        exchange.getReplicas(0).forEach(node -> exchange.getProcess(node).resume());
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.UNAVAILABLE, ReportType.CANCELED);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0"})
    void shouldCancelInAMissedListingWhicheverOfTwoUnreachablePartitionsReturnsFirst(int first, int second) {
        SimulatedProcess informedGateway = enterInNewListing(1);
        List<NodeConfig> replicas = config.getNodes(NodeKind.REPLICA);
        replicas.forEach(node -> exchange.getProcess(node).pause());
        informedGateway.crash();
        exchange.runForMs(600);

        member.getSession().cancel(1, Symbols.encode("NOSUCH"));
        member.getSession().cancel(1, NEWCO);
        for (int partition : List.of(first, second)) {
            exchange.runForMs(50);
            exchange.getReplicas(partition)
                    .forEach(node -> exchange.getProcess(node).resume());
        }
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactlyInAnyOrder(ReportType.ACCEPTED, ReportType.CANCELED, ReportType.REJECTED);
    }

    @Test
    void shouldDelistOnlyWhileClosedAndStillAnswerARetryAsADuplicate() {
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);
        List<Listing> listings = config.listings().stream()
                .map(listing -> listing.symbol().equals("ACME") ? listing.withSymbol("NEWCO") : listing)
                .toList();
        applyRevision1(config.getNodes(NodeKind.GATEWAY), listings, config.accounts(), List.of());
        applyRevision1(exchange.getReplicas(0), listings, config.accounts(), List.of());

        assertThat(callPrimary(MarketOperations.EXECUTE, APPLY_REVISION_1).remainingDifferences())
                .containsExactly("symbol ACME is listed, but not in symbols.csv; that change needs a closed market");
        executeCommand(10, 0, MarketCommand.forMarket(MarketCommand.Action.CLOSE));
        executeCommand(11, 1, MarketCommand.forMarket(MarketCommand.Action.OPEN));
        replacePrimary();
        member.enter(1, ACME, Side.BUY, 100);
        member.enter(2, ACME, Side.BUY, 100);
        member.enter(3, NEWCO, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(member.getReports())
                .extracting(Received::type, Received::reason)
                .containsExactly(
                        tuple(ReportType.ACCEPTED, Reason.NONE),
                        tuple(ReportType.CANCELED, Reason.MARKET_CLOSED),
                        tuple(ReportType.MASS_CANCELED, Reason.MARKET_CLOSED),
                        tuple(ReportType.DUPLICATE, Reason.NONE),
                        tuple(ReportType.REJECTED, Reason.UNKNOWN_SYMBOL),
                        tuple(ReportType.ACCEPTED, Reason.NONE));
    }

    @Test
    void shouldNotListASymbolFromTheFilesOfANewPrimary() {
        List<Listing> listings = new ArrayList<>(config.listings());
        listings.add(new Listing("NEWCO", TestExchange.TEN_DOLLARS, 1, 0));
        applyRevision1(exchange.getReplicas(0), listings, config.accounts(), List.of());

        replacePrimary();

        assertThat(callPrimary(MarketOperations.READ_STATUS, new Empty()).symbols())
                .noneMatch(status -> status.symbol() == NEWCO);
    }

    @Test
    void shouldSetAReferencePriceOrEndTheDayOnlyWhileClosedAndThenRefuseCommands() {
        MarketCommand setPrice = new MarketCommand(MarketCommand.Action.SET_REFERENCE_PRICE, "ACME", 1);

        assertThatThrownBy(() -> executeCommand(10, 0, setPrice)).hasMessage("the market is not closed");
        assertThatThrownBy(() -> executeCommand(ReservedCommandIds.END_OF_DAY, 0))
                .hasMessage("the market is not closed");
        executeCommand(11, 0, MarketCommand.forMarket(MarketCommand.Action.CLOSE));
        executeCommand(ReservedCommandIds.END_OF_DAY, 0);
        executeCommand(ReservedCommandIds.END_OF_DAY, 0);
        assertThatThrownBy(() -> executeCommand(12, 0, MarketCommand.forMarket(MarketCommand.Action.OPEN)))
                .hasMessageContaining("has ended");
    }

    @Test
    void shouldJournalOnlyInputsWithoutOutputForAChangeAfterTheEndOfTheDay() {
        executeCommand(11, 0, MarketCommand.forMarket(MarketCommand.Action.CLOSE));
        executeCommand(ReservedCommandIds.END_OF_DAY, 0);
        String memberName = config.accounts().get(0).member();
        List<MarketCommand> commands = List.of(
                new MarketCommand(MarketCommand.Action.BLOCK, memberName),
                new MarketCommand(MarketCommand.Action.HALT, "ACME"),
                MarketCommand.forMarket(MarketCommand.Action.OPEN));
        MarketOperations.PartitionStatus oldStatus = callPrimary(MarketOperations.READ_STATUS, new Empty());
        Command change = new Command(12, MarketOperations.ANY_DAY, "change", 0, commands);

        assertThat(callPrimary(MarketOperations.EXECUTE, change).ended()).isTrue();
        replacePrimary();
        assertThat(callPrimary(MarketOperations.EXECUTE, change).ended()).isTrue();

        MarketOperations.PartitionStatus status = callPrimary(MarketOperations.READ_STATUS, new Empty());
        assertThat(status.listBlockedMembers(config)).containsExactly(memberName);
        assertThat(status.symbols()).isEqualTo(oldStatus.symbols());
        assertThat(status.marketStatus()).isEqualTo(oldStatus.marketStatus());
        assertThat(readAuditTrail()).extracting(AuditRecord::text).containsOnlyOnce("change");
    }

    @Test
    void shouldRefuseReadsForAnotherTradingDay() {
        String expectedMessage = "this node is on trading day " + TRADING_DAY + ", not " + (TRADING_DAY - 1);

        assertThatThrownBy(() -> callPrimary(
                        MarketOperations.READ_AUDIT_TRAIL, new MarketOperations.AuditQuery(TRADING_DAY - 1)))
                .hasMessage(expectedMessage);
        assertThatThrownBy(() -> callPrimary(OrderFinder.FIND_ORDER, new OrderFinder.Query(TRADING_DAY - 1, 1_000)))
                .hasMessage(expectedMessage);
    }

    private void executeCommand(long commandId, long configRevision, MarketCommand... commands) {
        callPrimary(
                MarketOperations.EXECUTE, new Command(commandId, TRADING_DAY, "", configRevision, List.of(commands)));
    }

    private SimulatedProcess enterInNewListing() {
        return enterInNewListing(0);
    }

    /**
     * Lists NEWCO in {@code partition}, enters order 1, and returns the only gateway that has the new configuration.
     */
    private SimulatedProcess enterInNewListing(int partition) {
        exchange.getProcess(exchange.getGateway(1)).crash();
        exchange.runForMs(1_000);
        exchange.start(exchange.getGateway(1));
        exchange.runForMs(1_000);
        List<Listing> listings = new ArrayList<>(config.listings());
        listings.add(new Listing("NEWCO", TestExchange.TEN_DOLLARS, 1, partition));
        List<NodeConfig> nodes = new ArrayList<>(exchange.getReplicas(partition));
        nodes.add(exchange.getGateway(0));
        applyRevision1(nodes, listings, config.accounts(), List.of());
        callPrimary(partition, MarketOperations.EXECUTE, APPLY_REVISION_1);
        member.enter(1, NEWCO, Side.BUY, 100);
        exchange.waitForAnswers(member);
        return exchange.getProcess(exchange.getGateway(0));
    }

    private void applyRevision1(List<NodeConfig> nodes, List<Account> accounts, List<MemberRules> members) {
        applyRevision1(nodes, config.listings(), accounts, members);
    }

    private void applyRevision1(
            List<NodeConfig> nodes, List<Listing> listings, List<Account> accounts, List<MemberRules> members) {
        ClusterConfig changed = new ClusterConfig(
                config.day(),
                config.settings(),
                config.nodes(),
                listings,
                accounts,
                config.clusterSecret(),
                config.tls(),
                members,
                Map.of(),
                List.of(),
                List.of(),
                1);
        nodes.forEach(node ->
                exchange.getProcess(node).execute(() -> exchange.getNode(node).onConfigChange(changed)));
        exchange.runForMs(50);
    }

    private void replacePrimary() {
        NodeConfig primary = exchange.getPrimary(0);
        exchange.getProcess(primary).crash();
        exchange.runForMs(500);
        exchange.start(primary);
    }

    private List<AuditRecord> readAuditTrail() {
        return callPrimary(MarketOperations.READ_AUDIT_TRAIL, new MarketOperations.AuditQuery(TRADING_DAY))
                .records();
    }

    private <Q extends Record, R extends Record> R callPrimary(Operation<Q, R> called, Q request) {
        return callPrimary(0, called, request);
    }

    private <Q extends Record, R extends Record> R callPrimary(int partition, Operation<Q, R> called, Q request) {
        return exchange.callNode(exchange.getPrimary(partition), called, request);
    }
}
