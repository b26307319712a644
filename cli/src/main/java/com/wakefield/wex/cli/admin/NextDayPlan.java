package com.wakefield.wex.cli.admin;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.MarketCommand.Action;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.partition.ReferenceData;
import com.wakefield.wex.protocol.Symbols;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives the next day's reference data from the partitions' state at the close. */
record NextDayPlan(ClusterConfig config, Collection<PartitionStatus> statuses) {
    /** The old weights count as this many events per symbol, so that a day with little trading does not erase them. */
    private static final int PRIOR_EVENTS_PER_SYMBOL = 10;

    private static final MathContext WEIGHT_PRECISION = new MathContext(4);

    /** Returns the listings with their measured share of the load, and their last price as the reference price. */
    List<Listing> rebalanceListings(int partitionCount, PinOptions pins) {
        // Earlier releases could list a symbol in two partitions.
        Map<Long, SymbolStatus> statusesBySymbol = statuses.stream()
                .flatMap(status -> status.symbols().stream())
                .collect(toMap(
                        SymbolStatus::symbol,
                        status -> status,
                        BinaryOperator.maxBy(comparingLong(SymbolStatus::eventCount))));
        double oldTotalWeight =
                config.listings().stream().mapToDouble(Listing::weight).sum();
        double priorEventCount =
                (double) PRIOR_EVENTS_PER_SYMBOL * config.listings().size();
        double totalEventCount = priorEventCount
                + statusesBySymbol.values().stream()
                        .mapToLong(SymbolStatus::eventCount)
                        .sum();
        List<Listing> listings = new ArrayList<>();
        for (Listing listing : pins.applyPins(config, partitionCount)) {
            long symbol = Symbols.encode(listing.symbol());
            SymbolStatus status = statusesBySymbol.get(symbol);
            double eventCount =
                    (status == null ? 0 : status.eventCount()) + priorEventCount * listing.weight() / oldTotalWeight;
            listings.add(listing.withReferencePrice(getClosingPrice(listing, status))
                    .withWeight(new BigDecimal(eventCount / totalEventCount, WEIGHT_PRECISION).doubleValue()));
        }
        return Listings.assignPartitions(listings, partitionCount);
    }

    /** A price in the file that the matcher has not journaled is an edit, and so newer than the last trade. */
    static int getClosingPrice(Listing listing, @Nullable SymbolStatus status) {
        return status != null && !status.delisted() && status.referencePrice() == listing.referencePrice()
                ? status.lastOrReferencePrice()
                : listing.referencePrice();
    }

    int findHighestRecoveryNumber() {
        return config.getFirstRecoveryNumber()
                + statuses.stream().mapToInt(PartitionStatus::recoveryNumber).reduce(0, Math::max);
    }

    /** The day starts closed. Symbols' halts and kill switches last until an operator ends them. */
    List<MarketCommand> listStartOfDayCommands(int firstRecoveryNumber, boolean hasDayHadOrders) {
        Set<MarketCommand> commands = new LinkedHashSet<>(List.of(MarketCommand.forMarket(Action.CLOSE)));
        if (firstRecoveryNumber > 0) {
            commands.add(new MarketCommand(Action.RENUMBER, Integer.toString(firstRecoveryNumber)));
        }
        for (PartitionStatus status : statuses) {
            status.symbols().stream()
                    .filter(book -> book.halted() && !book.delisted())
                    .forEach(book ->
                            commands.add(MarketCommand.forHalt(Symbols.decode(book.symbol()), book.haltReason())));
            status.listBlockedMembers(config).forEach(member -> commands.add(new MarketCommand(Action.BLOCK, member)));
        }
        ShortSaleInheritance shortSales = new ShortSaleInheritance(config.renamedSymbols(), statuses);
        config.listSymbols().stream()
                .filter(symbol -> shortSales.isRestrictedOnNextDay(symbol, hasDayHadOrders))
                .forEach(symbol -> commands.add(new MarketCommand(Action.RESTRICT_SHORT_SALES, symbol)));
        ReferenceData.findFirstHalts(config, statuses)
                .forEach((symbol, reason) -> commands.add(MarketCommand.forHalt(symbol, reason)));
        return List.copyOf(commands);
    }
}
