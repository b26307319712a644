package com.wakefield.wex.server;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.Node;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;

/** The HTTP port of one relay that is always ready. It is in this package for {@link HttpServices}. */
public final class HttpFixture implements AutoCloseable {
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final CompletableFuture<Void> ended;
    private boolean stopped;

    public HttpFixture(ClusterConfig config, NodeConfig relay, Path dataDirectory) throws IOException {
        HttpServices services = new HttpServices(loop, () -> config, relay, dataDirectory, new HashSet<>(), sink -> {});
        services.getMonitor().startSampling(new Node() {
            @Override
            public Role getRole() {
                return Role.UP;
            }

            @Override
            public boolean isReady() {
                return true;
            }
        });
        ended = CompletableFuture.runAsync(
                () -> {
                    try (loop;
                            services) {
                        loop.runUntil(() -> stopped, 0);
                    }
                },
                task -> new Thread(task, relay.name()).start());
    }

    /** Throws the exception that has stopped the node's event loop, if there was one. */
    @Override
    public void close() {
        loop.execute(() -> stopped = true);
        ended.join();
    }
}
