package com.wakefield.wex.fix.store;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.RecordBuffer;
import org.jspecify.annotations.Nullable;

/** Holds the block of the output log that one reader has loaded last. */
public final class BlockCache {
    private static final long NO_POSITION = -1;

    private final BlockLoader loader;
    private final Runnable onLoaded;
    private @Nullable RecordBuffer loaded;
    private long loadedPosition = NO_POSITION;
    private boolean loading;

    public BlockCache(BlockLoader loader, Runnable onLoaded) {
        this.loader = loader;
        this.onLoaded = onLoaded;
    }

    /** Returns null while the block at {@code position} is being loaded or repaired. */
    public @Nullable LogRecord findBlock(long position) {
        OutputLog log = loader.getLog();
        if (position != loadedPosition && !log.isCached(position)) {
            startLoad(position);
            return null;
        }
        return position == loadedPosition ? requireNonNull(loaded).getRecord(0) : log.getCachedRecord(position);
    }

    private void startLoad(long position) {
        if (loading) {
            return;
        }
        if (loaded == null) {
            loaded = new RecordBuffer(BlockLoader.RECORD_LENGTH);
        }
        RecordBuffer destination = loaded;
        loading = true;
        loadedPosition = NO_POSITION;
        loader.loadBlock(position, destination, succeeded -> {
            loading = false;
            if (succeeded) {
                loadedPosition = position;
                onLoaded.run();
            }
        });
    }
}
