package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.state.RefusedClOrdIdSearch;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.transport.Timer;
import org.jspecify.annotations.Nullable;

/** Journals the results of one {@link RefusedClOrdIdSearch} after another, while a session has deferred inputs. */
final class LookupRunner {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);
    private static final long SAVE_POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final SessionServer server;
    private final Account account;
    private final Timer timer;
    private @Nullable RefusedClOrdIdSearch search;
    private long resultsEndPosition = -1;
    private boolean closed;

    LookupRunner(SessionServer server, Account account) {
        this.server = server;
        this.account = account;
        this.timer = server.getLoop().createTimer(this::continueSearch);
    }

    /** May be called while an entry is being applied. */
    void schedule() {
        if (!closed) {
            timer.schedule(0);
        }
    }

    void close() {
        closed = true;
        timer.cancel();
    }

    private void continueSearch() {
        SessionState state = server.getState(account);
        if (!state.hasDeferredInputs()) {
            return;
        }
        // One save applies all unsaved results, while other sessions' orders wait.
        if (server.getReplica().getAppliedPosition() <= resultsEndPosition) {
            timer.schedule(SAVE_POLL_INTERVAL_NS);
            return;
        }
        timer.schedule(RETRY_DELAY_NS);
        if (search == null) {
            search = new RefusedClOrdIdSearch(state, server.getBlockLoader(), this::schedule);
        }
        if (search.tryFinish(this::journalResult)) {
            search = null;
        }
    }

    private void journalResult(long inputNumber, long blockCount, long firstOrderId) {
        server.getInputs().appendLookup(account.session(), inputNumber, blockCount, firstOrderId);
        resultsEndPosition = server.getReplica().getEndPosition();
        timer.schedule(SAVE_POLL_INTERVAL_NS);
    }
}
