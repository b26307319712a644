package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.SoupReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The journals are the matcher's fixtures of the releases. The expected values come from commits d91f78b, fbfc45e and
 * d7052dd.
 */
class ItchCompatibilityTest {
    @ParameterizedTest
    @CsvSource({"1,4609,169912233", "2,5235,3096151014", "3,6479,1306498260"})
    void shouldSendTheReleasedBytesForAReleasedJournal(int version, int expectedCount, long expectedCrc)
            throws IOException {
        Path path = Path.of("../../libraries/matching/src/test/resources/rules-" + version, "inputs.gz");
        try (InputStream inputs = new GZIPInputStream(Files.newInputStream(path));
                SimulatedFeed feed =
                        new SimulatedFeed(1, new MockPartition(new UnsafeBuffer(inputs.readAllBytes()), version), 1)) {
            SoupReader reader = SoupReader.logIn(feed, "publisher-0-0", Service.ITCH, 1);
            feed.runFor(1_000);

            CRC32 crc = new CRC32();
            reader.getMessages().forEach(message -> crc.update(message.getBytes(ISO_8859_1)));
            assertThat(List.of(reader.getMessages().size(), crc.getValue()))
                    .isEqualTo(List.of(expectedCount, expectedCrc));
        }
    }
}
