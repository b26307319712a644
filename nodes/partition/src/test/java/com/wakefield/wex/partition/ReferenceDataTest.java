package com.wakefield.wex.partition;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.transport.Credentials;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceDataTest {
    private static final int TRADING_DAY = 20270108;
    private static final int PRICE = 10_0000;

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void shouldCountADelistedSymbolAgainstTheLimit(int freeCount, boolean isApplicable) {
        int bookCount = MAX_SYMBOLS_PER_PARTITION - freeCount;
        List<Listing> listings = IntStream.rangeClosed(1, bookCount)
                .mapToObj(index -> new Listing("S" + index, PRICE, 1, 0))
                .toList();
        ClusterConfig config = new ClusterConfig(
                TRADING_DAY,
                ClusterSettings.DEFAULTS,
                NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of()), List.of("host"), 1_000),
                listings,
                List.of(),
                "secret");
        List<SymbolStatus> books = IntStream.range(0, bookCount)
                .mapToObj(index -> new SymbolStatus(
                        Symbols.encode("S" + index),
                        MarketStatus.CLOSED,
                        false,
                        HaltReason.NONE,
                        index == 0,
                        0,
                        0,
                        PRICE,
                        PRICE,
                        PRICE,
                        0,
                        0,
                        false,
                        false))
                .toList();
        PartitionStatus status = new PartitionStatus(
                TRADING_DAY,
                0,
                0,
                MarketStatus.CLOSED,
                0,
                0,
                false,
                false,
                false,
                List.of(),
                List.of(),
                books,
                List.of());

        assertThat(ReferenceData.extract(config, 0).listDifferences(status))
                .extracting(difference -> difference.isApplicable(MarketStatus.CLOSED))
                .containsExactly(isApplicable);
    }

    @Test
    void shouldReloadUnchangedAccountsWithoutFillingTheYoungGeneration(@TempDir Path directory) {
        Path file = directory.resolve(CredentialsFile.NAME);
        CredentialsFile.write(
                file,
                IntStream.rangeClosed(1, 60_000)
                        .mapToObj(session -> new Account(
                                session, "m" + session, AccessProtocol.NATIVE, new Credentials("u" + session, "p")))
                        .toList());
        CredentialsFile.read(file);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        CredentialsFile.read(file);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .as("the bytes that a reload allocates")
                .isLessThan(16 << 20);
    }

    @Test
    @ExpectedFailure(bug = 848, message = "the heap bytes of the sessions")
    void shouldKeepTheSessionsOfTheMostAccountsOutOfTheHeap() {
        List<DirectBuffer> inputs = IntStream.rangeClosed(1, 60_000)
                .mapToObj(session -> ControlInputs.encodeSessionRules(
                        session, MemberRules.createDefault("m").toSessionRules(session)))
                .toList();
        List<LogRecord> entries = IntStream.range(0, 200)
                .mapToObj(index -> TestEntries.createEntry(inputs.subList(300 * index, 300 * (index + 1))))
                .toList();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (MatchingEngine engine = MatchingEngine.createWithoutReports()) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();

            entries.forEach(entry -> engine.onEntry(entry, (timestampNs, frame) -> {}));

            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                    .as("the heap bytes of the sessions")
                    .isLessThan(16 << 20);
        }
    }
}
