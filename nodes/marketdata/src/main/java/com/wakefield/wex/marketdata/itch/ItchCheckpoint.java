package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.protocol.control.UtcOffsets;
import com.wakefield.wex.transport.disk.Disk;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The state of an {@link ItchFeed} between two journal entries, from which a restarted publisher can continue. */
public final class ItchCheckpoint {
    public static final ItchCheckpoint START = new ItchCheckpoint(
            ItchLog.Position.START,
            ItchLog.Position.START,
            DayState.START,
            "",
            "",
            new Announcements(),
            new SessionNames());

    private static final int MAX_UTF_LENGTH = 65_535;

    /** Ends a string that the next one continues. It is neither a trading state nor a round lot. */
    private static final String CONTINUATION = "+";

    private final ItchLog.Position position;
    private final ItchLog.Position tradesPosition;
    private final DayState dayState;
    private final String tradingStates;
    private final String roundLots;
    private final Announcements announcements;
    private final SessionNames sessionNames;

    ItchCheckpoint(
            ItchLog.Position position,
            ItchLog.Position tradesPosition,
            DayState dayState,
            String tradingStates,
            String roundLots,
            Announcements announcements,
            SessionNames sessionNames) {
        this.sessionNames = sessionNames.createCopy();
        this.position = position;
        this.tradesPosition = tradesPosition;
        this.dayState = dayState;
        this.tradingStates = tradingStates;
        this.roundLots = roundLots;
        this.announcements = announcements.createCopy();
    }

    public static ItchCheckpoint read(DataInput input) throws IOException {
        ItchLog.Position position = ItchLog.Position.read(input);
        ItchLog.Position tradesPosition = ItchLog.Position.read(input);
        DayState dayState = new DayState(
                DayState.Phase.valueOf(input.readUTF()),
                input.readByte(),
                new UtcOffsets(input.readInt(), input.readLong(), input.readInt()));
        return new ItchCheckpoint(
                position,
                tradesPosition,
                dayState,
                readSymbolCodes(input),
                dayState.hasRoundLots() ? readSymbolCodes(input) : "",
                dayState.hasAnnouncements() ? Announcements.read(input) : new Announcements(),
                SessionNames.read(input));
    }

    public void write(DataOutput output) throws IOException {
        position.write(output);
        tradesPosition.write(output);
        output.writeUTF(dayState.phase().name());
        output.writeByte(dayState.version());
        output.writeInt(dayState.utcOffsets().offsetSeconds());
        output.writeLong(dayState.utcOffsets().transitionNs());
        output.writeInt(dayState.utcOffsets().nextOffsetSeconds());
        writeSymbolCodes(output, tradingStates);
        if (dayState.hasRoundLots()) {
            writeSymbolCodes(output, roundLots);
        }
        if (dayState.hasAnnouncements()) {
            announcements.write(output);
        }
        sessionNames.write(output);
    }

    /** Throws an UncheckedIOException unless the log on {@code disk} is of that day and partition, and reaches here. */
    public void requireLog(Disk disk, ClusterDay day, int partition) {
        ItchLog.requirePosition(disk, ItchFile.Names.ORDERS, new ItchBlocks(day, partition), position);
        ItchLog.requirePosition(disk, ItchFile.Names.TRADES, new ItchBlocks(day, partition), tradesPosition);
    }

    ItchLog.Position getPosition() {
        return position;
    }

    ItchLog.Position getTradesPosition() {
        return tradesPosition;
    }

    DayState getDayState() {
        return dayState;
    }

    SessionNames copySessionNames() {
        return sessionNames.createCopy();
    }

    Announcements copyAnnouncements() {
        return announcements.createCopy();
    }

    String getRoundLots() {
        return roundLots;
    }

    String getTradingStates() {
        return tradingStates;
    }

    /** {@code codes} has one ASCII character for each symbol. */
    private static void writeSymbolCodes(DataOutput output, String codes) throws IOException {
        int start = 0;
        for (; codes.length() - start > MAX_UTF_LENGTH; start += MAX_UTF_LENGTH - 1) {
            output.writeUTF(codes.substring(start, start + MAX_UTF_LENGTH - 1) + CONTINUATION);
        }
        output.writeUTF(codes.substring(start));
    }

    private static String readSymbolCodes(DataInput input) throws IOException {
        String codes = input.readUTF();
        return codes.endsWith(CONTINUATION) ? codes.substring(0, codes.length() - 1) + readSymbolCodes(input) : codes;
    }
}
