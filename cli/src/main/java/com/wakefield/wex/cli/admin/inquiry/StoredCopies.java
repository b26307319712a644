package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.transport.disk.Disk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.agrona.CloseHelper;

/** One replica set's data directories of an earlier day. It keeps one loaded, and moves on when that lacks a record. */
final class StoredCopies<S extends AutoCloseable> implements AutoCloseable {
    private final String errorPrefix;
    private final List<Disk> directories;
    private final Function<Disk, Optional<S>> loader;
    private Optional<S> loaded = Optional.empty();
    private int directoryIndex;

    /** {@code loader} returns nothing for a directory that lacks the end of the day. */
    StoredCopies(String errorPrefix, List<Disk> directories, Function<Disk, Optional<S>> loader) {
        this.errorPrefix = errorPrefix;
        this.directories = directories;
        this.loader = loader;
    }

    int getCopyCount() {
        return directories.size();
    }

    /** Returns the result of {@code reader} for the first copy at which it does not fail. */
    synchronized <R> R readAnyCopy(Function<S, R> reader) {
        StringBuilder causes = new StringBuilder();
        for (int count = 0; count < directories.size(); count++) {
            Disk disk = directories.get(directoryIndex);
            try {
                loaded = loaded.or(() -> loader.apply(disk));
                if (loaded.isPresent()) {
                    return reader.apply(loaded.get());
                }
            } catch (OperationException | IllegalStateException | UncheckedIOException e) {
                causes.append("\n  ").append(disk).append(": ").append(e.getMessage());
            }
            close();
            directoryIndex = (directoryIndex + 1) % directories.size();
        }
        throw new IllegalStateException(
                errorPrefix + "; copy a data directory of that day from the host of one of its nodes" + causes);
    }

    @Override
    public synchronized void close() {
        loaded.ifPresent(CloseHelper::close);
        loaded = Optional.empty();
    }
}
