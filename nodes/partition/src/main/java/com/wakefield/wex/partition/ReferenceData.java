package com.wakefield.wex.partition;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.RenamedSymbolsFile.Rename;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * What a configuration says about one partition. Its primary journals the differences from its matcher, and commands
 * use the same comparison to refuse a change before they publish it.
 */
public record ReferenceData(ClusterConfig config, int partition, SessionRulesTable sessionRules) {
    /** When a matcher can adopt what the files say. */
    public enum Constraint {
        NONE(""),
        CLOSED_MARKET("; that change needs a closed market"),
        UNSUPPORTED("; undo that edit");

        private final String hint;

        Constraint(String hint) {
            this.hint = hint;
        }
    }

    /** A disagreement between the files and a matcher, which {@code inputs} would end. */
    public record Difference(String description, Constraint constraint, List<DirectBuffer> inputs) {
        public boolean isApplicable(MarketStatus marketStatus) {
            return constraint == Constraint.NONE
                    || (constraint == Constraint.CLOSED_MARKET && marketStatus == MarketStatus.CLOSED);
        }

        /** Adds to the description why the difference is not {@linkplain #isApplicable applicable}. */
        public String describeRefusal() {
            return description + constraint.hint;
        }
    }

    /** This takes milliseconds, as does {@link #listDifferences}, so a running replica calls both on a worker. */
    public static ReferenceData extract(ClusterConfig config, int partition) {
        return new ReferenceData(config, partition, new SessionRulesTable(config));
    }

    /**
     * Returns the halts of the new issues and renamed symbols that {@code statuses} do not list yet. The old symbol's
     * book decides, since it may have been halted or resumed after the rename was published.
     */
    public static Map<String, HaltReason> findFirstHalts(ClusterConfig config, Collection<PartitionStatus> statuses) {
        Map<String, HaltReason> halts = new LinkedHashMap<>();
        for (Rename rename : config.renamedSymbols()) {
            boolean isListed = findBook(statuses, rename.newSymbol())
                    .filter(book -> !book.delisted())
                    .isPresent();
            Optional<SymbolStatus> oldBook =
                    rename.isNewIssue() ? Optional.empty() : findBook(statuses, rename.oldSymbol());
            if (!isListed && oldBook.map(SymbolStatus::halted).orElse(rename.halted())) {
                HaltReason ownReason = rename.isNewIssue() ? HaltReason.NEW_ISSUE : HaltReason.NONE;
                halts.put(
                        rename.newSymbol(),
                        oldBook.map(SymbolStatus::haltReason).orElse(ownReason));
            }
        }
        return halts;
    }

    /** Returns the differences from the matcher whose state is {@code status}. */
    public List<Difference> listDifferences(PartitionStatus status) {
        List<Difference> differences = new ArrayList<>();
        compareSymbols(status, differences);
        compareSessions(status, differences);
        return differences;
    }

    /**
     * Returns the inputs that {@code engine} needs before it takes orders: the listings of a new day, and the rules and
     * member names of sessions that have none. Any other change waits for a command, because this node's files may be
     * older than the journal.
     */
    List<DirectBuffer> listMissingInputs(MatchingEngine engine) {
        List<DirectBuffer> inputs = new ArrayList<>();
        // The listings precede all session rules in the journal.
        if (engine.getSessionsWithRules().isEmpty()) {
            config.listings().stream()
                    .filter(listing -> listing.partition() == partition
                            && engine.findBook(Symbols.encode(listing.symbol())) == null)
                    .limit(Math.max(
                            0, MAX_SYMBOLS_PER_PARTITION - engine.getBooks().size()))
                    .forEach(listing -> inputs.add(encodeSymbolRules(listing)));
        }
        for (Account account : config.accounts()) {
            SessionRules rules = sessionRules.findRules(account);
            SessionRules oldRules = engine.findSessionRules(account.session());
            if (rules != null && oldRules == null) {
                inputs.addAll(encodeSession(account, rules));
            } else if (rules != null
                    && oldRules != null
                    && rules.memberId() == oldRules.memberId()
                    && !engine.hasMemberName(account.session())) {
                inputs.add(ControlInputs.encodeMemberName(account.session(), account.member()));
            }
        }
        return inputs;
    }

    private void compareSymbols(PartitionStatus status, List<Difference> differences) {
        Map<String, HaltReason> firstHalts = findFirstHalts(config, List.of(status));
        Map<String, Listing> listings = new LinkedHashMap<>();
        config.listings().forEach(listing -> listings.put(listing.symbol(), listing));
        for (SymbolStatus book : status.symbols()) {
            String symbol = Symbols.decode(book.symbol());
            Listing listing = listings.remove(symbol);
            if (listing != null) {
                compareListing(listing, book, firstHalts, differences);
            } else if (!book.delisted()) {
                differences.add(new Difference(
                        "symbol " + symbol + " is listed, but not in " + SymbolsFile.NAME,
                        Constraint.CLOSED_MARKET,
                        List.of(ControlInputs.encodeDelisting(book.symbol(), true))));
            }
        }
        listings.values().removeIf(listing -> listing.partition() != partition);
        int bookCount = status.symbols().size();
        for (Listing listing : listings.values()) {
            if (++bookCount > MAX_SYMBOLS_PER_PARTITION) {
                differences.add(new Difference(
                        "symbol " + listing.symbol() + " exceeds the " + MAX_SYMBOLS_PER_PARTITION + " that partition "
                                + partition + " can list in one day, delisted ones included",
                        Constraint.UNSUPPORTED,
                        List.of()));
            } else {
                differences.add(describeNewListing(
                        listing,
                        List.of(
                                encodeSymbolRules(listing, firstHalts.getOrDefault(listing.symbol(), HaltReason.NONE)),
                                encodeFirstHalt(listing, firstHalts))));
            }
        }
    }

