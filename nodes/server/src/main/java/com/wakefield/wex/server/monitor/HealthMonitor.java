package com.wakefield.wex.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.Release;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import com.wakefield.wex.transport.node.Node;
import java.nio.file.Path;
import java.util.Optional;

/** Samples a node's state on its event loop, so that other threads read it without involving the loop. */
final class HealthMonitor {
    private static final long SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(20);
    private static final long MAX_SAMPLE_AGE_NS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final String nodeName;
    private final Path dataDirectory;
    private volatile Node.Role role = Node.Role.RECOVERING;
    private volatile boolean ready;
    private volatile Optional<String> error = Optional.empty();
    private volatile long sampleTimeNs;

    HealthMonitor(EventLoop loop, String nodeName, Path dataDirectory) {
        this.loop = loop;
        this.nodeName = nodeName;
        this.dataDirectory = dataDirectory;
    }

    void startSampling(Node node) {
        loop.createTimer(() -> sampleNode(node)).scheduleRepeating(SAMPLE_INTERVAL_NS);
    }

    /** Returns the last sample. A node whose event loop has stalled is not ready. Any thread may call this. */
    Health getHealth() {
        boolean fresh = loop.getClock().getMonotonicNs() - sampleTimeNs < MAX_SAMPLE_AGE_NS;
        return new Health(
                nodeName,
                Release.VERSION,
                ProcessHandle.current().pid(),
                dataDirectory.toString(),
                role,
                ready && fresh,
                error);
    }

    private void sampleNode(Node node) {
        if (node.getRole() == Node.Role.BACKUP && role != Node.Role.BACKUP) {
            boolean wasPrimary = role == Node.Role.PRIMARY;
            loop.getEventRecorder()
                    .recordEvent(Kind.BACKUP, wasPrimary ? "has stepped down to a backup" : "has joined as a backup");
        }
        role = node.getRole();
        ready = node.isReady();
        error = node.findError();
        sampleTimeNs = loop.getNowNs();
    }
}
