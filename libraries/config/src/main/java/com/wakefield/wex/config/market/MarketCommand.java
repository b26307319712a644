package com.wakefield.wex.config.market;

import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.control.ControlInputs;
import org.agrona.DirectBuffer;

/**
 * An operator's change to the state of the market. It goes to every partition, and repeating it has no effect.
 *
 * @param target a symbol, or the member of the kill switch; empty for the whole market
 * @param price of {@code SET_REFERENCE_PRICE}, in units of $0.0001
 * @param reason of {@code HALT}
 * @param auctionDelayMs of {@code RESUME}: how long orders are collected for a reopening auction, or 0 for none
 */
public record MarketCommand(Action action, String target, int price, HaltReason reason, int auctionDelayMs) {
    /** {@code BLOCK} and {@code UNBLOCK} operate a member's kill switch. */
    public enum Action {
        PRE_OPEN,
        OPEN,
        CLOSE,
        HALT,
        RESUME,
        BLOCK,
        UNBLOCK,
        SET_REFERENCE_PRICE,
        /** Continues the previous day's short sale restriction of a symbol. */
        RESTRICT_SHORT_SALES,
        /** Ends the restriction that a relisted symbol has from its previous security. */
        LIFT_SHORT_SALE_RESTRICTION,
        /** Only at the start of a day: moves all numbers to the range of the recovery number {@code target}. */
        RENUMBER
    }

    /** Creates a command that has no price. */
    public MarketCommand(Action action, String target) {
        this(action, target, 0);
    }

    public MarketCommand(Action action, String target, int price) {
        this(action, target, price, HaltReason.NONE, 0);
    }

    public static MarketCommand forHalt(String target, HaltReason reason) {
        return new MarketCommand(Action.HALT, target, 0, reason, 0);
    }

    public static MarketCommand forResumption(String target, int auctionDelayMs) {
        return new MarketCommand(Action.RESUME, target, 0, HaltReason.NONE, auctionDelayMs);
    }

    public static MarketCommand forMarket(Action action) {
        return new MarketCommand(action, "");
    }

    /**
     * Returns the journal input, or throws an IllegalArgumentException if {@code target} or {@code price} is invalid.
     */
    public DirectBuffer encodeInput() {
        return switch (action) {
            case OPEN, CLOSE -> ControlInputs.encodeMarketHours(action == Action.OPEN);
            case PRE_OPEN -> AuctionInputs.encodePreOpen();
            case HALT -> AuctionInputs.encodeHalt(encodeTarget(), reason);
            case RESUME -> AuctionInputs.encodeResumption(encodeTarget(), auctionDelayMs);
            case BLOCK, UNBLOCK ->
                ControlInputs.encodeKillSwitch(MemberRules.createDefault(target).getMemberId(), action == Action.BLOCK);
            case RESTRICT_SHORT_SALES -> ControlInputs.encodeShortSaleRestriction(Symbols.encode(target));
            case LIFT_SHORT_SALE_RESTRICTION -> ControlInputs.encodeShortSaleLift(Symbols.encode(target));
            case RENUMBER -> ControlInputs.encodeRecovery(Integer.parseInt(target));
            case SET_REFERENCE_PRICE -> {
                if (price < 1) {
                    throw new IllegalArgumentException("the reference price of '" + target + "' is missing");
                }
                yield ControlInputs.encodeReferencePrice(Symbols.encode(target), price);
            }
        };
    }

    private long encodeTarget() {
        return target.isEmpty() ? Symbols.ALL : Symbols.encode(target);
    }
}
