package com.wakefield.wex.matching.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.matching.EngineFixture;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** The reference price is $10.00, and match IDs are 1007, 2007 and so on. */
class TradeBreakTest extends EngineFixture {
    @Test
    void shouldTellBothMembersAndReopenNoOrder() {
        enterBuy(1, 100, "10.00");
        enterSell(1, 30, "10.00");

        assertThat(sendInput(encodeBreak(1_007)))
                .containsExactly("BROKEN #1 30@10.00 leaves=70", "BROKEN #1 30@10.00 leaves=0");
        assertThat(bookChanges).endsWith("broken match=1007");
        assertThat(engine.findBook(ACME).getVolume()).isZero();
        assertThat(replaceBuy(1, 2, 100, "10.00")).containsExactly("REPLACED #2 100@10.00 leaves=70");
    }

    @Test
    void shouldMoveTheCollarBackToTheLastUnbrokenTrade() {
        tradeAt(1, "10.10");
        tradeAt(2, "10.20");
        tradeAt(3, "0.01");
        sendInput(ControlInputs.encodeSymbolRules(ACME, 0, 1_000));
        assertThat(enterBuy(4, 1, "10.00")).containsExactly("REJECTED #4 PRICE_COLLAR");

        List<Integer> lastPrices = List.of(2_007, 3_007, 1_007).stream()
                .map(matchId -> {
                    sendInput(encodeBreak(matchId));
                    return engine.findBook(ACME).getLastOrReferencePrice();
                })
                .toList();

        assertThat(lastPrices).map(Prices::format).containsExactly("0.01", "10.10", "10.00");
        assertThat(enterBuy(5, 1, "10.00")).containsExactly("ACCEPTED #5 1@10.00 leaves=1");
    }

    @Test
    void shouldIgnoreABreakThatPrecedesAnotherInItsLookupButNotInTheJournal() {
        tradeAt(1, "10.10");
        tradeAt(2, "10.20");
        DirectBuffer first = encodeBreak(1_007);
        DirectBuffer outdated = encodeBreak(2_007);
        sendInput(first);

        assertThat(sendInput(outdated)).isEmpty();
        assertThat(sendInput(first)).isEmpty();
        assertThat(engine.getBrokenMatchIds()).containsExactly(1_007L);
    }

    @Test
    void shouldBreakTheWholeCrossOfAnAuctionInTheFeed() {
        sendInput(AuctionInputs.encodePreOpen());
        tradeAt(1, "10.00");
        tradeAt(2, "10.00");
        sendInput(ControlInputs.encodeMarketHours(true));
        sendInput(AuctionInputs.encodeStep());

        sendInput(encodeBreak(1_007));

        assertThat(bookChanges).endsWith("broken match=2007");
        assertThat(engine.findBook(ACME).getVolume()).isEqualTo(100);
    }

    @Test
    void shouldRefuseToEncodeEveryTruncationOfTheFills() {
        tradeAt(1, "10.00");
        TradeBreak valid = TradeBreak.decode(new Frame().wrap(encodeBreak(1_007), 0));

        for (int length = 0; length < valid.fills().length(); length += 2) {
            TradeBreak truncated =
                    new TradeBreak(1, valid.previous(), 0, valid.fills().substring(0, length));
            assertThatThrownBy(truncated::encodeInput).isInstanceOf(ProtocolException.class);
        }
    }

    private void tradeAt(long orderId, String price) {
        enterBuy(orderId, 100, price);
        enterSell(orderId, 100, price);
    }
}
