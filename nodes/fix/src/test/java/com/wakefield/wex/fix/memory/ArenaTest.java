package com.wakefield.wex.fix.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an arena with a list of arrays. */
class ArenaTest {
    private static final int CHUNK_LENGTH = 1 << 20;
    private static final int MAX_LENGTH = 8 * 1024;

    private final List<Allocation> allocations = new ArrayList<>();
    private Arena arena = new Arena();

    @SuppressWarnings("ArrayRecordComponent")
    private record Allocation(long address, byte[] content) {}

    @AfterEach
    void closeArena() {
        arena.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shouldKeepEachAllocationThroughSnapshotsAtEachWordAroundTheEndOfAChunk(int chunkCount) throws IOException {
        SplittableRandom random = new SplittableRandom(chunkCount);
        long boundary = (long) chunkCount * CHUNK_LENGTH;
        restoreSnapshot();
        while (arena.getUsedBytes() < boundary - 4 * Long.BYTES) {
            allocate((int) Math.min(MAX_LENGTH, boundary - 4 * Long.BYTES - arena.getUsedBytes()), random);
        }

        while (arena.getUsedBytes() <= boundary + 4 * Long.BYTES) {
            allocate(Long.BYTES, random);
            restoreSnapshot();

            allocations.forEach(this::assertContent);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldKeepEachAllocationThroughRandomFreesAndSnapshots(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);

        for (int step = 0; step < 30_000; step++) {
            if (allocations.isEmpty() || random.nextInt(5) < 3) {
                allocate(1 + random.nextInt(random.nextInt(10) == 0 ? MAX_LENGTH : 200), random);
            } else {
                Collections.swap(allocations, random.nextInt(allocations.size()), allocations.size() - 1);
                Allocation freed = allocations.remove(allocations.size() - 1);
                assertContent(freed);
                arena.free(freed.address(), freed.content().length);
            }
            if (random.nextInt(2_000) == 0) {
                restoreSnapshot();
            }
        }

        assertThat(arena.getUsedBytes()).isGreaterThan(2 * CHUNK_LENGTH);
        allocations.forEach(this::assertContent);
    }

    private void allocate(int length, SplittableRandom random) {
        Allocation allocation = new Allocation(arena.allocate(length), new byte[length]);
        assertContent(allocation);
        random.nextBytes(allocation.content());
        arena.getBuffer(allocation.address()).putBytes(Arena.getOffset(allocation.address()), allocation.content());
        allocations.add(allocation);
    }

    private void assertContent(Allocation expected) {
        byte[] content = new byte[expected.content().length];
        arena.getBuffer(expected.address()).getBytes(Arena.getOffset(expected.address()), content);
        assertThat(content).isEqualTo(expected.content());
    }

    private void restoreSnapshot() throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        arena.writeTo(new DataOutputStream(snapshot));
        arena.close();
        arena = new Arena();
        ByteArrayInputStream input = new ByteArrayInputStream(snapshot.toByteArray());
        arena.readFrom(new DataInputStream(input));
        assertThat(input.available()).isZero();
    }
}
