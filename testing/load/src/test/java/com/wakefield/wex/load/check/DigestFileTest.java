package com.wakefield.wex.load.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.JournalDigest;
import com.wakefield.wex.checker.digest.OrderTiming;
import com.wakefield.wex.checker.digest.OrderTiming.LateOrder;
import com.wakefield.wex.checker.digest.OrderTiming.OffsetSample;
import com.wakefield.wex.checker.digest.ReportId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestFileTest {
    @Test
    void shouldKeepLateOrdersAndTheEndsOfEpochs(@TempDir Path directory) throws IOException {
        OffsetSample sample = new OffsetSample(1, 2, 3, -4);
        OrderTiming timing =
                new OrderTiming(5, List.of(new LateOrder("request 6", 7, 8, 9, 12, 10, sample)), List.of(sample));
        Digest expected = new Digest(
                List.of(new HistoryDigest(
                        "history",
                        1,
                        2,
                        3,
                        4,
                        5,
                        6,
                        7,
                        timing,
                        List.of(new ReportId(1, 2, 3)),
                        List.of(),
                        List.of(),
                        List.of())),
                List.of(new JournalDigest(
                        "replica", 1, null, List.of(), List.of(11L), 13, List.of(), Map.of(), 0, List.of())));
        Path file = directory.resolve("digest");

        DigestFile.write(file, expected);

        assertThat(DigestFile.read(file)).isEqualTo(expected);
    }
}
