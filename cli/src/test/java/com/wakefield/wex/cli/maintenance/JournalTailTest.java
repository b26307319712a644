package com.wakefield.wex.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalTailTest {
    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void shouldNotAskAboutATailThatHasOnlyAPrimarysOwnOpen(
            boolean isOpen, boolean expectsInputs, @TempDir Path directory) throws IOException {
        DirectBuffer input = ControlInputs.encodeMarketHours(isOpen);
        RecordBuffer journal = new RecordBuffer(LogRecord.MAX_LENGTH);
        journal.getBuffer().putBytes(LogRecord.HEADER_LENGTH, input, 0, input.capacity());
        int endPosition = journal.seal(0, ProtocolVersion.CURRENT, input.capacity(), 0, 1, 1, 0)
                .getLength();
        Files.write(
                directory.resolve("journal-0000000000000000.log"),
                Arrays.copyOf(journal.getBuffer().byteArray(), endPosition));

        assertThat(JournalTail.read(new FileSystemDisk(directory), 0, endPosition)
                        .hasInputs())
                .isEqualTo(expectsInputs);
    }
}
