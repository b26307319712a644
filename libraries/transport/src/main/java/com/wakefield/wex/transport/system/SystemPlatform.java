package com.wakefield.wex.transport.system;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Platform;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** The operating system's clock, sockets and threads. */
public final class SystemPlatform implements Platform {

    private static final String UNSAFE_PACKAGE = "jdk.internal.misc";

    private final Clock clock = new SystemClock();
    private final NioNetwork nioNetwork;
    private final Network network;
    private final SecureRandom random = new SecureRandom();
    private final List<ExecutorService> executors = new ArrayList<>();

    /**
     * Starts each executor's thread. A thread inherits the CPU affinity and the time slice of the one that starts it,
     * and a node pins its event loop after it has created its first executor.
     */
    private final ExecutorService threadStarter = createDaemonExecutor("thread-starter");

    public SystemPlatform() {
        this(UnaryOperator.identity());
    }

    /** Creates a platform whose network is wrapped by {@code networkDecorator}. */
    public SystemPlatform(UnaryOperator<Network> networkDecorator) {
        requireJvmOption();
        nioNetwork = new NioNetwork(HostResolver.SYSTEM);
        network = networkDecorator.apply(nioNetwork);
    }

    /**
     * Runs {@code listener} on the loop's thread before each ready socket is handled, and again after each read of
     * frames. It may close any socket.
     */
    public void setDispatchListener(Runnable listener) {
        nioNetwork.setDispatchListener(listener);
    }

    /** Sets the observer of the listeners that open from now on. */
    public void setListenerObserver(ListenerObserver observer) {
        nioNetwork.setListenerObserver(observer);
    }

    /** Sets the reader for the sockets of the listeners that open from now on. */
    public void setSendQueueReader(SendQueueReader reader) {
        nioNetwork.setSendQueueReader(reader);
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Executor createExecutor(String name) {
        ExecutorService executor = createDaemonExecutor(name);
        CompletableFuture.runAsync(() -> executor.execute(() -> {}), threadStarter)
                .join();
        executors.add(executor);
        return executor;
    }

    /** Returns only when every task has ended, so the caller may then free the memory that tasks use. */
    @Override
    public void close() {
        nioNetwork.close();
        threadStarter.shutdown();
        executors.forEach(ExecutorService::shutdown);
        try {
            for (ExecutorService executor : executors) {
                executor.awaitTermination(Long.MAX_VALUE, SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static ExecutorService createDaemonExecutor(String name) {
        return Executors.newSingleThreadExecutor(task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        });
    }

    /** Agrona would otherwise fail later, with an IllegalAccessError that names no remedy. */
    private static void requireJvmOption() {
        Module agrona = DirectBuffer.class.getModule();
        if (!Object.class.getModule().isExported(UNSAFE_PACKAGE, agrona)) {
            throw new IllegalStateException("this library needs the JVM option --add-opens java.base/" + UNSAFE_PACKAGE
                    + "=" + (agrona.isNamed() ? agrona.getName() : "ALL-UNNAMED"));
        }
    }
}
