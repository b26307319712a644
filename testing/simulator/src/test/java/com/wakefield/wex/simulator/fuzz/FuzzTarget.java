package com.wakefield.wex.simulator.fuzz;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.testsupport.Frames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Passes arbitrary bytes to production connection handlers. A finding is an exception from any method. */
interface FuzzTarget extends AutoCloseable {
    /** Returns the factories of all targets, by name. */
    static Map<String, Supplier<FuzzTarget>> getFactories() {
        Map<String, Supplier<FuzzTarget>> factories = new LinkedHashMap<>();
        for (Service service : ProbedExchange.SERVICES) {
            factories.put(EnumNames.format(service), () -> new PortFuzzTarget(service));
        }
        factories.put("websocket-tls", WebSocketTlsFuzzTarget::new);
        factories.put("fix", () -> new FixFuzzTarget(false));
        factories.put("fix-tls", () -> new FixFuzzTarget(true));
        factories.put("admin", AdminFuzzTarget::new);
        factories.put("http", () -> new HttpFuzzTarget(false));
        factories.put("http-tls", () -> new HttpFuzzTarget(true));
        factories.put("order-client", ClientFuzzTarget::createForTradingSession);
        factories.put("feed-client", ClientFuzzTarget::createForFeedClient);
        factories.put("feed-datagrams", DatagramFuzzTarget::new);
        return factories;
    }

    /** Returns {@code bytes} after a first byte that tells a target how to send them. */
    static byte[] createSeed(int flags, byte[] bytes) {
        return Frames.concatenate(List.of(new byte[] {(byte) flags}, bytes));
    }

    List<byte[]> createSeeds();

    void runInput(byte[] input);

    @Override
    default void close() {}
}
