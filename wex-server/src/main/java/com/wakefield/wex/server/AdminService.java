package com.wakefield.wex.server;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;

/** Runs a node's {@link AdminServer} on its own thread. */
final class AdminService implements AutoCloseable {
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final Thread thread = new Thread(this::runLoop, "admin");
    private final AdminServer server;
    private boolean closed;

    AdminService(ClusterDirectory directory, NodeConfig node) {
        server = new AdminServer(loop, node.getEndpoint(Service.ADMIN));
        server.setLogins(directory.loadOperators());
        thread.start();
    }

    /** Returns a registry whose handlers run on {@code nodeLoop}. */
    OperationRegistry createRegistry(EventLoop nodeLoop) {
        return server.createRegistry(nodeLoop::execute);
    }

    @Override
    public void close() {
        loop.execute(() -> closed = true);
    }

    private void runLoop() {
        loop.runUntil(() -> closed, 0);
        loop.close();
    }
}
