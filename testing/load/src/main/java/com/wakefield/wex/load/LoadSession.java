package com.wakefield.wex.load;

import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.load.client.NativeSessionClient;
import com.wakefield.wex.load.client.SessionClient;
import com.wakefield.wex.load.fix.FixSessionClient;
import com.wakefield.wex.load.fix.FixSessionListener;
import com.wakefield.wex.load.measurement.PendingRequests;
import com.wakefield.wex.load.measurement.RequestMeter;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.transport.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A trading session or drop copy whose requests are timed, and whose messages are recorded in a history. */
public final class LoadSession implements FixSessionListener {
    static final int NO_TAG = -1;

    private final int index;
    private final Account account;
    private final boolean measured;
    private final EventLoop loop;
    private final HistoryWriter history;
    private final RequestMeter meter;
    private final Consumer<LoadSession> disconnectListener;
    private final SessionClient trading;
    private final PendingRequests pending;
    private final UnsafeBuffer requestBuffer = new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]);
    private final RequestEncoder requestEncoder = new RequestEncoder().wrap(requestBuffer, 0);
    private final RequestDecoder request = new RequestDecoder().wrap(requestBuffer, 0);
    private final BitSet openedPartitions = new BitSet();
    private @Nullable RequestSource source;
    private String lastDisconnectCause = "the gateway has not answered";
    private int unansweredCount;
    private long recordedMaxDelayNs = -1;

    public LoadSession(
            int index,
            SessionPlan plan,
            boolean keepsStandby,
            int tradingDay,
            EventLoop loop,
            HistoryWriter history,
            RequestMeter meter,
            Consumer<LoadSession> disconnectListener) {
        this.disconnectListener = disconnectListener;
        this.index = index;
        this.account = plan.account();
        this.measured = plan.measured();
        this.loop = loop;
        this.history = history;
        this.meter = meter;
        SessionOptions options =
                new SessionOptions(plan.gateways(), account.credentials(), tradingDay, ReplayStart.LOGIN, List.of());
        if (account.protocol().isFix()) {
            this.trading = new FixSessionClient(loop, plan.gateways(), account, this);
        } else {
            TradingSession session = new TradingSession(loop, options, this);
            if (!keepsStandby) {
                session.disableStandbyConnection();
            }
            this.trading = new NativeSessionClient(session);
        }
        this.pending = new PendingRequests(trading.getNextRequestId());
    }

    /** Returns the index of this session among those of its thread. */
    int getIndex() {
        return index;
    }

    Account getAccount() {
        return account;
    }

    boolean isDropCopy() {
        return !account.protocol().isTrading();
    }

    long getHighestOrderId() {
        return trading.getHighestOrderId();
    }

    public void setSource(RequestSource source) {
        this.source = source;
    }

    /** Returns whether the session is logged in and, if it is native, has a report stream from every partition. */
    public boolean isReady(int partitionCount) {
        return trading.isLoggedIn() && (account.protocol().isFix() || openedPartitions.cardinality() == partitionCount);
    }

    /** Describes why the session is not {@linkplain #isReady ready}. */
    public String describeLoginState() {
        return "session " + account.session() + ": "
                + (trading.isLoggedIn()
                        ? "partition " + openedPartitions.nextClearBit(0) + " has not answered"
                        : lastDisconnectCause);
    }

    /** Returns the encoder of the next request. It still holds the fields of the previous one. */
    RequestEncoder getRequestEncoder() {
        return requestEncoder;
    }

    /**
     * Sends the request in {@link #getRequestEncoder()}.
     *
     * @param partition the partition of its symbol, or negative if there is none
     * @param tag passed to the source with the answer
     */
    void sendRequest(long intendedTimeNs, int partition, int tag) {
        sendRequest(intendedTimeNs, partition, tag, Attributes.NONE);
    }

    void sendRequest(long intendedTimeNs, int partition, int tag, Attributes attributes) {
        requestEncoder.requestId(trading.getNextRequestId());
        pending.addNext(intendedTimeNs, loop.getNowNs(), partition, Requests.isCancel(request.action()), tag);
        meter.onSend(measured, intendedTimeNs, partition, loop.getNowNs());
        trading.sendRequest(request, attributes);
        unansweredCount++;
        recordMaxOrderDelay();
        history.recordRequest(account.session(), request, attributes, meter.getStartNs() + intendedTimeNs);
        if (!trading.isLoggedIn() && account.protocol().isFix()) {
            history.recordSendInterrupted(account.session(), loop.getNowNs());
        }
    }

    /** Counts the requests that were sent before {@code timeNs} and are still pending as unanswered. */
    public void expireRequests(long timeNs) {
        while (pending.removeIfSentBefore(timeNs)) {
            meter.onTimeout(measured, pending, loop.getNowNs());
        }
    }

    public void close() {
        trading.close();
    }

    @Override
    public void onReport(ReportDecoder report) {
        history.recordReport(account.session(), report, loop.getNowNs());
        meter.onReport(report, isDropCopy(), loop.getNowNs());
        int tag = NO_TAG;
        // A request can have several answers. The library's count falls with the one that completes it.
        if (trading.getUnansweredCount() < unansweredCount) {
            unansweredCount--;
            if (pending.remove(report.requestId())) {
                tag = pending.getTag();
                meter.onAnswer(measured, pending, report, loop.getNowNs());
            }
        }
        if (source != null) {
            source.onReport(this, report, tag);
        }
    }

    @Override
    public void onStreamOpened(StreamOpenedDecoder stream) {
        history.recordStreamOpened(account.session(), stream, loop.getNowNs());
        openedPartitions.set(stream.partition());
    }

    @Override
    public void onFixMessage(FixDelivery delivery, long msgSeqNum, long nextSeqNum) {
        history.recordFixMessage(account.session(), delivery, msgSeqNum, nextSeqNum, loop.getNowNs());
    }

    @Override
    public void onLogin() {
        recordMaxOrderDelay();
    }

    @Override
    public void onDisconnect(String cause) {
        if (account.protocol().isFix()) {
            history.recordSendInterrupted(account.session(), loop.getNowNs());
        }
        lastDisconnectCause = cause;
        openedPartitions.clear();
        disconnectListener.accept(this);
    }

    private void recordMaxOrderDelay() {
        long maxDelayNs = trading.getMaxOrderDelayNs();
        if (maxDelayNs != recordedMaxDelayNs && !account.protocol().isFix()) {
            recordedMaxDelayNs = maxDelayNs;
            history.recordMaxOrderDelay(account.session(), maxDelayNs, loop.getNowNs());
        }
    }
}
