package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.partition.reports.OpenOrderPages;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.InputTimeDecoder;
import com.wakefield.wex.protocol.codec.LinkAckEncoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputDecoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkDecoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RegisterSessionDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.SeenReportDecoder;
import com.wakefield.wex.protocol.codec.StallStatusEncoder;
import com.wakefield.wex.protocol.codec.StartLiveReportsDecoder;
import com.wakefield.wex.protocol.codec.StopLiveReportsDecoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsDecoder;
import com.wakefield.wex.protocol.codec.UnsubscribeReportsDecoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/** A replica's end of one gateway's connection: inputs in; reports and acknowledgements out. */
final class GatewayLink {
    /** An acknowledgement is added to any other output. Without any, it needs a write and is sent this often. */
    private static final long ACK_INTERVAL_NS = MILLISECONDS.toNanos(2);

    private final Replica<PartitionState> replica;
    private final Connection connection;
    private final long linkId;
    private final InputReceiver inputReceiver;
    private final ReportSender reportSender;
    private final LinkAckEncoder ackEncoder = new LinkAckEncoder();
    private final InputTimeDecoder timeDecoder = new InputTimeDecoder();

    private final StallStatusEncoder stallEncoder = new StallStatusEncoder();
    private final Timer wakeUpTimer;
    private long acknowledgedSequence;
    private long acknowledgedPosition;
    private long matchedSequence;
    private long matchedNs;
    private long nextAckNs;
    private boolean announcedStall;

    GatewayLink(
            EventLoop loop,
            Replica<PartitionState> replica,
            Connection connection,
            long linkId,
            InputReceiver inputReceiver,
            ReportSubscriptions subscriptions) {
        if (linkId <= 0) {
            throw new ProtocolException("linkId " + linkId + " is not positive");
        }
        this.replica = replica;
        this.connection = connection;
        this.linkId = linkId;
        this.inputReceiver = inputReceiver;
        this.reportSender = new ReportSender(loop, replica, connection, subscriptions);
        this.wakeUpTimer = loop.createTimer(() -> {});
    }

    ReportSender getReportSender() {
        return reportSender;
    }

    /** See {@link InputReceiver#releaseHeldOrders}. */
    void releaseHeldOrders() {
        inputReceiver.releaseHeldOrders();
    }

