package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.control.SessionRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeSet;
import org.agrona.collections.LongHashSet;

/** Halts, collars, the kill switch, the sessions' rules and recovery notices, and the applied commands. */
final class RestrictionsSection implements SnapshotSection {
    private final MarketState state;

    RestrictionsSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        output.writeBoolean(state.isMarketClosed);
        output.writeBoolean(state.isMarketHalted);
        writeIds(output, state.blockedMemberIds);
        writeIds(output, state.commandIds);
        for (OrderBook book : state.books) {
            output.writeBoolean(book.isHalted);
            output.writeShort(book.collarBasisPoints);
        }
        for (Session session : state.getSessions()) {
            output.writeInt(session.gracePeriodMs);
            writeNotices(output, session);
            SessionRules rules = session.rules;
            output.writeBoolean(rules != null);
            if (rules != null) {
                output.writeLong(rules.memberId());
                output.writeInt(rules.maxOrderQuantity());
                output.writeLong(rules.maxOrderNotional());
                output.writeByte(rules.selfTradePrevention().value());
            }
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        state.isMarketClosed = input.readBoolean();
        state.isMarketHalted = input.readBoolean();
        readIds(input, state.blockedMemberIds);
        readIds(input, state.commandIds);
        for (OrderBook book : state.books) {
            book.isHalted = input.readBoolean();
            book.collarBasisPoints = input.readUnsignedShort();
            state.updateRestrictions(book);
        }
        for (Session session : state.getSessions()) {
            state.setGracePeriodMs(session, input.readInt());
            readNotices(input, session);
            if (input.readBoolean()) {
                session.rules = new SessionRules(
                        input.readLong(), input.readInt(), input.readLong(), SelfTradePrevention.get(input.readByte()));
            }
            state.updateRestrictions(session);
        }
    }

    private static void writeNotices(DataOutput output, Session session) throws IOException {
        output.writeShort(session.survivingSequencesByNotice.size());
        for (Map.Entry<Long, Long> notice : session.survivingSequencesByNotice.entrySet()) {
            output.writeLong(notice.getKey());
            output.writeLong(notice.getValue());
        }
    }

    private static void readNotices(DataInput input, Session session) throws IOException {
        for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
            session.survivingSequencesByNotice.put(input.readLong(), input.readLong());
        }
    }

    private static void writeIds(DataOutput output, LongHashSet ids) throws IOException {
        output.writeInt(ids.size());
        for (long id : new TreeSet<>(ids)) {
            output.writeLong(id);
        }
    }

    private static void readIds(DataInput input, LongHashSet ids) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            ids.add(input.readLong());
        }
    }
}
