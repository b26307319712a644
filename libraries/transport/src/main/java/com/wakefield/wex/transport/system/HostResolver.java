package com.wakefield.wex.transport.system;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/**
 * Resolves host names without blocking the caller. A name that has been resolved before yields its last address at once
 * and is looked up again in the background, so a slow or failed name server delays no reconnection.
 */
public final class HostResolver {
    public static final HostResolver SYSTEM = new HostResolver(InetAddress::getByName);

    private static final Pattern ADDRESS_LITERAL = Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}|.*:.*");

    private final Lookup lookup;

    /**
     * Each running lookup has its own thread, so that a lost host's delays no other. The threads are reused, because
     * starting one blocks the caller, and with it every other event loop that connects, for up to milliseconds.
     */
    private final Executor lookupExecutor = Executors.newCachedThreadPool(HostResolver::createLookupThread);

    private final Map<String, InetAddress> lastAddressesByHost = new HashMap<>();
    private final Map<String, CompletableFuture<InetAddress>> runningLookupsByHost = new HashMap<>();

    /** A blocking query of the name service. */
    @FunctionalInterface
    interface Lookup {
        InetAddress findAddress(String host) throws UnknownHostException;
    }

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    /** Returns the address of {@code host}, or a future that fails with an {@link UnknownHostException}. */
    public synchronized CompletableFuture<InetAddress> resolveHost(String host) {
        if (ADDRESS_LITERAL.matcher(host).matches()) {
            CompletableFuture<InetAddress> address = new CompletableFuture<>();
            runLookup(host, address);
            return address;
        }
        CompletableFuture<InetAddress> runningLookup = runningLookupsByHost.computeIfAbsent(host, this::startLookup);
        InetAddress lastAddress = lastAddressesByHost.get(host);
        return lastAddress == null ? runningLookup : completedFuture(lastAddress);
    }

    private CompletableFuture<InetAddress> startLookup(String host) {
        CompletableFuture<InetAddress> address = new CompletableFuture<>();
        lookupExecutor.execute(() -> runLookup(host, address));
        return address;
    }

    private static Thread createLookupThread(Runnable task) {
        Thread thread = new Thread(task, "resolve-host");
        thread.setDaemon(true);
        return thread;
    }

    private void runLookup(String host, CompletableFuture<InetAddress> result) {
        try {
            InetAddress address = lookup.findAddress(host);
            synchronized (this) {
                lastAddressesByHost.put(host, address);
                runningLookupsByHost.remove(host);
            }
            result.complete(address);
        } catch (UnknownHostException e) {
            synchronized (this) {
                runningLookupsByHost.remove(host);
            }
            result.completeExceptionally(e);
        }
    }
}
