package com.wakefield.wex.config;

import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.Symbols;
import org.agrona.DirectBuffer;

/**
 * An operator's change to the state of the market. It goes to every partition, and repeating it has no effect.
 *
 * @param target a symbol, or the member of the kill switch; empty for the whole market
 * @param price of {@code SET_REFERENCE_PRICE}, in units of $0.0001
 */
public record MarketCommand(Action action, String target, int price) {
    /** {@code BLOCK} and {@code UNBLOCK} operate a member's kill switch. */
    public enum Action {
        OPEN,
        CLOSE,
        HALT,
        RESUME,
        BLOCK,
        UNBLOCK,
        SET_REFERENCE_PRICE,
        /** Only at the start of a day: moves all numbers to the range of the recovery number {@code target}. */
        RENUMBER
    }

    /** Creates a command that has no price. */
    public MarketCommand(Action action, String target) {
        this(action, target, 0);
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
            case HALT, RESUME ->
                ControlInputs.encodeHalt(
                        target.isEmpty() ? Symbols.ALL : Symbols.encode(target), action == Action.HALT);
            case BLOCK, UNBLOCK ->
                ControlInputs.encodeKillSwitch(MemberRules.createDefault(target).getMemberId(), action == Action.BLOCK);
            case RENUMBER -> ControlInputs.encodeRecovery(Integer.parseInt(target));
            case SET_REFERENCE_PRICE -> {
                if (price < 1) {
                    throw new IllegalArgumentException("the reference price of '" + target + "' is missing");
                }
                yield ControlInputs.encodeReferencePrice(Symbols.encode(target), price);
            }
        };
    }
}
