package com.wakefield.wex.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotQueueTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, Integer.MAX_VALUE - 100L, (1L << 32) - 100})
    void shouldKeepEverySlotAddressableWhileItWrapsAndGrows(long firstSequence) {
        SlotQueue queue = new SlotQueue(12, 1, firstSequence);
        SplittableRandom random = new SplittableRandom(firstSequence);

        for (long added = firstSequence; added < firstSequence + 500; added++) {
            queue.getBuffer().putLong(queue.addSlot(), added);
            queue.removeSlots(random.nextInt(2));

            assertThat(queue.getTailSequence()).isEqualTo(added + 1);
            for (long sequence = queue.getHeadSequence(); sequence <= added; sequence++) {
                assertThat(queue.getBuffer().getLong(queue.getOffset(sequence))).isEqualTo(sequence);
            }
        }
    }

    @Test
    void shouldFreeTheMemoryOfABurstOnlyAfterAnIdleInterval() {
        SlotQueue queue = new SlotQueue(8, 4, 1);
        for (int count = 0; count < 100_000; count++) {
            queue.addSlot();
        }
        queue.trimCapacity();
        queue.removeSlots(100_000);
        queue.trimCapacity();
        assertThat(queue.getBuffer().capacity()).isGreaterThan(800_000);

        queue.trimCapacity();

        assertThat(queue.getBuffer().capacity()).isEqualTo(8);
        assertThat(queue.addSlot()).isEqualTo(queue.getOffset(100_001)).isZero();
    }

    @Test
    void shouldReuseTheFirstSlotWheneverItWasEmpty() {
        SlotQueue queue = new SlotQueue(8, 4, 1);
        for (int count = 1; count <= 3; count++) {
            assertThat(queue.addSlot()).isEqualTo(queue.getOffset(count)).isZero();
            queue.removeSlots(1);
        }
    }

    @Test
    void shouldRefuseToRemoveMoreSlotsThanItHas() {
        SlotQueue queue = new SlotQueue(8, 4, 1);
        queue.addSlot();

        assertThatThrownBy(() -> queue.removeSlots(2)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThat(queue.size()).isEqualTo(1);
    }
}
