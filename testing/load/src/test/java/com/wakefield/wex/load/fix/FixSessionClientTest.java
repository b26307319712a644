package com.wakefield.wex.load.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quickfix.Acceptor;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.FieldNotFound;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.MessageFactory;

/** Runs the client against QuickFIX/J, which validates its messages and its session protocol independently. */
@Timeout(120)
class FixSessionClientTest {
    private static final Account ACCOUNT =
            new Account(1, "member-1", AccessProtocol.FIX, new Credentials("fix-1", "secret"));
    private static final SessionID SESSION_ID = new SessionID("FIX.4.4", "WEX", "fix-1");

    @AutoClose
    private final EventLoop loop = new EventLoop(new SystemPlatform());

    private final Exchange exchange = new Exchange();
    private final Listener listener = new Listener();
    private final List<Long> sentRequestIds = new ArrayList<>();
    private SocketAcceptor acceptor;
    private FixSessionClient client;

    @BeforeEach
    void startAcceptor() throws ConfigError {
        SessionSettings settings = new SessionSettings();
        settings.setString(SESSION_ID, SessionFactory.SETTING_CONNECTION_TYPE, "acceptor");
        settings.setString(SESSION_ID, Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, "127.0.0.1");
        settings.setLong(SESSION_ID, Acceptor.SETTING_SOCKET_ACCEPT_PORT, 0);
        settings.setBool(SESSION_ID, Session.SETTING_NON_STOP_SESSION, true);
        settings.setBool(SESSION_ID, Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
        acceptor = new SocketAcceptor(
                exchange,
                new MemoryStoreFactory(),
                settings,
                new CompositeLogFactory(new LogFactory[0]),
                new MessageFactory());
        acceptor.start();
        int port =
                ((InetSocketAddress) acceptor.getEndpoints().iterator().next().getLocalAddress()).getPort();
        Endpoint failingGateway = loop.getNetwork()
                .listen(new Endpoint("127.0.0.1", 0), Socket::close)
                .getEndpoint();
        client =
                new FixSessionClient(loop, List.of(failingGateway, new Endpoint("127.0.0.1", port)), ACCOUNT, listener);
    }

    @AfterEach
    void stopAcceptor() {
        client.close();
        acceptor.stop(true);
    }

    @Test
    void shouldRecoverRequestsAndReportsThatDisconnectionsLose() {
        exchange.disconnectInterval = 30;
        runUntil(client::isLoggedIn);

        for (int count = 0; count < 100; count++) {
            sendOrder();
            loop.runOnce(0);
        }
        runUntil(() -> client.getUnansweredCount() == 0 && !exchange.retriedClOrdIds.isEmpty());

        assertThat(listener.answeredRequestIds).isEqualTo(sentRequestIds);
        assertThat(exchange.clOrdIds).hasSize(100).doesNotHaveDuplicates();
        assertThat(exchange.retriedClOrdIds).isSubsetOf(exchange.clOrdIds);
        assertThat(listener.deliveries).contains(FixDelivery.RESENT);
    }

    @Test
    void shouldFailIfTheGatewayReusesASeqNum() throws IOException {
        tradeOnce();

        Session.lookupSession(SESSION_ID).setNextSenderMsgSeqNum(1);

        assertThatThrownBy(this::tradeOnce).hasMessageContaining("MsgSeqNum is 1 without PossDupFlag");
    }

    @Test
    void shouldFailIfTheGatewayAsksForARequestThatItHasAnswered() throws IOException {
        tradeOnce();

        Session.lookupSession(SESSION_ID).setNextTargetMsgSeqNum(1);

        assertThatThrownBy(this::tradeOnce).hasMessageContaining("the gateway has already answered");
    }

    @Test
    void shouldReportWhyALogonWasRefused() {
        exchange.password = "another";

        runUntil(() -> listener.disconnectCause.endsWith("wrong password"));

        assertThat(client.isLoggedIn()).isFalse();
    }

    @Test
    void shouldFailIfTheExchangeDemandsASequenceReset() {
        tradeOnce();

        Session.lookupSession(SESSION_ID).logout("log on with ResetSeqNumFlag (141)");

        assertThatThrownBy(() -> runUntil(() -> false)).hasMessageContaining("has lost the session's state");
    }

    private void tradeOnce() {
        runUntil(client::isLoggedIn);
        sendOrder();
        runUntil(() -> client.getUnansweredCount() == 0);
    }

    private void sendOrder() {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]);
        new RequestEncoder()
                .wrap(buffer, 0)
                .requestId(client.getNextRequestId())
                .orderId(client.getHighestOrderId() + 1)
                .action(Action.ENTER)
                .side(Side.BUY)
                .symbol(Symbols.encode("ACME"))
                .quantity(100)
                .price(100_000);
        sentRequestIds.add(client.getNextRequestId());
        client.sendRequest(new RequestDecoder().wrap(buffer, 0), Attributes.NONE);
    }

    private void runUntil(BooleanSupplier condition) {
        loop.runUntil(() -> condition.getAsBoolean() || Thread.currentThread().isInterrupted(), 0);
    }

    private static final class Listener implements FixSessionListener {
        final List<Long> answeredRequestIds = new ArrayList<>();
        final List<FixDelivery> deliveries = new ArrayList<>();
        String disconnectCause = "";

        @Override
        public void onFixMessage(FixDelivery delivery, long msgSeqNum, long nextSeqNum) {
            deliveries.add(delivery);
        }

        @Override
        public void onReport(ReportDecoder report) {
            answeredRequestIds.add(report.requestId());
        }

        @Override
        public void onDisconnect(String cause) {
            disconnectCause = cause;
        }
    }

    private static final class Exchange extends ApplicationAdapter {
        final List<String> clOrdIds = new CopyOnWriteArrayList<>();
        final List<String> retriedClOrdIds = new CopyOnWriteArrayList<>();
        volatile int disconnectInterval = Integer.MAX_VALUE;
        volatile String password = ACCOUNT.credentials().password();

        @Override
        public void fromAdmin(Message message, SessionID sessionId) throws FieldNotFound, RejectLogon {
            if (message.isSetField(FIX44Tags.Password)
                    && !message.getString(FIX44Tags.Password).equals(password)) {
                throw new RejectLogon("wrong password");
            }
        }

        @Override
        public void fromApp(Message order, SessionID sessionId) throws FieldNotFound {
            if (order.getHeader().isSetField(FIX44Tags.PossResend)) {
                retriedClOrdIds.add(order.getString(FIX44Tags.ClOrdID));
                return;
            }
            clOrdIds.add(order.getString(FIX44Tags.ClOrdID));
            Session session = Session.lookupSession(sessionId);
            if (clOrdIds.size() % disconnectInterval == 0 && session.hasResponder()) {
                session.getResponder().disconnect();
            }
            ExecutionReport report = new ExecutionReport();
            report.setFields(order);
            report.setString(FIX44Tags.ExecID, "1-0-" + clOrdIds.size());
            report.setChar(FIX44Tags.ExecType, ExecTypeValues.New);
            report.setString(FIX44Tags.LeavesQty, order.getString(FIX44Tags.OrderQty));
            session.send(report);
        }
    }
}
