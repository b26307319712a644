package com.wakefield.wex.cli.order;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.cli.admin.options.OperatorOption;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.LoginFlags;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--take-over",
            description = "Disconnects any program that is logged in to the session, instead of failing.")
    private boolean takesOver;

    @Option(
            names = "--cancel-on-disconnect-ms",
            paramLabel = "MS",
            description =
                    "Changes the session's grace period; 0 for the member's setting. Default: that of the session's last login.")
    private @Nullable Integer gracePeriodMs;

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
        try (ConsoleSession console = connect(config, account, sessionOption.getTimeout())) {
            console.waitForAllPartitions();
            warnOfCancelOnDisconnect(console);
            for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT; attempt++) {
                if (console.trySendAndWait(order)) {
                    return;
                }
                spec.commandLine().getErr().println("the exchange answered busy; sending the order again");
            }
            console.sendAndWait(order);
        }
    }

    /** Sends a cancel, which works while other partitions are down. Its audit record neither delays nor prevents it. */
    void sendCancel(Consumer<TradingSession> request) {
        ClusterConfig config = sessionOption.loadConfig();
        Account account = findAccount(config);
        CompletableFuture<Void> audit = CompletableFuture.runAsync(() -> recordRequest(account));
        try (ConsoleSession console = connect(config, account, sessionOption.getCancelTimeout())) {
            console.sendAndWait(request);
            warnOfCancelOnDisconnect(console);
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

    private void warnOfCancelOnDisconnect(ConsoleSession console) {
        if (console.getGracePeriodMs() != CancelOnDisconnect.OFF) {
            spec.commandLine()
                    .getErr()
                    .println("warning: the session has cancel on disconnect, so its orders are canceled "
                            + console.getGracePeriodMs() + " ms after this command ends");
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
        int flags = LoginFlags.SKIP_REPORTS
                | (takesOver ? LoginFlags.NONE : LoginFlags.REJECT_IF_IN_USE)
                | (gracePeriodMs == null ? LoginFlags.KEEP_CANCEL_ON_DISCONNECT : LoginFlags.NONE);
        return new ConsoleSession(
                config,
                account,
                options -> options.withLoginFlags(flags)
                        .withCancelOnDisconnectMs(requireNonNullElse(gracePeriodMs, CancelOnDisconnect.OFF)),
                timeout,
                new ReportPrinter(spec.commandLine().getOut()));
    }
}
