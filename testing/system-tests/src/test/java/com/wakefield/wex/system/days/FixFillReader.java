package com.wakefield.wex.system.days;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXVersion;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import quickfix.field.EncryptMethod;
import quickfix.field.ExecType;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.TestReqID;

/** A FIX session that reads only when told to. It has no heartbeats, so the exchange keeps it connected meanwhile. */
final class FixFillReader implements AutoCloseable {
    private final FIXConnection connection;
    private int fillCount;

    FixFillReader(Credentials credentials, Endpoint endpoint) throws IOException {
        FIXConfig config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setSenderCompID(credentials.username())
                .setTargetCompID("WEX")
                .build();
        connection = new FIXConnection(
                SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port())),
                config,
                this::onMessage,
                System.currentTimeMillis());
        FIXMessage logon = createMessage(MsgType.LOGON);
        logon.addField(EncryptMethod.FIELD).setInt(0);
        logon.addField(HeartBtInt.FIELD).setInt(0);
        logon.addField(Password.FIELD).setString(credentials.password());
        connection.send(logon);
        WexProcess.waitUntil("the Logon", () -> connection.receive() != 0);
    }

    int countFillsUntilClosed() throws IOException {
        int length;
        do {
            length = connection.receive();
        } while (length >= 0);
        return fillCount;
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private void onMessage(FIXMessage message) throws IOException {
        if (message.getMsgType().contentEquals(MsgType.TEST_REQUEST)) {
            FIXMessage heartbeat = createMessage(MsgType.HEARTBEAT);
            heartbeat.addField(TestReqID.FIELD).setString(message.valueOf(TestReqID.FIELD));
            connection.send(heartbeat);
        } else if (String.valueOf(message.valueOf(ExecType.FIELD)).equals("F")) {
            fillCount++;
        }
    }

    private FIXMessage createMessage(String msgType) {
        FIXMessage message = connection.create();
        connection.setCurrentTimeMillis(System.currentTimeMillis());
        connection.prepare(message, msgType);
        return message;
    }
}
