package com.wakefield.wex.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides whether a refusal that rests on the configuration is final. A client stops at a final one, so the replicas
 * must first confirm that this gateway has missed no change.
 */
public final class RefusalVerifier {
    /** Half of the time after which the client library leaves a silent gateway. */
    private static final long TIMEOUT_NS = MILLISECONDS.toNanos(1_000);

    private record Refusal(long number, long revision, long deadlineNs, Consumer<Boolean> onDecision) {}

    private final EventLoop loop;
    private final BooleanSupplier isIsolated;
    private final Timer expiryTimer;
    private final ArrayDeque<Refusal> refusals = new ArrayDeque<>();
    private Consumer<Runnable> configRefresher = Runnable::run;
    private long revision;
    private long refusalCount;
    private boolean isRefreshing;

    public RefusalVerifier(EventLoop loop, long revision, BooleanSupplier isIsolated) {
        this.loop = loop;
        this.revision = revision;
        this.isIsolated = isIsolated;
        this.expiryTimer = loop.createTimer(this::expireRefusals);
    }

    public void setConfigRefresher(Consumer<Runnable> configRefresher) {
        this.configRefresher = configRefresher;
    }

    public void setRevision(long revision) {
        this.revision = revision;
    }

    /** Passes {@code onDecision} whether a refusal by the current revision is final, within the timeout. */
    public void verifyRefusal(Consumer<Boolean> onDecision) {
        if (isIsolated.getAsBoolean()) {
            onDecision.accept(false);
            return;
        }
        refusals.add(new Refusal(++refusalCount, revision, loop.getNowNs() + TIMEOUT_NS, onDecision));
        if (!expiryTimer.isScheduled()) {
            expiryTimer.schedule(TIMEOUT_NS);
        }
        startRefresh();
    }

    /** One refresh runs at a time, and decides only the refusals that preceded it. */
    private void startRefresh() {
        if (isRefreshing || refusals.isEmpty()) {
            return;
        }
        isRefreshing = true;
        long lastNumber = refusalCount;
        configRefresher.accept(() -> {
            isRefreshing = false;
            while (!refusals.isEmpty() && refusals.element().number() <= lastNumber) {
                Refusal refusal = refusals.remove();
                refusal.onDecision().accept(refusal.revision() == revision);
            }
            startRefresh();
        });
    }

    private void expireRefusals() {
        while (!refusals.isEmpty() && refusals.element().deadlineNs() <= loop.getNowNs()) {
            refusals.remove().onDecision().accept(false);
        }
        if (!refusals.isEmpty()) {
            expiryTimer.schedule(refusals.element().deadlineNs() - loop.getNowNs());
        }
    }
}
