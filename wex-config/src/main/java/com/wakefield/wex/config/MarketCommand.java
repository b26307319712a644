package com.wakefield.wex.config;

import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.Symbols;
import org.agrona.DirectBuffer;

/**
 * An operator's change to the state of the market. It goes to every partition, and repeating it has no effect.
 *
 * @param target the symbol of a halt or resumption, or the member of the kill switch; empty for the whole market
 */
public record MarketCommand(Action action, String target) {
    /** {@code BLOCK} and {@code UNBLOCK} operate a member's kill switch. */
    public enum Action {
        OPEN,
        CLOSE,
        HALT,
        RESUME,
        BLOCK,
        UNBLOCK
    }

    public static MarketCommand forMarket(Action action) {
        return new MarketCommand(action, "");
    }

    /** Returns the journal input, or throws an IllegalArgumentException if {@code target} is not a valid symbol. */
    public DirectBuffer encodeInput() {
        return switch (action) {
            case OPEN, CLOSE -> ControlInputs.encodeMarketHours(action == Action.OPEN);
            case HALT, RESUME ->
                ControlInputs.encodeHalt(
                        target.isEmpty() ? Symbols.ALL : Symbols.encode(target), action == Action.HALT);
            case BLOCK, UNBLOCK ->
                ControlInputs.encodeKillSwitch(MemberRules.createDefault(target).getMemberId(), action == Action.BLOCK);
        };
    }
}
