package com.wakefield.wex.server;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.admin.ConfigService;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.admin.site.SiteTokens;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a node's {@link AdminServer} and {@link ConfigService} on their own thread, for the life of the process. */
final class AdminService implements AutoCloseable {
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final CompletableFuture<Boolean> synchronization = new CompletableFuture<>();
    private final AdminServer server;
    private final ConfigService configService;
    private final SiteMonitor siteMonitor;
    private @Nullable ConfigVersion version;
    private @Nullable Attachment attachment;
    private long leaseEndNs;
    private boolean closed;

    /** A loop that has ended runs no more tasks, and its successor starts on the newest version. */
    private final List<CompletableFuture<Boolean>> applications = new ArrayList<>();

    private record Attachment(Executor executor, CredentialLease lease, Consumer<ConfigVersion> listener) {}

    AdminService(ConfigStore store, ConfigVersion storedVersion, NodeConfig node) {
        server = new AdminServer(loop, node.getEndpoint(Service.ADMIN));
        configService =
                new ConfigService(loop, server, store, storedVersion, node, this::applyVersion, this::extendLease);
        server.createRegistry(Runnable::run)
                .registerAsync(
                        StartCheck.QUERY,
                        (operator, request) -> CompletableFuture.supplyAsync(
                                () -> StartCheck.checkNode(storedVersion.directory(), configService.getRunningNode())));
        siteMonitor = new SiteMonitor(
                loop,
                server.createRegistry(Runnable::run),
                configService,
                node,
                ConfigService.createNodeCredentials(storedVersion.directory()));
        Replies.runWhenDone(synchronization, loop::execute, siteMonitor::startPolling);
        Replies.runWhenDone(siteMonitor.getFirstPoll(), loop::execute, configService::onOtherSitePolled);
        new Thread(this::runLoop, "admin").start();
    }

    /** Returns a future that completes once replicas have confirmed that {@link #getVersion} is current. */
    CompletableFuture<?> getSynchronization() {
        return siteMonitor.getFirstPoll();
    }

    /** See {@link SiteMonitor#createTokens}. */
    SiteTokens createSiteTokens(Supplier<ConfigVersion> versionSupplier) {
        return siteMonitor.createTokens(versionSupplier);
    }

    /** Call this on any thread. */
    void collectMetrics(MetricSink sink) {
        siteMonitor.collectMetrics(sink);
    }

    void setRunningNode(NodeConfig node) {
        configService.setRunningNode(node);
    }

    /** See {@link ConfigService#refreshConfig}. {@code callback} runs on the admin thread. */
    void refreshConfig(Runnable callback) {
        loop.execute(() -> configService.refreshConfig(callback));
    }

    synchronized ConfigVersion getVersion() {
        return requireNonNull(version);
    }

    /** Returns the end of the credential lease, which is valid for any later result of {@link #getVersion}. */
    synchronized long getLeaseEndNs() {
        return leaseEndNs;
    }

    /**
     * Passes the current version and each later one to {@code listener}, on {@code nodeLoop}. Returns a registry whose
     * handlers run there too.
     */
    synchronized OperationRegistry attachLoop(EventLoop nodeLoop, Consumer<ConfigVersion> listener) {
        ConfigVersion currentVersion = getVersion();
        nodeLoop.execute(() -> listener.accept(currentVersion));
        attachment = new Attachment(nodeLoop::execute, nodeLoop.getCredentialLease(), listener);
        extendLease(leaseEndNs);
        return server.createRegistry(attachment.executor);
    }

    synchronized void detachLoop() {
        server.removeHandlers(requireNonNull(attachment).executor);
        attachment = null;
        applications.forEach(application -> application.complete(true));
    }

    @Override
    public void close() {
        loop.execute(() -> closed = true);
    }

    private synchronized CompletableFuture<?> applyVersion(ConfigVersion newVersion) {
        version = newVersion;
        synchronization.complete(true);
        Attachment target = attachment;
        if (target == null) {
            return synchronization;
        }
        CompletableFuture<Boolean> application = new CompletableFuture<>();
        applications.removeIf(CompletableFuture::isDone);
        applications.add(application);
        target.executor.execute(() -> {
            target.listener.accept(newVersion);
            application.complete(true);
        });
        return application;
    }

    private synchronized void extendLease(long endNs) {
        leaseEndNs = endNs;
        Attachment target = attachment;
        if (target != null) {
            target.executor.execute(() -> target.lease.setEndNs(endNs));
        }
    }

    private void runLoop() {
        loop.runUntil(() -> closed, 0);
        loop.close();
    }
}
