package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TradingStatusTest extends EngineFixture {
    @Test
    void shouldKeepADelistedSymbolClosed() {
        sendInput(ControlInputs.encodeMarketHours(false));
        sendInput(ControlInputs.encodeDelisting(ACME, true));
        sendInput(ControlInputs.encodeMarketHours(true));

        assertThat(enterBuy(1, 100, "10.00")).containsExactly("REJECTED #1 UNKNOWN_SYMBOL");
        assertThat(bookChanges).containsExactly("ACME CLOSED at 1", "BOLT CLOSED at 1", "BOLT OPEN at 2");
    }

    @Test
    void shouldKeepTheReferencePriceOfTheCloseUntilTheNextClose() {
        sendInput(ControlInputs.encodeReferencePrice(ACME, 100));
        sendInput(ControlInputs.encodeReferencePrice(BOLT, 200));
        sendInput(ControlInputs.encodeMarketHours(false));
        sendInput(ControlInputs.encodeReferencePrice(ACME, 50));
        sendInput(ControlInputs.encodeDelisting(BOLT, true));
        sendInput(ControlInputs.encodeMarketHours(false));

        assertThat(engine.getBooks())
                .extracting(book -> book.referencePriceAtClose)
                .containsExactly(100, 200);

        sendInput(ControlInputs.encodeMarketHours(true));
        sendInput(ControlInputs.encodeMarketHours(false));
        assertThat(engine.getBooks())
                .extracting(book -> book.referencePriceAtClose)
                .containsExactly(50, 0);
    }

    @Test
    void shouldCenterTheCollarOnANewReferencePriceUntilTheNextTrade() {
        sendInput(ControlInputs.encodeSymbolRules(ACME, 0, 500));
        enterBuy(1, 100, "10.00");
        enterSell(1, 100, "10.00");

        sendInput(ControlInputs.encodeReferencePrice(ACME, Prices.parse("1.0005")));

        assertThat(enterBuy(2, 100, "1.06")).containsExactly("REJECTED #2 PRICE_COLLAR");
        enterBuy(3, 100, "1.05");
        enterSell(2, 100, "1.05");
        assertThat(enterBuy(4, 100, "1.06")).containsExactly("ACCEPTED #4 100@1.06 leaves=100");
    }

    @Test
    void shouldAcceptOnlyCancelsInAHaltedSymbol() {
        enterBuy(1, 100, "10.00");
        sendInput(ControlInputs.encodeHalt(ACME, true));

        assertThat(enterSell(2, 100, "10.00")).containsExactly("REJECTED #2 HALTED");
        assertThat(replaceBuy(1, 3, 100, "10.01")).containsExactly("REJECTED #3 HALTED");
        assertThat(cancelBuy(1, 60)).containsExactly("CANCELED #1 40@10.00 leaves=60");
        assertThat(enterOrder(BOLT, Side.BUY, 4, 1, "1.00", TimeInForce.DAY))
                .containsExactly("ACCEPTED #4 1@1.00 leaves=1");

        sendInput(ControlInputs.encodeHalt(ACME, false));
        assertThat(enterSell(5, 60, "10.00")).endsWith("FILLED #5 60@10.00 leaves=0");
    }

    @Test
    void shouldKeepASymbolHaltedWhenTheMarketResumesAndPublishOnlyChanges() {
        sendInput(ControlInputs.encodeHalt(ACME, true));
        sendInput(ControlInputs.encodeHalt(Symbols.ALL, true));
        sendInput(ControlInputs.encodeHalt(Symbols.ALL, true));
        sendInput(ControlInputs.encodeHalt(Symbols.ALL, false));

        assertThat(bookChanges).containsExactly("ACME HALTED at 1", "BOLT HALTED at 1", "BOLT OPEN at 2");
    }

    @Test
    void shouldExpireAllOrdersInBoundedStepsAtTheClose() {
        IntStream.rangeClosed(1, 257).forEach(orderId -> enterBuy(orderId, 100, "10.00"));
        enterSell(1, 100, "11.00");

        assertThat(sendInput(ControlInputs.encodeMarketHours(false))).hasSize(256);
        assertThat(sendInput(ControlInputs.encodeMarketHours(false))).isEmpty();
        assertThat(enterSell(2, 100, "10.00")).containsExactly("REJECTED #2 MARKET_CLOSED");
        assertThat(continueMassCancel())
                .containsExactly(
                        "CANCELED #257 100@10.00 leaves=0 MARKET_CLOSED", "MASS_CANCELED #0 count=257 MARKET_CLOSED");
        assertThat(continueMassCancel()).endsWith("MASS_CANCELED #0 count=1 MARKET_CLOSED");
        assertThat(engine.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldNotOpenAClosedMarketByResumingOrListing() {
        long newSymbol = Symbols.encode("NEW");
        sendInput(ControlInputs.encodeMarketHours(false));
        sendInput(ControlInputs.encodeHalt(Symbols.ALL, false));
        inputs.listSymbol(newSymbol);

        assertThat(engine.getBooks()).extracting(OrderBook::getStatus).containsOnly(MarketStatus.CLOSED);
    }

    @Test
    void shouldKeepCommandIdsInASnapshot() throws IOException {
        sendInput(ControlInputs.encodeAudit(7, "operator", "halt ACME"));

        try (MatchingEngine restored = new MatchingEngine(report -> {})) {
            Snapshots.read(restored, Snapshots.write(engine));
            assertThat(restored.hasCommand(7)).isTrue();
            assertThat(restored.hasCommand(8)).isFalse();
        }
    }
}
