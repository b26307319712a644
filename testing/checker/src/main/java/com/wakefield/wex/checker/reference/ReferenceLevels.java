package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.codec.Side;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Price levels of one side, best first. A tree would make a large replay wait for memory most of the time. */
final class ReferenceLevels extends AbstractList<ReferenceLevel> {
    private final int direction;

    /** Each level's price times {@link #direction}, ascending. The best is last, so that most changes move few. */
    private int[] ranks = new int[0];

    private ReferenceLevel[] levels = new ReferenceLevel[0];
    private int levelCount;

    ReferenceLevels(Side side) {
        direction = side == Side.BUY ? 1 : -1;
    }

    @Override
    public int size() {
        return levelCount;
    }

    @Override
    public ReferenceLevel get(int index) {
        return levels[levelCount - 1 - Objects.checkIndex(index, levelCount)];
    }

    @Nullable
    ReferenceLevel findLevel(int price) {
        int index = findIndex(price);
        return index < 0 ? null : levels[index];
    }

    /** Returns the best price that is worse than {@code price}, or null. */
    @Nullable
    Integer findNextPrice(int price) {
        int index = findIndex(price);
        int worseCount = index < 0 ? -index - 1 : index;
        return worseCount == 0 ? null : levels[worseCount - 1].getPrice();
    }

    ReferenceLevel getOrAddLevel(int price) {
        int index = findIndex(price);
        if (index < 0) {
            index = -index - 1;
            if (levelCount == levels.length) {
                ranks = Arrays.copyOf(ranks, 2 * levelCount + 1);
                levels = Arrays.copyOf(levels, ranks.length);
            }
            System.arraycopy(ranks, index, ranks, index + 1, levelCount - index);
            System.arraycopy(levels, index, levels, index + 1, levelCount - index);
            ranks[index] = price * direction;
            levels[index] = new ReferenceLevel(price);
            levelCount++;
        }
        return levels[index];
    }

    /** Removes the level at {@code price}, which must exist. */
    void removeLevel(int price) {
        int index = findIndex(price);
        levelCount--;
        System.arraycopy(ranks, index + 1, ranks, index, levelCount - index);
        System.arraycopy(levels, index + 1, levels, index, levelCount - index);
    }

    private int findIndex(int price) {
        return Arrays.binarySearch(ranks, 0, levelCount, price * direction);
    }
}
