package com.wakefield.wex.load.fix;

import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.client.SessionListener;

/** Receives the events of a {@link FixSessionClient}. FIX has no counterpart of {@code onStreamOpened}. */
public interface FixSessionListener extends SessionListener {
    /** A message has arrived, in sequence or not. It accounts for the numbers below {@code nextSeqNum}. */
    void onFixMessage(FixDelivery delivery, long msgSeqNum, long nextSeqNum);
}
