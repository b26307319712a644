package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.connection.FixTls;
import com.wakefield.wex.fix.connection.FixTransport;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.MessageFormatter;
import com.wakefield.wex.fix.message.MessageReader;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to the FIX port of the primary. It checks the Logon, and passes the rest to a {@link SessionProtocol}.
 */
final class FixConnection implements ByteConnection.Handler, MessageReader.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(FixConnection.class);
    private static final long LOGON_TIMEOUT_SECONDS = 15;

    private final SessionServer server;
    private final FixTransport transport;
    private final Timer logonTimer;
    private @Nullable SessionProtocol protocol;
    private String senderCompId = "";
    private boolean refused;

    FixConnection(SessionServer server, Socket socket, ArrivalEstimator arrivalEstimator, @Nullable FixTls tls) {
        this.server = server;
        this.transport = new FixTransport(server.getLoop(), socket, arrivalEstimator, tls, this);
        transport.setReadScheduler(server.getReadScheduler());
        this.logonTimer =
                server.getLoop().createTimer(() -> disconnect("no Logon within " + LOGON_TIMEOUT_SECONDS + " s"));
        logonTimer.schedule(SECONDS.toNanos(LOGON_TIMEOUT_SECONDS));
    }

    @Override
    public void onInput(ByteBuffer input) {
        try {
            server.getReader().read(input, this);
        } catch (ProtocolException | InvalidFieldException e) {
            input.position(input.limit());
            disconnect(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void onClose() {
        logonTimer.dispose();
        server.removeConnection(this);
        if (protocol != null) {
            protocol.onClose();
        }
    }

    @Override
    public void onMessage(Fields fields) {
        server.getCounters().receivedCount++;
        if (transport.isClosed() || refused) {
            return;
        }
        if (protocol == null) {
            onLogon(fields);
        } else {
            protocol.onMessage(fields);
        }
    }

    @Override
    public void onGarbledInput() {
        if (protocol == null) {
            throw new ProtocolException("the first message is garbled, or its BodyLength or CheckSum is wrong");
        }
    }

    /**
     * Sends a Logout and closes. Without a session there is no Logout: it would have no MsgSeqNum of its own, and would
     * put the member's engine out of step.
     */
    void disconnect(String cause) {
        if (protocol != null) {
            protocol.logOut(cause);
        } else {
            recordRefusal(cause);
            close();
        }
    }

    void close() {
        transport.close();
    }

    private void onLogon(Fields fields) {
        senderCompId = fields.getValue(FIX44Tags.SenderCompID).toString();
        if (fields.getMsgType() != FIX44MsgTypes.Logon) {
            throw new ProtocolException("the first message must be a Logon");
        }
        if (server.getLoop().getCredentialLease().hasExpired()) {
            throw new ProtocolException(CredentialLease.EXPIRY_TEXT);
        }
        Account account = server.getDirectory()
                .authenticate(senderCompId, fields.getValue(FIX44Tags.Password).toString());
        Headers.checkCompIds(fields, senderCompId);
        ActiveSession session = server.openSession(account, this);
        SessionProtocol existing = session.getProtocol();
        if (existing != null) {
            // A stale Logon must not disturb that connection, and a Logout would take one of its numbers.
            Headers.checkTimestamps(fields, server.getLoop().getClock());
            if (!existing.tryCloseForNewLogon()) {
                throw new ProtocolException("the session is logged on through another connection");
            }
        }
        Logon logon;
        try {
            Headers.checkTimestamps(fields, server.getLoop().getClock());
            logon = Logon.parse(fields, server.getValidator().validate(fields));
            session.checkLogon(logon);
        } catch (ProtocolException | InvalidFieldException e) {
            refuseLogon(session, String.valueOf(e.getMessage()));
            return;
        }
        logonTimer.dispose();
        protocol = new SessionProtocol(server, session, transport);
        protocol.onLogon(logon);
    }

    /** Sends a Logout with the session's next MsgSeqNum, once that is saved. */
    private void refuseLogon(ActiveSession session, String cause) {
        recordRefusal(cause);
        Frame logout = SessionMessages.createLogonRefusal(cause);
        session.sendLogonReply(logout, msgSeqNum -> {
            MessageFormatter.Target target = new MessageFormatter.Target(senderCompId, false, false);
            transport.append(
                    server.getFormatter().format(target, msgSeqNum, logout, "", MessageFormatter.NOT_RESENT, false));
            transport.flush();
            close();
        });
    }

    private void recordRefusal(String cause) {
        if (!refused) {
            refused = true;
            server.getCounters().refusedLogonCount++;
            // Any other text may be a misplaced password.
            String sender = server.getDirectory().findAccount(senderCompId) == null
                    ? "no known SenderCompID"
                    : "SenderCompID '" + senderCompId + "'";
            LOG.warn("refused a FIX connection with {}: {}", sender, cause);
        }
    }
}
