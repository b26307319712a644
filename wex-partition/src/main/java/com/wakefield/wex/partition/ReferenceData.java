package com.wakefield.wex.partition;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.SessionRules;
import com.wakefield.wex.protocol.Symbols;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** What a configuration says about one partition, in the form that a primary compares with its matcher. */
record ReferenceData(long revision, List<Item> items) {
    /** One listing, or the rules of one session. */
    interface Item {
        /** Returns the journal input that sets this item. */
        DirectBuffer input();

        boolean isMissingIn(MatchingEngine engine);

        boolean isEqualIn(MatchingEngine engine);
    }

    /** This takes milliseconds, so a running replica calls it on a worker. */
    static ReferenceData extract(ClusterConfig config, int partition) {
        List<Item> items = new ArrayList<>();
        for (Listing listing : config.listings()) {
            if (listing.partition() == partition) {
                long symbol = Symbols.encode(listing.symbol());
                int collar = listing.collarBasisPoints();
                items.add(new SymbolItem(
                        symbol, collar, ControlInputs.encodeSymbolRules(symbol, listing.referencePrice(), collar)));
            }
        }
        config.getSessionRules()
                .forEach((session, rules) ->
                        items.add(new SessionItem(session, rules, ControlInputs.encodeSessionRules(session, rules))));
        return new ReferenceData(config.revision(), items);
    }

    private record SymbolItem(long symbol, int collarBasisPoints, DirectBuffer input) implements Item {
        @Override
        public boolean isMissingIn(MatchingEngine engine) {
            return engine.findBook(symbol) == null;
        }

        @Override
        public boolean isEqualIn(MatchingEngine engine) {
            OrderBook book = engine.findBook(symbol);
            return book != null && book.getCollarBasisPoints() == collarBasisPoints;
        }
    }

    private record SessionItem(int session, SessionRules rules, DirectBuffer input) implements Item {
        @Override
        public boolean isMissingIn(MatchingEngine engine) {
            return engine.findSessionRules(session) == null;
        }

        @Override
        public boolean isEqualIn(MatchingEngine engine) {
            return rules.equals(engine.findSessionRules(session));
        }
    }
}
