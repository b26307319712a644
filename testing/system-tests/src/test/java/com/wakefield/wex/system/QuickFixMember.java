package com.wakefield.wex.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.transport.Endpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileLogFactory;
import quickfix.FileStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TargetCompID;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelRequest;

/** An unmodified QuickFIX/J initiator with the sample configuration of the documentation. */
public final class QuickFixMember extends ApplicationAdapter implements AutoCloseable {
    public static final String BUSY_CODE = Short.toString(FixReason.BUSY.getCode());

    private static final Path SAMPLE_DIRECTORY = Path.of("../../docs/fix");

    private final List<Message> reports = new CopyOnWriteArrayList<>();
    private final List<Message> rejectsAndResets = new CopyOnWriteArrayList<>();
    private final Map<Integer, String> orderFields = new ConcurrentHashMap<>();
    private final SocketInitiator initiator;
    private final Session session;

    /** Logs on. {@code extraSettings} are lines that override the sample. */
    public QuickFixMember(Path directory, Account account, List<Endpoint> endpoints, String... extraSettings)
            throws ConfigError {
        this(directory, account, endpoints, List.of(extraSettings));
        WexProcess.waitUntil("logon of " + account.credentials(), session::isLoggedOn);
    }

    private QuickFixMember(Path directory, Account account, List<Endpoint> endpoints, List<String> extraSettings)
            throws ConfigError {
        String text = TextFiles.read(SAMPLE_DIRECTORY.resolve("initiator.cfg"))
                .replace("fix-1", account.credentials().username())
                .replace("PASSWORD", account.credentials().password())
                .replace(
                        "WEX-FIX44.xml",
                        SAMPLE_DIRECTORY.resolve("WEX-FIX44.xml").toString())
                .replace("fix-store", directory.resolve("fix-store").toString());
        for (int index = 0; index < endpoints.size(); index++) {
            text = text.replace(
                    "PORT_" + index, Integer.toString(endpoints.get(index).port()));
        }
        // QuickFIX/J keeps sessions in a static table. The qualifier, which is not sent, separates the tests.
        text += "SessionQualifier=" + directory.getFileName() + "\n";
        text += "FileLogPath=" + directory.resolve("fix-log") + "\n" + String.join("\n", extraSettings) + "\n";
        SessionSettings settings = new SessionSettings(new ByteArrayInputStream(text.getBytes(UTF_8)));
        initiator = new SocketInitiator(
                this,
                new FileStoreFactory(settings),
                settings,
                new FileLogFactory(settings),
                new DefaultMessageFactory());
        initiator.start();
        session = initiator.getManagedSessions().get(0);
    }

    /** Like the constructor, but does not wait for the Logon. */
    public static QuickFixMember startEngine(
            Path directory, Account account, List<Endpoint> endpoints, String... extraSettings) throws ConfigError {
        return new QuickFixMember(directory, account, endpoints, List.of(extraSettings));
    }

    public boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    /** Valid until the first Logon succeeds. */
    public int getSentLogonCount() {
        return session.getExpectedSenderNum() - 1;
    }

    /** Adds {@code fields}, by tag, to each later order. */
    public void addOrderFields(Map<Integer, String> fields) {
        orderFields.putAll(fields);
    }

    public List<Message> getReports() {
        return reports;
    }

    /** Sends a limit order for ACME at $10. While disconnected, the engine stores it for a resend. */
    public void sendOrder(String clOrdId, char side, int quantity) {
        NewOrderSingle order = new NewOrderSingle(
                new ClOrdID(clOrdId), new Side(side), new TransactTime(), new OrdType(OrdType.LIMIT));
        order.set(new Symbol("ACME"));
        order.set(new OrderQty(quantity));
        order.set(new Price(10));
        orderFields.forEach(order::setString);
        session.send(order);
    }

    /** Stores a cancel under the next MsgSeqNum without sending it, so that the next message reveals a gap. */
    public void storeUnsentCancel(String clOrdId, String origClOrdId) throws IOException {
        OrderCancelRequest cancel = new OrderCancelRequest(
                new OrigClOrdID(origClOrdId), new ClOrdID(clOrdId), new Side(Side.BUY), new TransactTime());
        cancel.set(new Symbol("ACME"));
        int seqNum = session.getExpectedSenderNum();
        cancel.getHeader().setString(SenderCompID.FIELD, session.getSessionID().getSenderCompID());
        cancel.getHeader().setString(TargetCompID.FIELD, session.getSessionID().getTargetCompID());
        cancel.getHeader().setInt(MsgSeqNum.FIELD, seqNum);
        cancel.getHeader().setField(new SendingTime());
        session.getStore().set(seqNum, cancel.toString());
        session.setNextSenderMsgSeqNum(seqNum + 1);
    }

    public void logOut() {
        session.logout();
        WexProcess.waitUntil("the disconnection", () -> !session.hasResponder());
    }

    /**
     * Sends an order until its answer is not busy, as it may be on a loaded machine. Each attempt adds a number to
     * {@code clOrdIdPrefix}, and the busy replies are discarded. Returns the last ClOrdID.
     */
    public String sendOrderUntilNotBusy(String clOrdIdPrefix, char side, int quantity) {
        long deadlineNs = System.nanoTime() + SystemTestBase.STALL_TIMEOUT.toNanos();
        for (int attempt = 1; System.nanoTime() - deadlineNs < 0; attempt++) {
            String clOrdId = clOrdIdPrefix + "/" + attempt;
            Predicate<Message> isAnswer = report -> hasValue(report, ClOrdID.FIELD, clOrdId);
            sendOrder(clOrdId, side, quantity);
            WexProcess.waitUntil(
                    "the answer to " + clOrdId, () -> reports.stream().anyMatch(isAnswer));
            if (!reports.removeIf(isAnswer.and(report -> hasValue(report, WexTags.REASON_CODE, BUSY_CODE)))) {
                return clOrdId;
            }
        }
        throw new AssertionError(clOrdIdPrefix + " got busy for " + SystemTestBase.STALL_TIMEOUT);
    }

    /** Returns field {@code tag} of each execution report of {@code execType}, in the order of delivery. */
    public List<String> listValues(char execType, int tag) {
        return reports.stream()
                .filter(report -> hasValue(report, ExecType.FIELD, String.valueOf(execType)))
                .map(report -> report.getOptionalString(tag).orElseThrow())
                .toList();
    }

    /** Returns the Rejects in either direction, and the Logons that reset the sequence numbers. */
    public List<Message> getRejectsAndResets() {
        return rejectsAndResets;
    }

    @Override
    public void fromApp(Message message, SessionID sessionId) {
        reports.add(message);
    }

    @Override
    public void fromAdmin(Message message, SessionID sessionId) {
        if (message.getHeader().getOptionalString(MsgType.FIELD).orElseThrow().equals(MsgType.REJECT)
                || message.isSetField(ResetSeqNumFlag.FIELD)) {
            rejectsAndResets.add(message);
        }
    }

    @Override
    public void toAdmin(Message message, SessionID sessionId) {
        fromAdmin(message, sessionId);
    }

    @Override
    public void close() {
        initiator.stop();
    }

    private static boolean hasValue(Message message, int tag, String value) {
        return message.getOptionalString(tag).filter(value::equals).isPresent();
    }
}
