package com.wakefield.wex.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Journal entries for a {@link PartitionState} without a replica. */
public final class TestEntries {
    public static final long SYMBOL = Symbols.encode("ACME");

    private TestEntries() {}

    /** Starts the day, lists {@link #SYMBOL}, and logs in the sessions from 1. */
    public static LogRecord createFirstEntry(int sessionCount) {
        StartDayInputEncoder startDay = new StartDayInputEncoder();
        List<DirectBuffer> inputs = new ArrayList<>(List.of(Frame.allocate(startDay)));
        startDay.tradingDay(2027_01_08)
                .maxOpenOrdersPerSession(Integer.MAX_VALUE)
                .rulesVersion(MarketRules.VERSION);
        for (int session = 1; session <= sessionCount; session++) {
            LoginInputEncoder login = new LoginInputEncoder();
            inputs.add(ControlInputs.encodeSessionRules(session, SessionRules.createUnlimited(session)));
            inputs.add(Frame.allocate(login));
            login.session(session).loginNumber(1);
        }
        inputs.add(ControlInputs.encodeSymbolRules(SYMBOL, Prices.UNITS_PER_DOLLAR, 0));
        return createEntry(inputs);
    }

    public static LogRecord createEntry(List<DirectBuffer> inputs) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        int length = LogRecord.HEADER_LENGTH;
        for (DirectBuffer input : inputs) {
            buffer.putBytes(length, input, 0, input.capacity());
            length += input.capacity();
        }
        buffer.putInt(LogRecord.LENGTH_OFFSET, length, LITTLE_ENDIAN);
        buffer.putByte(LogRecord.VERSION_OFFSET, (byte) ProtocolVersion.CURRENT);
        return new LogRecord().wrap(buffer, 0);
    }
}
