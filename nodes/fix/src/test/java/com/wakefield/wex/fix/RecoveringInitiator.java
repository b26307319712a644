package com.wakefield.wex.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** An initiator that behaves like a real engine: it reconnects, requests its gaps and resends on request. */
final class RecoveringInitiator extends TestInitiator {
    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(4);
    private static final Set<Integer> TRANSMISSION_TAGS = Set.of(
            FIX44Tags.BodyLength,
            FIX44Tags.CheckSum,
            FIX44Tags.SendingTime,
            FIX44Tags.PossDupFlag,
            FIX44Tags.OrigSendingTime);

    private final Map<Long, String> requestsBySeqNum = new HashMap<>();
    private final Map<Long, Map<Integer, String>> receivedBySeqNum = new HashMap<>();
    private final List<Map<Integer, String>> deliveredMessages = new ArrayList<>();
    private long expectedSeqNum = 1;
    private long lastReceivedNs;
    private boolean loggedOn;

    RecoveringInitiator(TestExchange exchange, String username) {
        super(exchange, exchange.getAccount(username).credentials());
        logOnAtRandomNode();
        process.getLoop().createTimer(this::checkConnection).scheduleRepeating(MILLISECONDS.toNanos(20));
    }

    /** Returns the application messages in the order in which an engine would pass them on. */
    List<Map<Integer, String>> getDeliveredMessages() {
        return deliveredMessages;
    }

    void sendRequest(String text) {
        requestsBySeqNum.put(nextSeqNum, text);
        if (loggedOn) {
            send(text);
        } else {
            nextSeqNum++;
        }
    }

    /** Asks for the whole day again, which must repeat each application message exactly. */
    void requestAllMessages() {
        if (loggedOn) {
            send("35=2|7=1|16=0");
        }
    }

    @Override
    void onMessage(Map<Integer, String> message) {
        lastReceivedNs = process.getLoop().getNowNs();
        long seqNum = Long.parseLong(message.get(FIX44Tags.MsgSeqNum));
        String msgType = message.get(FIX44Tags.MsgType);
        assertThat(msgType).as(message::toString).isNotIn("3", "j");
        switch (msgType) {
            case "5" -> {
                assertThat(message.get(FIX44Tags.Text)).contains("no reply");
                return;
            }
            case "4" ->
                LongStream.range(seqNum, Long.parseLong(message.get(FIX44Tags.NewSeqNo)))
                        .forEach(filled -> recordMessage(filled, Map.of()));
            case "A" -> onLogon(seqNum);
            case "1" -> send("35=0|112=" + message.get(FIX44Tags.TestReqID));
            case "2" ->
                LongStream.range(Long.parseLong(message.get(FIX44Tags.BeginSeqNo)), nextSeqNum)
                        .forEach(sent ->
                                resend(sent, requestsBySeqNum.getOrDefault(sent, "35=4|123=Y|36=" + (sent + 1))));
            default -> message.keySet().removeAll(TRANSMISSION_TAGS);
        }
        recordMessage(seqNum, message.containsKey(FIX44Tags.ClOrdID) ? message : Map.of());
    }

    private void onLogon(long seqNum) {
        assertThat(seqNum).isGreaterThanOrEqualTo(expectedSeqNum);
        loggedOn = true;
        if (seqNum > expectedSeqNum) {
            send("35=2|16=0|7=" + expectedSeqNum);
        }
    }

    /** {@code content} is empty for a session message. */
    private void recordMessage(long seqNum, Map<Integer, String> content) {
        assertThat(receivedBySeqNum.computeIfAbsent(seqNum, key -> content))
                .as("message %d", seqNum)
                .isEqualTo(content);
        while (receivedBySeqNum.containsKey(expectedSeqNum)) {
            Map<Integer, String> next = receivedBySeqNum.get(expectedSeqNum++);
            if (!next.isEmpty()) {
                deliveredMessages.add(next);
            }
        }
    }

    private void checkConnection() {
        if (getConnection().isClosed() || process.getLoop().getNowNs() - lastReceivedNs > SILENCE_TIMEOUT_NS) {
            getConnection().close();
            logOnAtRandomNode();
        }
    }

    private void logOnAtRandomNode() {
        loggedOn = false;
        lastReceivedNs = process.getLoop().getNowNs();
        connect(exchange.pickRandom(exchange.getConfig().getFixGateways(0)));
        sendLogon("108=1");
    }
}
