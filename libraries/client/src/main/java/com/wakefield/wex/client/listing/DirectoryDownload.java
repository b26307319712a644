package com.wakefield.wex.client.listing;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.DirectoryEntryDecoder;
import com.wakefield.wex.protocol.codec.DirectoryRequestEncoder;
import com.wakefield.wex.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the symbol directory page by page, from whichever relay its feed client is connected to. */
public final class DirectoryDownload {
    private final List<Consumer<List<ListedSymbol>>> callbacks = new ArrayList<>();
    private final List<ListedSymbol> symbols = new ArrayList<>();

    /** {@code connection} is null between connections. */
    public void addRequest(Consumer<List<ListedSymbol>> callback, @Nullable Connection connection) {
        callbacks.add(callback);
        if (callbacks.size() == 1 && connection != null) {
            restartDownload(connection);
        }
    }

    /** Call this on each new connection, after OpenFeed. */
    public void restartDownload(Connection connection) {
        symbols.clear();
        if (!callbacks.isEmpty()) {
            connection.append(new DirectoryRequestEncoder()).afterSymbol(0);
        }
    }

    public void onEntry(Connection connection, DirectoryEntryDecoder entry) {
        if (entry.symbol() != 0) {
            symbols.add(new ListedSymbol(
                    entry.symbol(),
                    entry.referencePrice(),
                    entry.tickSize(),
                    entry.collarBasisPoints(),
                    entry.luldTier(),
                    entry.partition()));
        }
        if (entry.remainingCount() == 0) {
            List<ListedSymbol> directory = List.copyOf(symbols);
            List<Consumer<List<ListedSymbol>>> dueCallbacks = List.copyOf(callbacks);
            symbols.clear();
            callbacks.clear();
            dueCallbacks.forEach(callback -> callback.accept(directory));
        } else if (symbols.size() % MarketRules.DIRECTORY_PAGE_SIZE == 0) {
            connection.append(new DirectoryRequestEncoder()).afterSymbol(entry.symbol());
        }
    }
}
