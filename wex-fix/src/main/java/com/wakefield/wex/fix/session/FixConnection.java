package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.MessageFormatter;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.ChallengeResponseEncoder;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import java.nio.ByteBuffer;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the FIX port of the primary. It checks the Logon, and passes the rest to a {@link SessionProtocol}.
 */
final class FixConnection implements ByteConnection.Handler {
    private static final long LOGON_TIMEOUT_SECONDS = 15;

    private final SessionServer server;
    private final FixTransport transport;
    private final Timer logonTimer;
    private @Nullable SessionProtocol protocol;
    private String compId = "UNKNOWN";

    FixConnection(SessionServer server, Socket socket, Optional<SSLContext> tlsContext) {
        this.server = server;
        this.transport = new FixTransport(server.getLoop(), socket, tlsContext, this);
        this.logonTimer =
                server.getLoop().createTimer(() -> disconnect("no Logon within " + LOGON_TIMEOUT_SECONDS + " s"));
        logonTimer.schedule(SECONDS.toNanos(LOGON_TIMEOUT_SECONDS));
    }

    @Override
    public void onInput(ByteBuffer input) {
        try {
            server.readMessages(this, input);
        } catch (ProtocolException | InvalidFieldException e) {
            input.position(input.limit());
            disconnect(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void onClose() {
        logonTimer.cancel();
        server.removeConnection(this);
        if (protocol != null) {
            protocol.onClose();
        }
    }

    void onMessage(Fields fields) {
        if (transport.isClosed() || fields.getMsgType().isEmpty()) {
            return;
        }
        if (protocol == null) {
            onLogon(fields);
        } else {
            protocol.onMessage(fields);
        }
    }

    /** Sends a Logout and closes. Before a Logon is accepted, the Logout is outside the session's sequence numbers. */
    void disconnect(String cause) {
        if (protocol != null) {
            protocol.logOut(cause);
            return;
        }
        server.getCounters().refusedLogonCount++;
        Frame logout = SessionMessages.createMessage(FIX44MsgTypes.Logout, cause);
        transport.append(server.getFormatter()
                .format(new MessageFormatter.Target(compId, false), 1, logout, MessageFormatter.NOT_RESENT));
        transport.flush();
        close();
    }

    void close() {
        transport.close();
    }

    private void onLogon(Fields fields) {
        String username = fields.getValue(FIX44Tags.SenderCompID).toString();
        compId = username.substring(0, Math.min(username.length(), ChallengeResponseEncoder.usernameLength()));
        if (!fields.getValue(FIX44Tags.MsgType).contentEquals(FIX44MsgTypes.Logon)) {
            throw new ProtocolException("the first message must be a Logon");
        }
        Account account = server.getDirectory()
                .authenticate(username, fields.getValue(FIX44Tags.Password).toString());
        Headers.checkHeader(fields, username, server.getLoop().getClock());
        Logon logon = Logon.parse(fields);
        ActiveSession session = server.openSession(account, this);
        SessionProtocol existing = session.getProtocol();
        if (existing != null && !existing.tryCloseForNewLogon()) {
            throw new ProtocolException("the session is logged on through another connection");
        }
        if (!logon.resetsSeqNum() && logon.msgSeqNum() < session.getNextInboundSeqNum()) {
            throw Headers.createSeqNumException(logon.msgSeqNum(), session.getNextInboundSeqNum());
        }
        logonTimer.cancel();
        protocol = new SessionProtocol(server, session, transport);
        protocol.onLogon(logon);
    }
}
