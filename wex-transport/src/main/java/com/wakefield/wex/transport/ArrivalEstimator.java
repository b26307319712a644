package com.wakefield.wex.transport;

/** Bounds how long the input of one socket has waited in it: no longer than since the socket was last seen empty. */
public final class ArrivalEstimator {
    private final EventLoop loop;
    private long arrivalNs;
    private long emptySinceNs;

    /** Whether the socket may hold input that the polls since {@link #emptySinceNs} have not removed. */
    private boolean hasBacklog;

    public ArrivalEstimator(EventLoop loop) {
        this.loop = loop;
    }

    /**
     * Call this for each read, with {@link EventLoop#refreshTime} before the read and this method after it. A read that
     * has {@code filledBuffer} may have left input behind.
     */
    public void onRead(boolean filledBuffer) {
        if (!hasBacklog) {
            emptySinceNs = Math.max(emptySinceNs, loop.getEarliestArrivalNs());
        }
        arrivalNs = emptySinceNs;
        hasBacklog = filledBuffer;
        if (!filledBuffer) {
            emptySinceNs = loop.getNowNs();
        }
    }

    /** Call this when the loop stops polling the socket. */
    public void onReadDisabled() {
        if (!hasBacklog) {
            emptySinceNs = Math.max(emptySinceNs, loop.getEarliestArrivalNs());
            hasBacklog = true;
        }
    }

    /** Returns the earliest time at which the input of the latest read can have arrived. */
    public long getArrivalNs() {
        return arrivalNs;
    }
}
