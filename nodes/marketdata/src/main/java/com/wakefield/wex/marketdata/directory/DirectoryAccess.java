package com.wakefield.wex.marketdata.directory;

import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.timing.TokenBucket;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's access to the symbol directory. A page costs far more than its request, so their rate is limited.
 */
public final class DirectoryAccess {
    public static final String LIMIT_TEXT = "too many requests for the symbol directory";

    /** The cost of sending a page, in the steps of a subscriber's task. */
    public static final int PAGE_STEP_COUNT = 64;

    private static final int PAGES_PER_SECOND = 16;

    /** The whole directory may be read this often at once. */
    private static final int BURST_READ_COUNT = 4;

    private final Conflator conflator;
    private final TokenBucket bucket;

    public DirectoryAccess(Conflator conflator) {
        this.conflator = conflator;
        int pageCount = conflator.getTopics().getCount() / MarketRules.DIRECTORY_PAGE_SIZE + 1;
        this.bucket = new TokenBucket(PAGES_PER_SECOND, BURST_READ_COUNT * pageCount);
    }

    /** Returns DirectoryEntry frames, or null if the connection is past its limit. */
    public @Nullable DirectBuffer tryReadPage(long afterSymbol, long nowNs) {
        return bucket.tryTakeToken(nowNs)
                ? new UnsafeBuffer(conflator.getSymbolDirectory().copyPage(afterSymbol))
                : null;
    }
}
