package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Limit up-limit down in one symbol of the reference book. */
final class ReferenceVolatility {
    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

    private final ReferenceBook book;
    private int tier;

    /** Null unless the symbol has a tier and trades continuously. */
    private @Nullable ReferenceBands bands;

    /** The band that has caused a pause, until anything else sets a price. */
    private int pausePrice;

    ReferenceVolatility(ReferenceBook book) {
        this.book = book;
    }

    int getBand(Side side) {
        return bands == null ? 0 : bands.getBand(side);
    }

    boolean allowsPrice(Side side, int price) {
        return bands == null || bands.allowsPrice(side, price);
    }

    void setTier(int newTier) {
        if (newTier != tier) {
            tier = newTier;
            restartBands();
        }
    }

    void restartBands() {
        changeBands(() -> {
            pausePrice = 0;
            bands = null;
            onStatus();
        });
    }

    void onStatus() {
        if (tier == 0 || book.getStatus() != MarketStatus.OPEN) {
            bands = null;
        } else if (bands == null) {
            int reference = pausePrice != 0 ? pausePrice : book.trades.getCenterPrice();
            bands = new ReferenceBands(tier, book.trades.getReferencePrice(), reference);
            pausePrice = 0;
        }
    }

    void onTrade(long matchId, int price, int quantity) {
        pausePrice = 0;
        if (bands != null) {
            bands.addTrade(matchId, price, quantity);
        }
    }

    void onAuction(List<Long> matchIds, int price) {
        if (bands != null && !matchIds.isEmpty()) {
            bands.addAuction(matchIds, price);
        }
    }

    void onBreak(long matchId, int rulesVersion) {
        pausePrice = 0;
        Optional.ofNullable(bands)
                .ifPresent(active -> changeBands(() -> active.breakTrade(matchId, book.trades, rulesVersion)));
    }

    /** Returns whether the symbol has to pause. */
    boolean advanceTime(long timeNs, VolatilityRules rules, int rulesVersion) {
        ReferenceBands active = bands;
        if (active == null) {
            return false;
        }
        Optional<Integer> limitPrice = SIDES.stream()
                .filter(side -> book.getBestPrice(side) == active.getBand(side))
                .filter(side ->
                        active.isRoundLot(book.getLevels(side).iterator().next().getQuantity()))
                .map(active::getBand)
                .findFirst();
        changeBands(() -> pausePrice =
                active.advanceTime(timeNs, rules, rulesVersion, limitPrice.isPresent()) ? limitPrice.orElseThrow() : 0);
        return pausePrice != 0;
    }

    Optional<ReferenceOrder> findOrderThroughBand() {
        if (bands == null) {
            return Optional.empty();
        }
        return SIDES.stream()
                .flatMap(book::listBestOrders)
                .filter(order -> !allowsPrice(order.side, order.price))
                .findFirst();
    }

    private void changeBands(Runnable change) {
        List<Integer> previousBands = SIDES.stream().map(this::getBand).toList();
        change.run();
        if (!previousBands.equals(SIDES.stream().map(this::getBand).toList())) {
            book.recordEvent();
        }
    }
}
