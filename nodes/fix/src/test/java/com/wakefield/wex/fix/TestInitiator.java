package com.wakefield.wex.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Credentials;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A scripted initiator. It numbers what it sends and validates what it receives, and does nothing else by itself. */
public class TestInitiator {
    private static final Pattern TRAILER = Pattern.compile("\00110=\\d{3}\001");
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSSSSS").withZone(ZoneOffset.UTC);

    final TestExchange exchange;
    public final SimulatedProcess process;
    public long nextSeqNum = 1;

    private final Credentials credentials;
    private final Queue<Map<Integer, String>> unreadMessages = new ArrayDeque<>();
    private @Nullable ByteConnection connection;
    private boolean skipsHeartbeats;
    private int nextReadLength;

    public TestInitiator(TestExchange exchange, Credentials credentials) {
        this.exchange = exchange;
        this.credentials = credentials;
        this.process = exchange.getSimulation().startProcess(credentials.username());
    }

    public void connect(NodeConfig node) {
        connection = new ByteConnection(
                process.getLoop(),
                process.getLoop().getNetwork().connect(node.getEndpoint(Service.FIX)),
                new InputHandler());
    }

    public ByteConnection getConnection() {
        return requireNonNull(connection);
    }

    public void sendLogon(String extraFields) {
        send("35=A|98=0|108=30|554=" + credentials.password() + "|" + extraFields);
    }

    /**
     * Sends a message with a valid header, whose fields {@code text} can override. Without tag 34 it takes a number.
     */
    public void send(String text) {
        Map<Integer, String> fields =
                FixText.parseFields("35=|49=" + credentials.username() + "|56=WEX|52=" + formatNow());
        fields.putAll(FixText.parseFields(text));
        fields.computeIfAbsent(FIX44Tags.MsgSeqNum, tag -> Long.toString(nextSeqNum++));
        StringBuilder body = new StringBuilder();
        fields.entrySet().stream()
                .sorted(Comparator.comparing(field -> !FixText.isHeaderTag(field.getKey())))
                .forEach(field -> body.append(field).append('|'));
        sendBytes(FixText.frameBody(body.toString()));
    }

    /** Sends a valid header, and after it {@code fields} as they are: in their order, and with any repeats. */
    public void sendVerbatim(String msgType, String fields) {
        sendBytes(FixText.frameBody("35=" + msgType + "|49=" + credentials.username() + "|56=WEX|34=" + nextSeqNum++
                + "|52=" + formatNow() + "|" + fields + "|"));
    }

    public void resend(long seqNum, String text) {
        send(text + "|34=" + seqNum + "|43=Y|122=" + formatNow());
    }

    /** Sends a day limit order to buy 100 ACME at $10, as far as {@code fields} says nothing else. */
    public void sendOrder(String fields) {
        send(formatOrder(fields));
    }

    public void enterOrder(String fields) {
        sendOrder(fields);
        expectMessage("35=8|150=0");
    }

    public static String formatOrder(String fields) {
        return "35=D|55=ACME|54=1|38=100|40=2|44=10|" + fields;
    }

    public void sendBytes(String text) {
        getConnection().appendBytes(ISO_8859_1.encode(text));
        getConnection().flush();
    }

    /** Waits for the next message, which must have the {@code expected} fields. */
    public Map<Integer, String> expectMessage(String expected) {
        exchange.waitUntil(() -> !unreadMessages.isEmpty());
        Map<Integer, String> message = unreadMessages.remove();
        assertThat(message).containsAllEntriesOf(FixText.parseFields(expected));
        return message;
    }

    /** Runs for {@code durationMs}, and removes and returns all unread messages. */
    public List<Map<Integer, String>> readMessagesFor(long durationMs) {
        exchange.runForMs(durationMs);
        List<Map<Integer, String>> messages = List.copyOf(unreadMessages);
        unreadMessages.clear();
        return messages;
    }

    public void expectLogout(String expectedText) {
        assertThat(expectMessage("35=5").get(FIX44Tags.Text)).contains(expectedText);
        exchange.waitUntil(getConnection()::isClosed);
    }

    public void expectDisconnectWithoutMessage() {
        exchange.runForMs(100);
        assertThat(getConnection().isClosed()).isTrue();
        assertThat(unreadMessages).isEmpty();
    }

    /** Reconnects, and logs on with ResetSeqNumFlag. */
    public void logOnWithReset() {
        reconnect();
        nextSeqNum = 1;
        sendLogon("141=Y");
        expectMessage("35=A|34=1|141=Y");
    }

    public void expectSilence() {
        exchange.runForMs(100);
        assertThat(unreadMessages).isEmpty();
    }

    public void reconnect() {
        getConnection().close();
        exchange.runForMs(5);
        connect(exchange.getFixPrimary());
    }

    void onMessage(Map<Integer, String> message) {
        if (!skipsHeartbeats || !message.get(FIX44Tags.MsgType).equals("0")) {
            unreadMessages.add(message);
        }
    }

    /** Reads once, up to {@code length} bytes, and then disables reading. */
    public void limitNextRead(int length) {
        nextReadLength = length;
        getConnection().setReadEnabled(true);
    }

    public void skipHeartbeats() {
        skipsHeartbeats = true;
    }

    public String formatNow() {
        return formatTime(process.getLoop().getClock().getWallClockNs());
    }

    static String formatTime(long wallClockNs) {
        return TIMESTAMP.format(Instant.EPOCH.plusNanos(wallClockNs));
    }

    private final class InputHandler implements ByteConnection.Handler {
        @Override
        public int getMaxReadLength() {
            if (nextReadLength == 0) {
                return Integer.MAX_VALUE;
            }
            getConnection().setReadEnabled(false);
            return nextReadLength;
        }

        @Override
        public void onInput(ByteBuffer input) {
            String text = ISO_8859_1.decode(input.duplicate()).toString();
            Matcher trailer = TRAILER.matcher(text);
            while (trailer.find()) {
                String message = text.substring(input.position(), trailer.end());
                input.position(trailer.end());
                FixText.validateMessage(message);
                onMessage(FixText.parseFields(message));
            }
        }

        @Override
        public void onClose() {}
    }
}
