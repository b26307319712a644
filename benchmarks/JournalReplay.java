import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import org.agrona.ExpandableDirectByteBuffer;

import com.wakefield.wex.replication.log.OutputEpochs;
/** Applies a journal of up to 2 GiB from memory on one thread, and prints each round's CPU time per order. */
public final class JournalReplay {
    private static final int ROUND_COUNT = 5;

    private final ExpandableDirectByteBuffer entries = new ExpandableDirectByteBuffer();
    private int length;
    private long orderCount;

    /** The argument is a replica's data directory. */
    public static void main(String[] arguments) {
        JournalReplay replay = new JournalReplay();
        replay.loadJournal(Path.of(arguments[0]));
        if (replay.orderCount == 0) {
            System.err.println(arguments[0] + " has no journal with orders");
            System.exit(1);
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            replay.measureRound();
        }
    }

    private void loadJournal(Path directory) {
        Frame frame = new Frame();
        try (JournalReader reader = new JournalReader(new FileSystemDisk(directory), LogSizes.DEFAULTS)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                entries.putBytes(length, entry.getBuffer(), entry.getOffset(), entry.getLength());
                length += entry.getLength();
                entry.forEachInput(
                        frame,
                        (timestampNs, input) -> orderCount += input.getType() == OrderInputDecoder.TEMPLATE_ID ? 1 : 0);
            }
        }
    }

    private void measureRound() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        OutputAppender.PositionCounter output = new OutputAppender.PositionCounter(0, OutputEpochs.INITIAL);
        LogRecord entry = new LogRecord();
        try (PartitionState state = new PartitionState(null)) {
            state.getEngine().reserveCapacity(ClusterSettings.DEFAULTS.reservedOrders());
            long startNs = threads.getCurrentThreadCpuTime();
            for (int offset = 0; offset < length; offset += entry.getLength()) {
                state.apply(entry.wrap(entries, offset), output);
            }
            System.out.printf(
                    "orders %d state_hash %016x output_bytes %d ns_per_order %d%n",
                    orderCount,
                    state.getStateHash(),
                    output.getPosition(),
                    (threads.getCurrentThreadCpuTime() - startNs) / orderCount);
        }
    }
}
