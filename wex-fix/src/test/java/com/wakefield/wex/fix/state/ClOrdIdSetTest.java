package com.wakefield.wex.fix.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntFunction;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClOrdIdSetTest {
    private static final int ID_COUNT = Integer.getInteger("wex.fix.clOrdIdCount", 200_000);

    private final Arena arena = new Arena();
    private final Arena restoredArena = new Arena();
    private final ClOrdIdSet set = new ClOrdIdSet(arena, 1);

    @AfterEach
    void closeArenas() {
        arena.close();
        restoredArena.close();
    }

    @Test
    void shouldStoreIdsThatEndWithACounterInUnderTwoBytesEach() throws IOException {
        verifyIds(index -> "desk-" + index % 3 + "/" + index / 3);

        assertThat(arena.getUsedBytes()).isLessThan(2L * ID_COUNT);
    }

    @Test
    void shouldStoreRandomIdsInUnderTwentyBytesEach() throws IOException {
        verifyIds(index -> new UUID(LongTable.mixBits(index), LongTable.mixBits(~index)).toString());

        assertThat(arena.getUsedBytes()).isLessThan(20L * ID_COUNT);
    }

    private void verifyIds(IntFunction<String> idsByIndex) throws IOException {
        for (int index = 0; index < ID_COUNT; index++) {
            long fingerprint = computeFingerprint(idsByIndex.apply(index));
            assertThat(set.contains(fingerprint)).isFalse();
            set.add(fingerprint);
        }
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        arena.writeTo(new DataOutputStream(snapshot));
        set.writeTo(new DataOutputStream(snapshot));
        DataInput input = new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray()));
        ClOrdIdSet restored = new ClOrdIdSet(restoredArena, 1);
        restoredArena.readFrom(input);
        restored.readFrom(input);

        for (int index = 0; index < ID_COUNT + 1_000; index++) {
            assertThat(restored.contains(computeFingerprint(idsByIndex.apply(index))))
                    .isEqualTo(index < ID_COUNT);
        }
    }

    private static long computeFingerprint(String clOrdId) {
        return ClOrdIdSet.computeFingerprint(
                new UnsafeBuffer(Arrays.copyOf(clOrdId.getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength())), 0);
    }
}
