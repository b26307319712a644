package com.wakefield.wex.cli.order;

import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.cli.admin.OperatorOption;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The options of an operator's request in a member's session. Each method logs in, sends it, audits it and logs out.
 */
final class OperatorLogin {
    /** Any pause of a node above 5 ms causes a BUSY, which guarantees that the order has had no effect. */
    private static final int MAX_ATTEMPT_COUNT = 10;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private SessionOption sessionOption;

    @Mixin
    private OperatorOption operatorOption;

    /** Sends an order with the session's next ID, which is known once every partition has answered. */
    void sendOrder(ObjLongConsumer<TradingSession> request) {
        ClusterConfig config = sessionOption.loadConfig();
        Account account = findAccount(config);
        recordRequest(account);
        Consumer<TradingSession> order = session -> {
            if (session.getHighestOrderId() == Long.MAX_VALUE) {
                throw new IllegalStateException("session " + account.session()
                        + " has used the day's highest order ID; only cancels remain possible");
            }
            request.accept(session, session.getHighestOrderId() + 1);
        };
        // A gateway's BUSY uses up the ID only on that connection, so each attempt logs in again.
        for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
            try (ConsoleSession console = connect(config, account, sessionOption.getTimeout())) {
                console.waitForAllPartitions();
                if (attempt == MAX_ATTEMPT_COUNT) {
                    console.sendAndWait(order);
                } else if (console.trySendAndWait(order)) {
                    return;
                } else {
                    spec.commandLine().getErr().println("the exchange answered busy; sending the order again");
                }
            }
        }
    }

    /** Sends a cancel, which works while other partitions are down. Its audit record neither delays nor prevents it. */
    void sendCancel(Consumer<TradingSession> request) {
        ClusterConfig config = sessionOption.loadConfig();
        Account account = findAccount(config);
        CompletableFuture<Void> audit = CompletableFuture.runAsync(() -> recordRequest(account));
        try (ConsoleSession console = connect(config, account, sessionOption.getCancelTimeout())) {
            console.sendAndWait(request);
        } finally {
            if (audit.handle((result, failure) -> failure != null).join()) {
                spec.commandLine()
                        .getErr()
                        .println("warning: the audit trail lacks this cancel: " + Replies.describeFailure(audit));
            }
        }
    }

    /** Throws a usage error without {@code --session}. */
    void requireExplicitSession() {
        if (!sessionOption.isExplicit()) {
            throw new ParameterException(spec.commandLine(), "Missing required option: '--session=SESSION'");
        }
    }

    private void recordRequest(Account account) {
        String text = "order " + OperatorOption.formatCommandLine(spec)
                + (sessionOption.isExplicit() ? "" : " --session " + account.session());
        operatorOption.recordCommand(sessionOption.getDirectory(), text, sessionOption.getTimeout());
    }

    private Account findAccount(ClusterConfig config) {
        Account account = sessionOption.findAccount(
                config, Set.of(AccessProtocol.NATIVE, AccessProtocol.DROP_COPY)::contains, "native");
        if (!account.protocol().isTrading()) {
            // The login would disconnect the member's drop copy, only to get this answer.
            throw new IllegalArgumentException("the request is rejected: read-only-session");
        }
        return account;
    }

    private ConsoleSession connect(ClusterConfig config, Account account, Duration timeout) {
        return new ConsoleSession(
                config, account, timeout, new ReportPrinter(spec.commandLine().getOut()));
    }
}
