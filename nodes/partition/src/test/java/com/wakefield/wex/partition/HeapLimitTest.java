package com.wakefield.wex.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.BitUtil;
import org.junit.jupiter.api.Test;

class HeapLimitTest {
    /** The live state, the one that takes a snapshot, and one that is loaded from a peer. */
    private static final int STATE_COUNT = 3;

    private static final long RESERVE_BYTES = 512 << 20;

    @Test
    void shouldLetAReplicaHoldTheLargestOpenBlockOfEverySession() throws IOException {
        Matcher heapOption = Pattern.compile("replica\\).* -Xmx(\\d+)g")
                .matcher(Files.readString(Path.of("../../cli/src/main/dist/bin/wex")));
        long stateBytes =
                (long) MarketRules.MAX_SESSION * BitUtil.findNextPositivePowerOfTwo(OpenBlocks.MAX_USED_LENGTH);

        assertThat(heapOption.find()).isTrue();
        assertThat(Long.parseLong(heapOption.group(1)) << 30).isGreaterThan(STATE_COUNT * stateBytes + RESERVE_BYTES);
    }
}
