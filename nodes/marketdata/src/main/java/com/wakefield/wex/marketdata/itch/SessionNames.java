package com.wakefield.wex.marketdata.itch;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.HistoryInputDecoder;
import com.wakefield.wex.protocol.history.History;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Names a day's SoupBinTCP session after the journal's newest history, since two histories can have different messages
 * at one sequence number. The name of an earlier history stays valid for the messages that are known to be common.
 */
final class SessionNames {
    private static final String RECOVERY_LETTERS = "PQRSTUVWXYZABCDEFGHIJKLMNO";
    private static final int ID_RADIX = 36;
    private static final int ID_DIGIT_COUNT = 6;

    /** By earlier name, the highest sequence number that a login may request. */
    private final Map<String, Long> resumeLimits = new TreeMap<>();

    private long historyId = History.NO_ID;
    private long historyStartPosition;
    private long historyEpoch;
    private long nextSequence = 1;

    /** The end of the last journal entry that had a message. */
    private long lastMessagePosition;

    static SessionNames read(DataInput input) throws IOException {
        SessionNames names = new SessionNames();
        names.historyId = input.readLong();
        names.historyStartPosition = input.readLong();
        names.historyEpoch = input.readLong();
        names.nextSequence = input.readLong();
        names.lastMessagePosition = input.readLong();
        names.resumeLimits.putAll(readResumeLimits(input));
        return names;
    }

    void write(DataOutput output) throws IOException {
        output.writeLong(historyId);
        output.writeLong(historyStartPosition);
        output.writeLong(historyEpoch);
        output.writeLong(nextSequence);
        output.writeLong(lastMessagePosition);
        writeResumeLimits(output, resumeLimits);
    }

    SessionNames createCopy() {
        SessionNames copy = new SessionNames();
        copy.resumeLimits.putAll(resumeLimits);
        copy.historyId = historyId;
        copy.historyStartPosition = historyStartPosition;
        copy.historyEpoch = historyEpoch;
        copy.nextSequence = nextSequence;
        copy.lastMessagePosition = lastMessagePosition;
        return copy;
    }

    /**
     * Returns whether {@code name}, of orders or of trades, has the date of {@code format} in either form of a name.
     */
    static boolean hasDate(String name, ItchBlocks format) {
        return hasDate(name, format.day().tradingDay(), format.partition());
    }

    /** Returns whether {@code name} has a date after {@code start} and before {@code end}. */
    static boolean hasDateBetween(String name, LocalDate start, LocalDate end, int partition) {
        return Stream.iterate(start.plusDays(1), date -> date.isBefore(end), date -> date.plusDays(1))
                .anyMatch(date -> hasDate(name, Integer.parseInt(date.format(BASIC_ISO_DATE)), partition));
    }

    private static boolean hasDate(String name, int tradingDay, int partition) {
        String date = formatDate(tradingDay);
        boolean hasYear = name.matches(String.format(Locale.ROOT, ".\\d{5}[A-Z]%03d", partition));
        String prefix = hasYear ? date : date.substring(2);
        int offset = name.startsWith(TradeChannel.NAME_PREFIX) ? TradeChannel.NAME_PREFIX.length() : 0;
        return name.startsWith(prefix.substring(offset), offset);
    }

    /**
     * Returns the current name. {@code recoveryNumber} includes the day's first. A date's first history has a name that
     * readers can compute, and so has a journal of a release without histories.
     */
    String formatName(ItchBlocks format, int recoveryNumber) {
        String date = formatDate(format.day().tradingDay());
        if (historyId == History.NO_ID || (historyStartPosition == 0 && recoveryNumber == 0)) {
            char letter = RECOVERY_LETTERS.charAt(recoveryNumber % RECOVERY_LETTERS.length());
            return String.format(Locale.ROOT, "%s%c%03d", date, letter, format.partition());
        }
        // An ID is at least History.MIN_ID, which has seven digits.
        String digits = Long.toString(historyId, ID_RADIX).toUpperCase(Locale.ROOT);
        return date.substring(2) + digits.substring(digits.length() - ID_DIGIT_COUNT);
    }

    /** Returns the highest sequence number that a login may request, by earlier name. */
    Map<String, Long> copyResumeLimits() {
        return new TreeMap<>(resumeLimits);
    }

    static Map<String, Long> readResumeLimits(DataInput input) throws IOException {
        Map<String, Long> limits = new TreeMap<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            limits.put(input.readUTF(), input.readLong());
        }
        return limits;
    }

    static void writeResumeLimits(DataOutput output, Map<String, Long> limits) throws IOException {
        output.writeInt(limits.size());
        for (Map.Entry<String, Long> limit : limits.entrySet()) {
            output.writeUTF(limit.getKey());
            output.writeLong(limit.getValue());
        }
    }

    /** Returns whether a reader of the earlier session {@code name} has only messages that this session has too. */
    boolean canResume(String name, long requestedSequence) {
        return requestedSequence <= resumeLimits.getOrDefault(name, -1L);
    }

    /**
     * Call this before {@code entry} is applied, whose first message would get {@code firstSequence}. Returns whether
     * it starts a history.
     */
    boolean onEntry(LogRecord entry, long firstSequence, ItchBlocks format, int recoveryNumber) {
        if (firstSequence != nextSequence) {
            nextSequence = firstSequence;
            lastMessagePosition = entry.getPosition();
        }
        HistoryInputDecoder input = History.findInput(entry).orElse(null);
        if (input == null) {
            return false;
        }
        // A restored journal can end with unsaved entries that a failover had replaced, or with an operator's fork.
        if (entry.getPosition() > 0
                && lastMessagePosition <= input.savedPosition()
                && Recoveries.getRecoveryNumber(entry.getEpoch()) == Recoveries.getRecoveryNumber(historyEpoch)) {
            resumeLimits.put(formatName(format, recoveryNumber), nextSequence);
        }
        historyId = input.historyId();
        historyStartPosition = entry.getPosition();
        historyEpoch = entry.getEpoch();
        return true;
    }

    private static String formatDate(int tradingDay) {
        return String.format(Locale.ROOT, "%06d", tradingDay % 1_000_000);
    }
}
