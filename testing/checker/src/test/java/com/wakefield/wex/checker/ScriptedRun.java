package com.wakefield.wex.checker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.DisconnectInputEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.MemberNameInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** One partition and one history, with separate steps to send, journal and deliver, so that a test can break each. */
final class ScriptedRun {
    static final long ACME = Symbols.encode("ACME");
    static final int PRICE = 100_000;
    static final int BUYER = 1;
    static final int SELLER = 2;

    private final List<MemoryHistory> histories = new ArrayList<>();
    private final List<Input> inputs = new ArrayList<>();
    private final List<Report> undelivered = new ArrayList<>();
    private final Map<Integer, Long> lastReportSequences = new HashMap<>();
    private final Map<Integer, Long> highestOrderIds = new HashMap<>();
    private final ReferenceExchange exchange = new ReferenceExchange(this::onReport);
    private long lastRequestId;
    private long nowNs;
    private long epoch = 1;
    private long clockOffsetNs;
    private long lastTimestampNs;

    ScriptedRun() {
        this(MarketRules.VERSION);
    }

    ScriptedRun(int rulesVersion) {
        journalInput(
                new StartDayInputEncoder(),
                input -> input.rulesVersion(rulesVersion).maxOpenOrdersPerSession(Integer.MAX_VALUE));
        listSymbol("ACME");

        startHistory();
    }

    /** Logs both sessions in again, as a new run does. */
    void startHistory() {
        histories.add(new MemoryHistory("run-" + histories.size()));
        for (int session : List.of(BUYER, SELLER)) {
            journalLogin(session);
            openStream(session, 0);
        }
    }

    long listSymbol(String name) {
        journalInput(new SymbolRulesInputEncoder(), input -> input.symbol(Symbols.encode(name)));
        return Symbols.encode(name);
    }

    void journalLogin(int session) {
        if (histories.size() == 1) {
            journalInput(
                    new SessionRulesInputEncoder(),
                    input -> input.session(session).memberId(session));
        }
        journalInput(new LoginInputEncoder(), input -> input.session(session).loginNumber(histories.size()));
    }

    void journalMemberName(int session, String name) {
        journalInput(
                new MemberNameInputEncoder(), input -> input.session(session).member(name));
    }

