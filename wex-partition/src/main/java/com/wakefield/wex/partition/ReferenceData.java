package com.wakefield.wex.partition;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.SessionRules;
import com.wakefield.wex.protocol.Symbols;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** What a configuration says about one partition, in the form that a primary compares with its matcher. */
record ReferenceData(long revision, Map<Long, Listing> listingsBySymbol, Map<Integer, SessionRules> rulesBySession) {
    /** This takes milliseconds, so a running replica calls it on a worker. */
    static ReferenceData extract(ClusterConfig config, int partition) {
        Map<Long, Listing> listingsBySymbol = new LinkedHashMap<>();
        for (Listing listing : config.listings()) {
            if (listing.partition() == partition) {
                listingsBySymbol.put(Symbols.encode(listing.symbol()), listing);
            }
        }
        return new ReferenceData(config.revision(), listingsBySymbol, config.getSessionRules());
    }

    /** Emits the inputs for what {@code engine} lacks, and with {@code overwrite} for what differs in it too. */
    void emitInputs(MatchingEngine engine, boolean overwrite, Consumer<DirectBuffer> journal) {
        for (Map.Entry<Long, Listing> entry : listingsBySymbol.entrySet()) {
            Listing listing = entry.getValue();
            OrderBook book = engine.findBook(entry.getKey());
            if (book == null || (overwrite && book.getCollarBasisPoints() != listing.collarBasisPoints())) {
                journal.accept(ControlInputs.encodeSymbolRules(
                        entry.getKey(), listing.referencePrice(), listing.collarBasisPoints()));
            }
        }
        for (Map.Entry<Integer, SessionRules> entry : rulesBySession.entrySet()) {
            SessionRules journaledRules = engine.findSessionRules(entry.getKey());
            if (!entry.getValue().equals(journaledRules) && (overwrite || journaledRules == null)) {
                journal.accept(ControlInputs.encodeSessionRules(entry.getKey(), entry.getValue()));
            }
        }
    }
}
