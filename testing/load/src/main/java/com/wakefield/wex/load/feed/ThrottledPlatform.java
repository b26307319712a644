package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Platform;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The operating system's platform, with an event loop whose outgoing connections use {@link ThrottledSocket}s. */
final class ThrottledPlatform implements Platform, Network {
    /**
     * The loop sleeps instead of blocking in the selector, or on loopback each write of a relay would pay for a
     * wake-up.
     */
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private static final long TIMER_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private final Platform system = new SystemPlatform();
    private final int readBytesPerSecond;
    private final Runnable beforePoll;
    private final EventLoop loop;
    private long completePollNs = system.getClock().getMonotonicNs();

    /** Timers read the throttled sockets, and none that was due before this time is waiting. */
    private long timerCheckDueNs = Long.MAX_VALUE;

    ThrottledPlatform(int readBytesPerSecond, Runnable beforePoll) {
        this.beforePoll = beforePoll;
        this.readBytesPerSecond = readBytesPerSecond;
        this.loop = new EventLoop(this);
        if (readBytesPerSecond > 0) {
            Runnable timerCheck = () -> timerCheckDueNs = loop.getNowNs() + TIMER_CHECK_INTERVAL_NS;
            timerCheck.run();
            loop.createTimer(timerCheck).scheduleRepeating(TIMER_CHECK_INTERVAL_NS);
        }
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Returns the latest time by which every read that was due, for input or by a socket's rate, has been made. */
    long getCompletePollNs() {
        return Math.min(completePollNs, timerCheckDueNs);
    }

    @Override
    public Socket connect(Endpoint endpoint) {
        Socket socket = system.getNetwork().connect(endpoint);
        return readBytesPerSecond == 0 ? socket : new ThrottledSocket(loop, socket, readBytesPerSecond);
    }

    @Override
    public Listener listen(Endpoint endpoint, Consumer<Socket> acceptor) {
        return system.getNetwork().listen(endpoint, acceptor);
    }

    @Override
    public DatagramSocket bindDatagramSocket(Endpoint endpoint) {
        return system.getNetwork().bindDatagramSocket(endpoint);
    }

    @Override
    public DatagramSocket connectDatagramSocket(Endpoint endpoint) {
        DatagramSocket socket = system.getNetwork().connectDatagramSocket(endpoint);
        return readBytesPerSecond == 0 ? socket : new ThrottledDatagramSocket(loop, socket, readBytesPerSecond);
    }

    @Override
    public int poll(long timeoutNs) {
        LockSupport.parkNanos(timeoutNs == 0 ? 0 : POLL_INTERVAL_NS);
        beforePoll.run();
        long startNs = getClock().getMonotonicNs();
        int readyCount = system.getNetwork().poll(0);
        if (readyCount < MAX_READY_COUNT) {
            completePollNs = startNs;
        }
        return readyCount;
    }

    @Override
    public void wakeUp() {
        system.getNetwork().wakeUp();
    }

    @Override
    public Clock getClock() {
        return system.getClock();
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public RandomGenerator getRandom() {
        return system.getRandom();
    }

    @Override
    public Executor createExecutor(String name) {
        return system.createExecutor(name);
    }

    @Override
    public void close() {
        system.close();
    }
}
