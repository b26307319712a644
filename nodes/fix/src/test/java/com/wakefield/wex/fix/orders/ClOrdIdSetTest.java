package com.wakefield.wex.fix.orders;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    void shouldStoreRandomIdsInUnderNinetyBytesEach() throws IOException {
        verifyIds(index -> new UUID(LongTable.mixBits(index), LongTable.mixBits(~index)).toString());

        assertThat(arena.getUsedBytes()).isLessThan(90L * ID_COUNT);
    }

    @Test
    void shouldDistinguishIdsWithTheSameHash() {
        long secondWord = 0x7878_7878_7878_7878L;
        String first = "aa" + formatWord(secondWord);
        String second = "bb" + formatWord(secondWord ^ hashFirstWord(1, "aa") ^ hashFirstWord(1, "bb"));

        verifyDistinct(List.of(first, second));
    }

    @Test
    void shouldDistinguishIdsThatDifferOnlyInLeadingZerosOrLength() {
        verifyDistinct(List.of("7", "07", "007", "a7", "a07", "a", "a0", "a00", "1000000007", "2000000007", "71"));
    }

    private void verifyDistinct(List<String> clOrdIds) {
        Set<Long> keys = new HashSet<>();
        for (String clOrdId : clOrdIds) {
            select(set, clOrdId);
            assertThat(set.containsSelected()).as(clOrdId).isFalse();
            set.addSelected();
            keys.add(set.findKey());
        }
        for (String clOrdId : clOrdIds) {
            select(set, clOrdId);
            assertThat(set.containsSelected()).as(clOrdId).isTrue();
            assertThat(keys.remove(set.findKey())).as(clOrdId).isTrue();
        }
    }

    private void verifyIds(IntFunction<String> idsByIndex) throws IOException {
        for (int index = 0; index < ID_COUNT; index++) {
            select(set, idsByIndex.apply(index));
            assertThat(set.containsSelected()).isFalse();
            set.addSelected();
        }
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        arena.writeTo(new DataOutputStream(snapshot));
        set.writeTo(new DataOutputStream(snapshot));
        DataInput input = new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray()));
        ClOrdIdSet restored = new ClOrdIdSet(restoredArena, 1);
        restoredArena.readFrom(input);
        restored.readFrom(input);

        for (int index = 0; index < ID_COUNT + 1_000; index++) {
            select(restored, idsByIndex.apply(index));
            assertThat(restored.containsSelected()).isEqualTo(index < ID_COUNT);
        }
    }

    /** Returns the hash of a 10-byte prefix after its first word, which holds the lengths and two characters. */
    private static long hashFirstWord(long seed, String start) {
        return LongTable.mixBits(
                seed ^ (10 | (10 << 8) | ((long) start.charAt(0) << 48) | ((long) start.charAt(1) << 56)));
    }

    private static String formatWord(long word) {
        return new String(
                ByteBuffer.allocate(Long.BYTES)
                        .order(LITTLE_ENDIAN)
                        .putLong(word)
                        .array(),
                ISO_8859_1);
    }

    private static void select(ClOrdIdSet ids, String clOrdId) {
        ids.select(new UnsafeBuffer(Arrays.copyOf(clOrdId.getBytes(ISO_8859_1), FixOrderDecoder.clOrdIdLength())), 0);
    }
}
