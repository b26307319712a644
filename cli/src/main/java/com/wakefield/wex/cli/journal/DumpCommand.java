package com.wakefield.wex.cli.journal;

import com.wakefield.wex.cli.output.BufferedOutput;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex journal dump}. */
@Command(
        name = "dump",
        description =
                "Prints one replica's journal, one input per line, after its entry's position, epoch and UTC time.")
final class DumpCommand implements Runnable {

    private final Frame input = new Frame();

    @Spec
    private CommandSpec spec;

    @Mixin
    private ReplicaSelection selection;

    @Option(names = "--from", paramLabel = "POSITION", description = "Skip the entries that start before POSITION.")
    private long startPosition;

    @Option(names = "--to", paramLabel = "POSITION", description = "Skip the entries that start at or after POSITION.")
    private long limitPosition = Long.MAX_VALUE;

    @Option(names = "--session", paramLabel = "N", description = "Only the logins and orders of this session.")
    private @Nullable Integer session;

    @Option(
            names = "--symbol",
            paramLabel = "SYMBOL",
            description = "Only this symbol's listing and orders, and mass cancels of all symbols.")
    private @Nullable String symbol;

    @Override
    public void run() {
        if (startPosition < 0 || limitPosition < startPosition) {
            throw new IllegalArgumentException(
                    "--from " + startPosition + " must be between 0 and --to " + limitPosition);
        }
        List<Disk> disks = selection.openDisks();
        if (disks.size() > 1) {
            throw new IllegalArgumentException(
                    "dump reads one replica; select one of " + disks + " by DATA_DIR or --name");
        }
        InputFormatter formatter = new InputFormatter(session, symbol == null ? Symbols.ALL : Symbols.encode(symbol));
        BufferedOutput output = new BufferedOutput(spec.commandLine().getOut());
        LogVerifier.Result result = LogVerifier.verifyJournal(
                disks.get(0),
                LogSizes.DEFAULTS,
                SnapshotStore.readEpochs(disks.get(0)),
                limitPosition,
                entry -> printEntry(entry, formatter, output));
        output.flush();
        if (result.isDamaged()) {
            throw new IllegalStateException("the journal in " + disks.get(0) + " is " + result);
        }
    }

    private void printEntry(LogRecord entry, InputFormatter formatter, BufferedOutput output) {
        if (entry.getPosition() < startPosition) {
            return;
        }
        String prefix = "position=" + entry.getPosition() + " epoch=" + entry.getEpoch() + " time="
                + Timestamps.format(entry.getTimestampNs()) + " ";
        Consumer<String> printer = text -> {
            output.getBuilder().append(prefix).append(text);
            output.endLine();
        };
        if (entry.getPayloadLength() == 0 && session == null && symbol == null) {
            printer.accept("empty");
        }
        entry.forEachInput(
                input, (timestampNs, frame) -> formatter.formatInput(frame).ifPresent(printer));
    }
}
