package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.admin.options.SymbolScope;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.matching.OpenOrder;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.admin.OrderFinder;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.control.OperatorCancel;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wex admin cancel-order}. */
@Command(
        name = "cancel-order",
        description =
                "Cancels one order, or a member's orders, native or FIX. It needs no login, and the member can go on trading.")
final class CancelOrderCommand extends AdminSubcommand {
    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    private static final class Target {
        @Parameters(
                paramLabel = "EXCHANGE_ORDER_ID",
                description = "As in the order's latest report; in FIX, SecondaryOrderID (198).")
        private long exchangeOrderId;

        @ArgGroup(exclusive = false)
        private @Nullable MemberScope memberScope;
    }

    private static final class MemberScope {
        @Option(names = "--member", paramLabel = "MEMBER", required = true, description = "All orders of this member.")
        private String member = "";

        @Option(names = "--symbol", paramLabel = "SYMBOL", description = "Only those in this symbol.")
        private @Nullable String symbol;
    }

    @Override
    protected void runCommand(AdminClient client) {
        if (target.memberScope == null) {
            cancelOrder(client, target.exchangeOrderId);
        } else {
            cancelMemberOrders(client, target.memberScope);
        }
    }

    private void cancelOrder(AdminClient client, long exchangeOrderId) {
        int partition = MarketRules.getPartition(exchangeOrderId);
        OpenOrder order = findOrder(client, exchangeOrderId)
                .orElseThrow(() -> new IllegalArgumentException("no open order has exchange order ID " + exchangeOrderId
                        + "; a replace that loses its priority gets a new one"));
        journalCancel(
                client,
                OperatorCancel.forOrder(order.session(), order.firstOrderId(), order.symbol()),
                index -> index == partition);
        // The cancel waits for an auction that is running in its symbol.
        new Primaries(client, index -> index == partition).waitForAuctions();
        if (findOrder(client, exchangeOrderId).isPresent()) {
            throw new IllegalStateException("order " + exchangeOrderId + " is still open; repeat the command");
        }
        printProgress("order " + order.firstOrderId() + " of session " + order.session() + " in "
                + Symbols.decode(order.symbol()) + " is no longer open");
    }

    private void cancelMemberOrders(AdminClient client, MemberScope scope) {
        ClusterConfig config = client.getConfig();
        Accounts.requireMember(config.accounts(), scope.member);
        long memberId = MemberRules.createDefault(scope.member).getMemberId();
        String symbol = scope.symbol;
        if (symbol == null) {
            journalCancel(client, OperatorCancel.forMember(memberId, Symbols.ALL), index -> true);
        } else {
            Listing listing = SymbolScope.findListing(config, symbol);
            journalCancel(
                    client,
                    OperatorCancel.forMember(memberId, Symbols.encode(symbol)),
                    index -> index == listing.partition());
        }
        printProgress("the orders of " + scope.member + (symbol == null ? "" : " in " + symbol) + " no longer trade");
    }

    private static Optional<OpenOrder> findOrder(AdminClient client, long exchangeOrderId) {
        if (exchangeOrderId <= 0
                || MarketRules.getPartition(exchangeOrderId)
                        >= client.getConfig().getPartitionCount()) {
            return Optional.empty();
        }
        Primaries primary = new Primaries(client, index -> index == MarketRules.getPartition(exchangeOrderId));
        return Primaries.requireAll(primary.callPrimaries(
                        OrderFinder.FIND_ORDER,
                        new OrderFinder.Query(client.getConfig().tradingDay(), exchangeOrderId)))
                .values()
                .stream()
                .flatMap(result -> result.orders().stream())
                .findAny();
    }

    /** Requires only the partitions that can have the orders. The others get the audit record if they are up. */
    private void journalCancel(AdminClient client, OperatorCancel cancel, IntPredicate isRequired) {
        Primaries primaries = new Primaries(client);
        MarketOperations.CancelCommand command =
                new MarketOperations.CancelCommand(primaries.createCommand(formatCommandLine(), 0, List.of()), cancel);
        Primaries.requireAll(new Primaries(client, isRequired).callPrimaries(MarketOperations.CANCEL_ORDERS, command));
        primaries.callAvailablePrimaries(MarketOperations.CANCEL_ORDERS, command);
    }
}
