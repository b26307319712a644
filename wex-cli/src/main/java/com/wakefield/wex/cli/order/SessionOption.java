package com.wakefield.wex.cli.order;

import com.wakefield.wex.cli.cluster.DirectoryOption;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.CredentialsFile;
import com.wakefield.wex.protocol.codec.ReplayStart;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that choose a session. Each method logs in to that session, does one thing and logs out. */
final class SessionOption {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Option(
            names = "--session",
            paramLabel = "SESSION",
            defaultValue = "1",
            description = "A session number or username of D/credentials.csv (default: ${DEFAULT-VALUE}).")
    private String sessionName;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "10",
            description = "How long to wait for the exchange (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    /** Sends a request that takes the session's next order ID, which is known once every partition has answered. */
    void sendRequest(ObjLongConsumer<TradingSession> request) {
        try (ConsoleSession console = connect(ReplayStart.LOGIN)) {
            console.waitForAllStreams();
            console.sendAndWait(session -> request.accept(session, session.getHighestOrderId() + 1));
        }
    }

    /** Sends a cancel, which needs no ID and so works while other partitions are down. */
    void sendCancel(Consumer<TradingSession> request) {
        try (ConsoleSession console = connect(ReplayStart.LOGIN)) {
            console.sendAndWait(request);
        }
    }

    void replayReports(boolean follow) {
        try (ConsoleSession console = connect(ReplayStart.START_OF_DAY)) {
            console.waitForAllStreams();
            if (follow) {
                console.followReports();
            }
        }
    }

    private ConsoleSession connect(ReplayStart replayStart) {
        ClusterConfig config = directoryOption.openDirectory().loadConfig();
        ReportPrinter printer = new ReportPrinter(spec.commandLine().getOut());
        return new ConsoleSession(
                config, findAccount(config), replayStart, Duration.ofSeconds(timeoutSeconds), printer);
    }

    private Account findAccount(ClusterConfig config) {
        return config.accounts().stream()
                .filter(account ->
                        account.protocol() == AccessProtocol.NATIVE || account.protocol() == AccessProtocol.DROP_COPY)
                .filter(account -> sessionName.equals(account.credentials().username())
                        || sessionName.equals(Integer.toString(account.session())))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        CredentialsFile.NAME + " has no native or drop-copy account for --session " + sessionName));
    }
}