    /** Records the StreamOpened message that follows a login of {@code session}. */
    void openStream(int session, int partition) {
        StreamOpenedEncoder stream = new StreamOpenedEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(stream), 0);
        long lastSequence = lastReportSequences.getOrDefault(session, 0L);
        stream.session(session)
                .partition(partition)
                .lastReportSequence(lastSequence)
                .highestOrderId(highestOrderIds.getOrDefault(session, 0L))
                .nextReportSequence(lastSequence + 1);
        getWriter().recordStreamOpened(session, frame.decode(new StreamOpenedDecoder()), nowNs);
    }

    long getNowNs() {
        return nowNs;
    }

    void advanceMs(int durationMs) {
        nowNs += MILLISECONDS.toNanos(durationMs);
    }

    /** Starts an epoch whose primary's clock is {@code clockOffsetMs} ahead of the client's. */
    void changePrimary(int clockOffsetMs) {
        epoch++;
        clockOffsetNs = MILLISECONDS.toNanos(clockOffsetMs);
    }

    HistoryWriter getWriter() {
        return histories.get(histories.size() - 1).getWriter();
    }

    List<MemoryHistory> finishHistories() {
        histories.forEach(history -> history.getWriter().close());
        return histories;
    }

    CheckResult checkWithJournals() {
        return Checker.check(finishHistories(), createReplicas(), Runnable::run);
    }

    CheckResult checkWithoutJournals() {
        return Checker.check(finishHistories(), List.of(), Runnable::run);
    }

    ReferenceBook getBook() {
        return exchange.findBook(ACME);
    }

    /** Sends a day limit order: a buy for {@link #BUYER} and a sell for {@link #SELLER}. */
    Request sendOrder(int session, long orderId, int quantity) {
        return sendRequest(
                session,
                request -> request.action(Action.ENTER)
                        .orderId(orderId)
                        .side(session == BUYER ? Side.BUY : Side.SELL)
                        .quantity(quantity)
                        .price(PRICE));
    }

    /** Sends a sell order of the buyer, which self-trade prevention cancels together with the buyer's bid. */
    Request sendSelfTrade(long orderId) {
        return sendRequest(
                BUYER,
                request -> request.action(Action.ENTER)
                        .orderId(orderId)
                        .side(Side.SELL)
                        .quantity(100)
                        .price(PRICE)
                        .flags((short) OrderFlags.CANCEL_BOTH));
    }

    Request sendCancel(int session, long firstOrderId) {
        return sendRequest(session, request -> request.action(Action.CANCEL).firstOrderId(firstOrderId));
    }

    Request sendRequest(int session, Consumer<RequestEncoder> fields) {
        Request request = new Request(session, new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]));
        fields.accept(request.getEncoder().requestId(++lastRequestId).symbol(ACME));
        getWriter().recordRequest(session, request.getDecoder(), Attributes.NONE, ++nowNs);
        return request;
    }

    /** Journals {@code request} and delivers its reports. */
    void processRequest(Request request) {
        journalRequest(request).forEach(this::deliverReport);
    }

    List<Report> journalRequest(Request request) {
        return journalRequest(request, 0);
    }

    List<Report> journalRequest(Request request, int queuedUs) {
        List<Report> reports = new ArrayList<>(startRequest(request, input -> input.queuedUs(queuedUs)));
        reports.addAll(finishMassCancels());
        return reports;
    }

    /** Journals {@code request}, with the other fields that {@code fields} sets, but no further mass cancel step. */
    List<Report> startRequest(Request request, Consumer<OrderInputEncoder> fields) {
        undelivered.clear();
        journalInput(new OrderInputEncoder(), input -> {
            fields.accept(input.session(request.session()).loginNumber(histories.size()));
            input.buffer().putBytes(input.request().offset(), request.bytes().byteArray());
        });
        return List.copyOf(undelivered);
    }

    List<Report> journalDisconnect(int session) {
        undelivered.clear();
        journalInput(
                new DisconnectInputEncoder(), input -> input.session(session).loginNumber(histories.size()));
        return List.copyOf(undelivered);
    }

    List<Report> finishMassCancels() {
        undelivered.clear();
        while (exchange.hasUnfinishedMassCancel()) {
            journalInput(new ContinueInputEncoder(), input -> {});
        }
        return List.copyOf(undelivered);
    }

    void deliverReport(Report report) {
        getWriter().recordReport(report.getDecoder().session(), report.getDecoder(), ++nowNs);
    }

    /** Delivers a gateway's answer. */
    void refuseRequest(Request request, ReportType type) {
        Report report = new Report(Reports.allocateFrame(new ReportEncoder()));
        report.getEncoder()
                .reportType(type)
                .session(request.session())
                .symbol(ACME)
                .firstOrderId(request.getDecoder().firstOrderId())
                .requestId(request.getDecoder().requestId());
        deliverReport(report);
    }

    /** Returns a copy of the journal so far, one entry for each input. */
    List<Input> copyJournal() {
        return new ArrayList<>(inputs);
    }

    List<ReplicaJournal> createReplicas() {
        return createReplicas(List.of(inputs, inputs, inputs));
    }

    static List<ReplicaJournal> createReplicas(List<List<Input>> journals) {
        return IntStream.range(0, journals.size())
                .mapToObj(
                        index -> new ReplicaJournal("replica-" + index, 0, encodeEntries(journals.get(index))::forEach))
                .toList();
    }

    static List<LogRecord> encodeEntries(List<Input> journal) {
        List<LogRecord> entries = new ArrayList<>();
        CRC32C runningChecksum = new CRC32C();
        long position = 0;
        for (Input input : journal) {
            ByteBuffer entry = ByteBuffer.allocate(
                            LogRecord.HEADER_LENGTH + input.frame().capacity())
                    .order(ByteOrder.LITTLE_ENDIAN);
            entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity())
                    .put(LogRecord.VERSION_OFFSET, (byte) input.formatVersion())
                    .putLong(LogRecord.POSITION_OFFSET, position)
                    .putLong(LogRecord.EPOCH_OFFSET, input.epoch())
                    .putLong(LogRecord.TIMESTAMP_OFFSET, input.timestampNs())
                    .put(LogRecord.HEADER_LENGTH, input.frame().byteArray());
            runningChecksum.update(entry.array());
            entry.putInt(LogRecord.CHECKSUM_OFFSET, (int) runningChecksum.getValue());
            entries.add(new LogRecord().wrap(new UnsafeBuffer(entry), 0));
            position += entry.capacity();
        }
        return entries;
    }

    private <T extends MessageEncoderFlyweight> void journalInput(T encoder, Consumer<T> fields) {
        UnsafeBuffer frame = Frame.allocate(encoder);
        fields.accept(encoder);
        lastTimestampNs = Math.max(lastTimestampNs, ++nowNs + clockOffsetNs);
        inputs.add(new Input(epoch, lastTimestampNs, frame));
        exchange.onInput(lastTimestampNs, new Frame().wrap(frame, 0));
    }

    private void onReport(ReportDecoder report) {
        undelivered.add(
                new Report(new UnsafeBuffer(Arrays.copyOf(Reports.copyFrame(report), Reports.MAX_FRAME_LENGTH))));
        lastReportSequences.put(report.session(), report.reportSequence());
        if (report.reportType() == ReportType.ACCEPTED) {
            highestOrderIds.merge(report.session(), report.orderId(), Math::max);
        }
    }

    record Input(long epoch, long timestampNs, UnsafeBuffer frame, int formatVersion) {
        Input(long epoch, long timestampNs, UnsafeBuffer frame) {
            this(epoch, timestampNs, frame, ProtocolVersion.CURRENT);
        }

        static Input createEpochStart(long epoch) {
            return createEmpty(epoch, 0);
        }

        static Input createEmpty(long epoch, long timestampNs) {
            return new Input(epoch, timestampNs, new UnsafeBuffer(new byte[0]));
        }
    }

    record Request(int session, UnsafeBuffer bytes) {
        RequestEncoder getEncoder() {
            return new RequestEncoder().wrap(bytes, 0);
        }

        RequestDecoder getDecoder() {
            return new RequestDecoder().wrap(bytes, 0);
        }
    }

    record Report(UnsafeBuffer bytes) {
        ReportEncoder getEncoder() {
            return new ReportEncoder().wrap(bytes, Frame.HEADER_LENGTH);
        }

        ReportDecoder getDecoder() {
            return Reports.decodeFrame(bytes.byteArray());
        }
    }
}
