package com.wakefield.wex.checker.digest;

import com.wakefield.wex.checker.digest.FeedObservations.BookGroup;
import com.wakefield.wex.checker.digest.FeedObservations.CatchUp;
import com.wakefield.wex.checker.digest.FeedObservations.CurrentPeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The {@link FeedObservations} of one history and symbol, packed: a large run has billions of books. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record FeedDigest(long symbol, byte[] packedObservations) {
    public static FeedDigest pack(long symbol, FeedObservations observations) {
        NumberPacker packer =
                new NumberPacker().addNumber(observations.bookGroups().size());
        for (BookGroup group : observations.bookGroups()) {
            packer.addNumber(group.depth()).addSequences(group.sequences()).addNumber(group.digestSum());
        }
        packer.addNumber(observations.catchUps().size());
        for (CatchUp catchUp : observations.catchUps()) {
            packer.addNumber(catchUp.subscriber()).addNumber(catchUp.symbolSequence());
            packer.addNumber(catchUp.startNs()).addNumber(catchUp.limitNs());
            packer.addNumber(catchUp.endNs()).addNumber(catchUp.nextSequence());
        }
        packer.addNumber(observations.currentPeriods().size());
        for (CurrentPeriod period : observations.currentPeriods()) {
            packer.addNumber(period.subscriber()).addNumber(period.symbolSequence());
            packer.addNumber(period.startNs()).addNumber(period.endNs());
        }
        return new FeedDigest(symbol, packer.compress());
    }

    public FeedObservations unpackObservations() {
        NumberUnpacker input = new NumberUnpacker(packedObservations);
        return new FeedObservations(
                readList(input, () -> new BookGroup(input.readInt(), input.readSequences(), input.readLong())),
                readList(
                        input,
                        () -> new CatchUp(
                                input.readInt(),
                                input.readLong(),
                                input.readLong(),
                                input.readLong(),
                                input.readLong(),
                                input.readLong())),
                readList(
                        input,
                        () -> new CurrentPeriod(
                                input.readInt(), input.readLong(), input.readLong(), input.readLong())));
    }

    private static <T> List<T> readList(NumberUnpacker input, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int count = input.readCount(); count > 0; count--) {
            elements.add(elementReader.get());
        }
        return elements;
    }
}
