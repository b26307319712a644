package com.wakefield.wex.protocol.history;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.HistoryInputDecoder;
import com.wakefield.wex.protocol.codec.HistoryInputEncoder;
import java.util.HexFormat;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * The part of a journal from one cold election to the next. Only such an election can resume a set without saved
 * entries, so two copies of a journal can diverge only where one of them starts a history.
 *
 * @param id random, and at least {@link #MIN_ID}
 * @param epoch of its first entry
 */
public record History(long id, long epoch, long startPosition) {
    /** The ID of the entries that a release without histories has written. */
    public static final long NO_ID = 0;

    /** Earlier releases stored a 32-bit checksum where files now have an ID. */
    public static final long MIN_ID = 1L << Integer.SIZE;

    /** Returns the history that {@code entry} starts. */
    public static Optional<History> find(LogRecord entry) {
        return findInput(entry).map(input -> new History(input.historyId(), entry.getEpoch(), entry.getPosition()));
    }

    /** Returns the input of {@code entry}, if that starts a history. */
    public static Optional<HistoryInputDecoder> findInput(LogRecord entry) {
        if (entry.getPayloadLength() != Frame.HEADER_LENGTH + HistoryInputDecoder.BLOCK_LENGTH) {
            return Optional.empty();
        }
        Frame input = new Frame().wrap(entry.getBuffer(), entry.getPayloadOffset());
        return input.getType() == HistoryInputDecoder.TEMPLATE_ID
                ? Optional.of(input.decode(new HistoryInputDecoder()))
                : Optional.empty();
    }

    public static DirectBuffer encodeInput(long id, long savedPosition) {
        HistoryInputEncoder encoder = new HistoryInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder);
        encoder.historyId(id).savedPosition(savedPosition);
        return frame;
    }

    public static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }
}
