package com.wakefield.wex.simulator.fuzz;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Sends each input to a new client of the library, from a server that has authenticated, on every connection. */
record ClientFuzzTarget(List<byte[]> sampleMessages, Consumer<EventLoop> clientStarter) implements FuzzTarget {
    private static final Endpoint SERVER = new Endpoint("server", 1);
    private static final Credentials CREDENTIALS = new Credentials("client", "password");
    /** Long enough for the client to reconnect. */
    private static final Duration RUN_DURATION = Duration.ofMillis(15);

    static FuzzTarget createForTradingSession() {
        return new ClientFuzzTarget(SampleMessages.createGatewayMessages(), ClientFuzzTarget::startTradingSession);
    }

    static FuzzTarget createForFeedClient() {
        FeedOptions options = new FeedOptions(
                List.of(SERVER), CREDENTIALS, SimulatedCluster.TRADING_DAY, new Conflation(Book.MAX_DEPTH, 0));
        return new ClientFuzzTarget(SampleMessages.createRelayMessages(), loop -> {
            FeedClient client = new FeedClient(loop, options, (book, changedSinceNs) -> {});
            client.subscribe(Symbols.ALL);
            client.requestDirectory(symbols -> {});
        });
    }

    @Override
    public List<byte[]> createSeeds() {
        return List.of(Frames.concatenate(sampleMessages));
    }

    @Override
    public void runInput(byte[] input) {
        try (Simulation simulation = new Simulation(1)) {
            simulation.startProcess(SERVER.host()).getLoop().listen(SERVER, RawConnection.OPTIONS, new Server(input));
            SimulatedProcess client = simulation.startProcess("client");
            // Request IDs start from the wall clock time, and the fuzzer can only guess small ones.
            client.getHost().adjustWallClock(1 - client.getLoop().getClock().getWallClockNs());
            clientStarter.accept(client.getLoop());
            simulation.runFor(RUN_DURATION);
        }
    }

    private static void startTradingSession(EventLoop loop) {
        SessionOptions options = new SessionOptions(List.of(SERVER), CREDENTIALS, SimulatedCluster.TRADING_DAY);
        TradingSession session = new TradingSession(loop, options, new SessionListener() {
            @Override
            public void onReport(ReportDecoder report) {}

            @Override
            public void onTerminate(String cause) {}
        });
        for (int copy = 0; copy < 3; copy++) {
            session.enterMarket(1, SampleMessages.SYMBOL, Side.BUY, 100, TimeInForce.IOC);
        }
        session.reduce(1, SampleMessages.SYMBOL, 50);
        session.requestOpenOrders(orders -> {});
        session.massCancel(2, Symbols.ALL);
    }

    private record Server(byte[] output) implements Acceptor {
        @Override
        public String findPassword(String username) {
            return CREDENTIALS.password();
        }

        @Override
        public ConnectionHandler accept(Connection connection, String username) {
            RawConnection peer = new RawConnection();
            peer.send(output);
            return peer;
        }
    }
}
