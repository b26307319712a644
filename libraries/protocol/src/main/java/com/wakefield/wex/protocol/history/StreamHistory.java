package com.wakefield.wex.protocol.history;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * Which history and epoch wrote which reports of one stream. One epoch of one history has one primary, so two copies of
 * a stream that share a segment are equal up to where the first of them leaves it.
 *
 * @param segments oldest first: one for each history of the partition, and one for each further epoch with reports
 */
public record StreamHistory(List<Segment> segments) {
    /** That of a position which is only a number. */
    public static final StreamHistory UNKNOWN = new StreamHistory(List.of());

    /** Every stream starts so. The segment has no reports. */
    public static final StreamHistory START = new StreamHistory(List.of(new Segment(History.NO_ID, 0, 0)));

    /** The start of a stream whose journal has entries of a release without histories, and so of their reports. */
    public static final StreamHistory UPGRADED_START = START.add(new Segment(History.NO_ID, 1, 0));

    /** A member holds only the newest. After a fork before all of those, it gets the whole stream again. */
    public static final int MAX_ENCODED_COUNT = 64;

    private static final int SEGMENT_LENGTH = 3 * Long.BYTES;

    /** {@code previousSequence} is the stream's last report before the segment. */
    public record Segment(long historyId, long epoch, long previousSequence) {}

    public StreamHistory {
        segments = List.copyOf(segments);
    }

    public static StreamHistory decodePayload(Frame frame, MessageDecoderFlyweight decoder) {
        byte[] bytes = new byte[frame.getPayloadLength(decoder)];
        if (!isValidLength(bytes.length)) {
            throw new ProtocolException(describeInvalidLength(bytes.length));
        }
        frame.getBuffer().getBytes(frame.getPayloadOffset(decoder), bytes);
        return decode(bytes);
    }

    /** Reverses {@link #formatText}, or throws an IllegalArgumentException. */
    public static StreamHistory parseText(String text) {
        byte[] bytes = HexFormat.of().parseHex(text);
        if (!isValidLength(bytes.length)) {
            throw new IllegalArgumentException(describeInvalidLength(bytes.length));
        }
        return decode(bytes);
    }

    public String formatText() {
        return HexFormat.of().formatHex(encode());
    }

    public byte[] encode() {
        List<Segment> newest = segments.subList(Math.max(0, segments.size() - MAX_ENCODED_COUNT), segments.size());
        ByteBuffer bytes = ByteBuffer.allocate(newest.size() * SEGMENT_LENGTH).order(LITTLE_ENDIAN);
        for (Segment segment : newest) {
            bytes.putLong(segment.historyId()).putLong(segment.epoch()).putLong(segment.previousSequence());
        }
        return bytes.array();
    }

    public StreamHistory add(Segment next) {
        List<Segment> extended = new ArrayList<>(segments);
        extended.add(next);
        return new StreamHistory(extended);
    }

    public int size() {
        return segments.size();
    }

    public Segment getLast() {
        return segments.get(segments.size() - 1);
    }

    /** Returns whether a cold election precedes the segment at {@code index}, which is not the first. */
    public boolean startsHistory(int index) {
        return segments.get(index).historyId() != segments.get(index - 1).historyId();
    }

    /** Like {@link #startsHistory}, for an operator's recovery. The next report is then its notice. */
    public boolean startsRecovery(int index) {
        return Recoveries.getRecoveryNumber(segments.get(index).epoch())
                > Recoveries.getRecoveryNumber(segments.get(index - 1).epoch());
    }

    /** Returns the segments that start a history, apart from the day's first and those of an operator's recovery. */
    public List<Segment> listRestarts() {
        return IntStream.range(1, size())
                .filter(index -> startsHistory(index) && !startsRecovery(index))
                .filter(index -> !segments.get(index - 1).equals(START.getLast()))
                .mapToObj(segments::get)
                .toList();
    }

    /** Returns the history that an entry of {@code epoch} belongs to, or {@link History#NO_ID}. */
    public long getHistoryIdAt(long epoch) {
        return segments.stream()
                .filter(segment -> segment.epoch() <= epoch)
                .map(Segment::historyId)
                .reduce(History.NO_ID, (earlier, later) -> later);
    }

    /** Returns whether a history has started after {@code epoch}. */
    public boolean hasHistoryAfter(long epoch) {
        return IntStream.range(1, size())
                .anyMatch(index -> startsHistory(index) && segments.get(index).epoch() > epoch);
    }

    private static boolean isValidLength(int length) {
        return length % SEGMENT_LENGTH == 0 && length <= MAX_ENCODED_COUNT * SEGMENT_LENGTH;
    }

    private static String describeInvalidLength(int length) {
        return "a stream history has " + length + " bytes, expected up to " + MAX_ENCODED_COUNT + " segments of "
                + SEGMENT_LENGTH;
    }

    private static StreamHistory decode(byte[] encoded) {
        ByteBuffer bytes = ByteBuffer.wrap(encoded).order(LITTLE_ENDIAN);
        return new StreamHistory(Stream.generate(() -> new Segment(bytes.getLong(), bytes.getLong(), bytes.getLong()))
                .limit(encoded.length / SEGMENT_LENGTH)
                .toList());
    }
}