    private void compareListing(
            Listing listing, SymbolStatus book, Map<String, HaltReason> firstHalts, List<Difference> differences) {
        DirectBuffer priceInput = ControlInputs.encodeReferencePrice(book.symbol(), listing.referencePrice());
        if (listing.partition() != partition) {
            // A delisted symbol stays too: its sequence numbers continue, and retries of its orders must find their
            // IDs.
            differences.add(new Difference(
                    describeValues("partition", listing, partition, listing.partition()),
                    Constraint.UNSUPPORTED,
                    List.of()));
            return;
        }
        if (book.delisted()) {
            DirectBuffer relistInput = ControlInputs.encodeDelisting(book.symbol(), false);
            differences.add(describeNewListing(
                    listing,
                    List.of(
                            priceInput,
                            encodeSymbolRules(listing),
                            encodeFirstHalt(listing, firstHalts),
                            relistInput)));
            return;
        }
        if (listing.referencePrice() != book.referencePrice()) {
            String price = Prices.format(book.referencePrice());
            differences.add(new Difference(
                    describeValues("reference price", listing, price, Prices.format(listing.referencePrice())),
                    book.status() == MarketStatus.HALTED ? Constraint.NONE : Constraint.CLOSED_MARKET,
                    List.of(priceInput)));
        }
        if (listing.luldTier() != book.luldTier()) {
            differences.add(new Difference(
                    describeValues("luld_tier", listing, book.luldTier(), listing.luldTier()),
                    Constraint.NONE,
                    List.of(encodeSymbolRules(listing))));
        }
        if (listing.collarBasisPoints() != book.collarBasisPoints()) {
            String collar = formatPercent(book.collarBasisPoints());
            differences.add(new Difference(
                    describeValues("collar", listing, collar, formatPercent(listing.collarBasisPoints())),
                    Constraint.NONE,
                    List.of(encodeSymbolRules(listing))));
        }
    }

    private static List<DirectBuffer> encodeSession(Account account, SessionRules rules) {
        return List.of(
                ControlInputs.encodeSessionRules(
                        account.session(), rules, account.protocol().isFix()),
                ControlInputs.encodeMemberName(account.session(), account.member()));
    }

    private void compareSessions(PartitionStatus status, List<Difference> differences) {
        Map<Integer, SessionRules> journaledRules = new Int2ObjectHashMap<>();
        status.sessions().forEach(session -> journaledRules.put(session.session(), session.rules()));
        for (Account account : config.accounts()) {
            SessionRules rules = sessionRules.findRules(account);
            SessionRules oldRules = journaledRules.remove(account.session());
            if (oldRules != null && (rules == null || rules.memberId() != oldRules.memberId())) {
                differences.add(new Difference(
                        "session " + account.session() + " has another member or protocol in " + CredentialsFile.NAME,
                        Constraint.UNSUPPORTED,
                        List.of()));
            } else if (rules != null && !rules.equals(oldRules)) {
                differences.add(new Difference(
                        "the limits of " + account.member() + " (session " + account.session() + ") differ from "
                                + MembersFile.NAME,
                        Constraint.NONE,
                        encodeSession(account, rules)));
            }
        }
        config.removedSessions().keySet().forEach(journaledRules::remove);
        for (int session : new TreeSet<>(journaledRules.keySet())) {
            differences.add(new Difference(
                    "session " + session + " was deleted from " + CredentialsFile.NAME
                            + " without 'wex admin remove-member'",
                    Constraint.UNSUPPORTED,
                    List.of()));
        }
    }

    private static Optional<SymbolStatus> findBook(Collection<PartitionStatus> statuses, String symbol) {
        long encodedSymbol = Symbols.encode(symbol);
        return statuses.stream()
                .flatMap(status -> status.symbols().stream())
                .filter(book -> book.symbol() == encodedSymbol)
                .findFirst();
    }

    private static Difference describeNewListing(Listing listing, List<DirectBuffer> inputs) {
        return new Difference(
                "symbol " + listing.symbol() + " is in " + SymbolsFile.NAME + ", but not listed",
                Constraint.NONE,
                inputs);
    }

    private static String describeValues(String name, Listing listing, Object journaledValue, Object fileValue) {
        return "the " + name + " of " + listing.symbol() + " is " + journaledValue + ", but " + fileValue + " in "
                + SymbolsFile.NAME;
    }

    private static String formatPercent(int basisPoints) {
        return BigDecimal.valueOf(basisPoints, 2) + "%";
    }

    /** The halt of a delisted book must not pass to the next company with that symbol. */
    private static DirectBuffer encodeFirstHalt(Listing listing, Map<String, HaltReason> firstHalts) {
        long symbol = Symbols.encode(listing.symbol());
        HaltReason reason = firstHalts.get(listing.symbol());
        return reason == null ? AuctionInputs.encodeResumption(symbol, 0) : AuctionInputs.encodeHalt(symbol, reason);
    }

    private static DirectBuffer encodeSymbolRules(Listing listing) {
        return encodeSymbolRules(listing, HaltReason.NONE);
    }

    private static DirectBuffer encodeSymbolRules(Listing listing, HaltReason haltReason) {
        return ControlInputs.encodeSymbolRules(
                Symbols.encode(listing.symbol()),
                listing.referencePrice(),
                listing.collarBasisPoints(),
                haltReason,
                listing.luldTier());
    }
}
