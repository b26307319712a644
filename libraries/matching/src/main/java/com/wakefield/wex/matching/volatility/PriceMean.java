package com.wakefield.wex.matching.volatility;

import static com.wakefield.wex.protocol.auction.VolatilityRules.MEAN_BUCKET_COUNT;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** The arithmetic mean of a symbol's recent trade prices, in a ring of buckets of equal duration. */
final class PriceMean {
    private final long[] sums = new long[MEAN_BUCKET_COUNT];
    private final long[] counts = new long[MEAN_BUCKET_COUNT];

    /** The number of the symbol's last trade before each bucket. */
    private final long[] previousNumbers = new long[MEAN_BUCKET_COUNT];

    private int newestIndex;
    private long totalSum;
    private long totalCount;

    void clear(long lastTradeNumber) {
        Arrays.fill(sums, 0);
        Arrays.fill(counts, 0);
        Arrays.fill(previousNumbers, lastTradeNumber);
        newestIndex = 0;
        totalSum = 0;
        totalCount = 0;
    }

    /** Returns 0 if there is no trade. */
    int getMean() {
        return totalCount == 0 ? 0 : (int) (totalSum / totalCount);
    }

    void addTrade(int price) {
        addToBucket(newestIndex, price, 1);
    }

    /** Has no effect if the trade is older than every bucket. */
    void removeTrade(long tradeNumber, int price) {
        for (int age = 0; age < MEAN_BUCKET_COUNT; age++) {
            int index = Math.floorMod(newestIndex - age, MEAN_BUCKET_COUNT);
            if (previousNumbers[index] < tradeNumber) {
                addToBucket(index, -price, -1);
                return;
            }
        }
    }

    void startBuckets(long bucketCount, long lastTradeNumber) {
        for (long count = Math.min(bucketCount, MEAN_BUCKET_COUNT); count > 0; count--) {
            newestIndex = (newestIndex + 1) % MEAN_BUCKET_COUNT;
            addToBucket(newestIndex, -sums[newestIndex], -counts[newestIndex]);
            previousNumbers[newestIndex] = lastTradeNumber;
        }
    }

    void write(DataOutput output) throws IOException {
        output.writeByte(newestIndex);
        for (int index = 0; index < MEAN_BUCKET_COUNT; index++) {
            output.writeLong(sums[index]);
            output.writeLong(counts[index]);
            output.writeLong(previousNumbers[index]);
        }
    }

    void read(DataInput input) throws IOException {
        clear(0);
        newestIndex = input.readByte();
        for (int index = 0; index < MEAN_BUCKET_COUNT; index++) {
            addToBucket(index, input.readLong(), input.readLong());
            previousNumbers[index] = input.readLong();
        }
    }

    private void addToBucket(int index, long sum, long count) {
        sums[index] += sum;
        counts[index] += count;
        totalSum += sum;
        totalCount += count;
    }
}