    void onFrame(Frame frame) {
        switch (frame.getType()) {
            case OrderInputDecoder.TEMPLATE_ID -> inputReceiver.onOrderInput(frame, connection.getQueueStartNs());
            case InputTimeDecoder.TEMPLATE_ID ->
                inputReceiver.onInputTime(
                        frame.decode(timeDecoder), connection.getArrivalNs(), connection.getQueueStartNs());

            case LoginInputDecoder.TEMPLATE_ID -> inputReceiver.onLoginInput(frame, connection);
            case MarkInputDecoder.TEMPLATE_ID -> inputReceiver.onMarkInput(frame);
            case LoginRenewalInputDecoder.TEMPLATE_ID ->
                inputReceiver.onLoginRenewal(
                        frame.decode(new LoginRenewalInputDecoder()).session());
            case SeenReportDecoder.TEMPLATE_ID -> inputReceiver.onSeenReport(frame.decode(new SeenReportDecoder()));
            case OpenLinkDecoder.TEMPLATE_ID -> {
                inputReceiver.onOpenLink(frame);
                repeatAck();
            }
            case SubscribeReportsDecoder.TEMPLATE_ID -> subscribe(frame.decode(new SubscribeReportsDecoder()));
            case RegisterSessionDecoder.TEMPLATE_ID ->
                reportSender.addSession(
                        checkSession(frame.decode(new RegisterSessionDecoder()).session()));
            case UnsubscribeReportsDecoder.TEMPLATE_ID ->
                reportSender.removeSession(checkSession(
                        frame.decode(new UnsubscribeReportsDecoder()).session()));
            case StartLiveReportsDecoder.TEMPLATE_ID -> startLiveReports(frame);
            case StopLiveReportsDecoder.TEMPLATE_ID -> reportSender.stopReports();
            case OpenOrdersQueryDecoder.TEMPLATE_ID -> {
                if (replica.getServingRole() == ReplicaRole.PRIMARY) {
                    OpenOrdersQueryDecoder query = frame.decode(new OpenOrdersQueryDecoder());
                    checkSession(query.session());
                    OpenOrderPages.sendPage(replica.getDrainedStateMachine().getEngine(), query, connection);
                }
            }
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    int doWork(long nowNs, long matcherWaitNs, boolean stalled) {
        if (announcedStall != stalled) {
            announcedStall = stalled;
            connection.append(stallEncoder).stalled(Booleans.encode(stalled));
        }
        int workCount = inputReceiver.doWork() + reportSender.doWork();
        if (nowNs >= nextAckNs && replica.getLeadingAppliedPosition() > replica.getAppliedPosition()) {
            // The gateway must learn of a queue in this primary's socket, even while the primary applies nothing.
            repeatAck();
        }
        if (acknowledgedPosition != replica.getAppliedPosition()) {
            acknowledge(nowNs, matcherWaitNs);
        }
        return workCount;
    }

    static int checkSession(int session) {
        if (session < 1 || session > MarketRules.MAX_SESSION) {
            throw new ProtocolException("session " + session + " is outside the range 1 to " + MarketRules.MAX_SESSION);
        }
        return session;
    }

    private void subscribe(SubscribeReportsDecoder request) {
        int session = checkSession(request.session());
        if (request.nextReportSequence() < 1) {
            throw new ProtocolException(
                    "cannot subscribe to report " + request.nextReportSequence() + " of session " + session);
        }
        reportSender.addSession(session);
        if (replica.getServingRole() != ReplicaRole.RECOVERING) {
            repeatAck();
            reportSender.requestReplay(
                    session, request.nextReportSequence(), request.maxReportCount(), request.segmentCount());
        }
    }

    private void startLiveReports(Frame request) {
        if (replica.getServingRole() != ReplicaRole.RECOVERING) {
            reportSender.startLiveReports(
                    request.decode(new StartLiveReportsDecoder()).position());
            connection.appendFrames(request.getBuffer(), request.getOffset(), request.getLength());
            // The gateway has ignored the last acknowledgement, which no reports preceded.
            repeatAck();
        }
    }

    private void repeatAck() {
        acknowledgedSequence = -1;
        acknowledgedPosition = -1;
    }

    private void acknowledge(long nowNs, long matcherWaitNs) {
        if (connection.isWriteBlocked()
                || (!reportSender.hasSessions() && replica.getServingRole() != ReplicaRole.PRIMARY)) {
            return;
        }
        long linkSequence = replica.getStateMachine().getLinkSequence(linkId);
        if (linkSequence != matchedSequence) {
            matchedSequence = linkSequence;
            matchedNs = nowNs;
        }
        if (connection.getPendingBytes() > 0 || (linkSequence != acknowledgedSequence && nowNs >= nextAckNs)) {
            connection
                    .append(ackEncoder)
                    .linkSequence(linkSequence)
                    .appliedEpoch(replica.getAppliedEpoch())
                    .appliedPosition(replica.getAppliedPosition())
                    .queuedUs(Requests.toQueuedUs(Math.max(inputReceiver.getStandingWaitNs(), matcherWaitNs)))
                    .delayUs(Requests.toQueuedUs(nowNs - matchedNs));
            acknowledgedSequence = linkSequence;
            nextAckNs = nowNs + ACK_INTERVAL_NS;
        }
        if (linkSequence == acknowledgedSequence) {
            acknowledgedPosition = replica.getAppliedPosition();
        } else {
            wakeUpTimer.schedule(nextAckNs - nowNs);
        }
    }
}
