package com.wakefield.wex.benchmarks.fix;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.transport.Endpoint;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quickfix.Acceptor;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.FixVersions;
import quickfix.LogFactory;
import quickfix.NoopStoreFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.ThreadedSocketAcceptor;
import quickfix.fix44.MessageFactory;
import quickfix.mina.NetworkingOptions;

/** QuickFIX/J in place of a stopped cluster's FIX gateways, with no message store, log or validation. */
@Command(
        name = "acceptor",
        mixinStandardHelpOptions = true,
        description = "Acknowledges FIX orders until it is stopped. Prints \"ready\" once it listens.")
public final class AcknowledgingAcceptor implements Callable<Void> {
    @Option(names = "--dir", required = true, description = "The cluster whose FIX sessions and ports to use.")
    private Path clusterDirectory;

    @Option(names = "--single-threaded", description = "One thread handles all sessions, instead of one for each.")
    private boolean singleThreaded;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new AcknowledgingAcceptor()).execute(arguments));
    }

    @Override
    public Void call() throws ConfigError, InterruptedException {
        SessionSettings settings = createSettings(ClusterDirectory.load(clusterDirectory));
        Acknowledger application = new Acknowledger();
        LogFactory noLogs = new CompositeLogFactory(new LogFactory[0]);
        Acceptor acceptor = singleThreaded
                ? new SocketAcceptor(application, new NoopStoreFactory(), settings, noLogs, new MessageFactory())
                : new ThreadedSocketAcceptor(
                        application, new NoopStoreFactory(), settings, noLogs, new MessageFactory());
        acceptor.start();
        System.out.println("ready");
        Thread.currentThread().join();
        return null;
    }

    private static SessionSettings createSettings(ClusterConfig config) {
        SessionSettings settings = new SessionSettings();
        settings.setString(SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setBool(NetworkingOptions.SETTING_SOCKET_TCP_NODELAY, true);
        settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
        settings.setBool(Session.SETTING_USE_DATA_DICTIONARY, false);
        settings.setBool(Session.SETTING_VALIDATE_INCOMING_MESSAGE, false);
        settings.setBool(Session.SETTING_CHECK_LATENCY, false);
        settings.setBool(Session.SETTING_PERSIST_MESSAGES, false);
        for (Account account : config.getAccounts(AccessProtocol.FIX)) {
            SessionID id = new SessionID(
                    FixVersions.BEGINSTRING_FIX44, "WEX", account.credentials().username());
            Endpoint endpoint = config.getFixEndpoints(account).get(0);
            settings.setString(id, Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, endpoint.host());
            settings.setLong(id, Acceptor.SETTING_SOCKET_ACCEPT_PORT, endpoint.port());
        }
        return settings;
    }
}
