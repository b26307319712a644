package com.wakefield.wex.simulator.cluster;

import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.replication.segment.LogSizes;
import java.util.List;
import java.util.random.RandomGenerator;

/** The topology and settings of one simulated cluster. */
public record RunParameters(
        NodeCounts nodeCounts,
        ClusterSettings settings,
        LogSizes logSizes,
        int symbolCount,
        int sessionCount,
        int socketBufferBytes,
        List<MemberRules> members,
        boolean hasMatcherThreads) {
    public static final int MIN_CACHE_LENGTH = 64 * 1024;

    /** Draws sizes so small that a few thousand orders cause snapshots, rollovers and reads from disk. */
    public static RunParameters draw(RandomGenerator random) {
        int partitionCount = Choices.pick(random, List.of(1, 1, 1, 2, 2, 3));
        List<Integer> relaysPerTier =
                Choices.pick(random, List.of(List.of(), List.of(), List.of(1), List.of(2), List.of(2, 2)));
        int publisherCount = relaysPerTier.isEmpty() ? 0 : random.nextInt(1, 3);
        return new RunParameters(
                new NodeCounts(partitionCount, random.nextInt(1, 4), publisherCount, relaysPerTier),
                new ClusterSettings(
                        random.nextBoolean(),
                        Choices.pick(random, List.of(4_000, 16_000, 64_000, 1 << 30)),
                        Choices.pick(random, List.of(30, 1_000, 1_000)),
                        Choices.pick(random, List.of(100, 100_000, 100_000)),
                        Choices.pick(random, List.of(4, 100, 25_000, 25_000)),
                        0,
                        0,
                        false,
                        ClusterSettings.DEFAULTS.feedIntervalMs(),
                        ClusterSettings.DEFAULTS.timeZone(),
                        Choices.pick(random, List.of(0, 3, 25, 25)),
                        ClusterSettings.DEFAULTS.auctionCollarPercent(),
                        1,
                        2,
                        1,
                        1,
                        1,
                        false),
                new LogSizes(
                        Choices.pick(random, List.of(4096, 16_384, 65_536)),
                        MIN_CACHE_LENGTH,
                        Choices.pick(random, List.of(1, 2, 8)) * MIN_CACHE_LENGTH),
                partitionCount + random.nextInt(4),
                random.nextInt(2, 5),
                Choices.pick(random, List.of(2048, 16_384, 262_144)),
                List.of(drawMemberRules(random)),
                random.nextInt(3) == 0);
    }

    public RunParameters withSetting(String key, String value) {
        return new RunParameters(
                nodeCounts,
                SettingsTable.replaceValue(settings, key, value),
                logSizes,
                symbolCount,
                sessionCount,
                socketBufferBytes,
                members,
                hasMatcherThreads);
    }

    /** Draws the first member's rules, with grace periods that faults outlast. */
    private static MemberRules drawMemberRules(RandomGenerator random) {
        return new MemberRules(
                "member-1",
                Choices.pick(random, List.of(0, 1_000)),
                0,
                0,
                Choices.pick(random, List.of(SelfTradePrevention.NONE, SelfTradePrevention.CANCEL_OLDEST)),
                Choices.pick(random, List.of(0, 1, 200)));
    }
}
