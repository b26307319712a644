package com.wakefield.wex.load;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.load.measurement.TimeRange;
import java.util.List;
import java.util.Map;

/** What a run sends: a profile or a workload. */
public interface Traffic extends AutoCloseable {
    /** Returns the sending sessions of all shards, in a fixed order, with their messages per second at the peak. */
    Map<Account, Double> getSessionRates();

    /** Returns the intended send times of the requests whose latency is reported. */
    TimeRange getPeak();

    /** Returns a time after which no request is due. */
    default long getEndNs() {
        return getPeak().endNs();
    }

    /** Returns whether the peak's figures include the requests of {@code account}. */
    default boolean isMeasured(Account account) {
        return true;
    }

    /** Creates the source of the thread that has {@code sessions}, which may include drop copies. */
    RequestSource createSource(List<LoadSession> sessions);

    /** Called once, after all sources have been created and before the first request is due. */
    default void prepareSources() throws InterruptedException {}

    @Override
    default void close() {}
}
