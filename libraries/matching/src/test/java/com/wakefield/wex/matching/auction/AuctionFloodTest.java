package com.wakefield.wex.matching.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No test here journals a step after the first unless it says so, as if the replicas' disks had stalled. */
class AuctionFloodTest extends AuctionFixture {
    private static final int TRADE_COUNT = 4_000;

    @BeforeEach
    void collectOrders() {
        sendInput(AuctionInputs.encodePreOpen());
        enterSell(1, TRADE_COUNT, "10.00");
        LongStream.rangeClosed(1, TRADE_COUNT).forEach(orderId -> enterBuy(orderId, 1, "10.00"));
    }

    @Test
    void shouldEndAnAuctionAndAnswerAllCancelsHoweverManyArriveBetweenItsSteps() {
        openAndRunStep();
        int cancelCount = TRADE_COUNT / 8;
        List<String> reports = new ArrayList<>();

        for (int count = 0; count < cancelCount; count++) {
            reports.addAll(cancelBuy(TRADE_COUNT, 0));
        }

        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.OPEN);
        assertThat(engine.findBook(ACME).getVolume()).isEqualTo(TRADE_COUNT);
        assertThat(reports).filteredOn(report -> report.startsWith("NOT_OPEN")).hasSize(cancelCount);
    }

    @Test
    void shouldEndAnAuctionInsteadOfQueueingMassCancelsWithoutBound() {
        openAndRunStep();

        for (int count = 1; count <= 1 + TRADE_COUNT / MarketRules.MASS_CANCEL_STEP_SIZE; count++) {
            massCancelBuys(TRADE_COUNT + count, ACME);
        }

        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.OPEN);
        assertThat(engine.findBook(ACME).getVolume()).isEqualTo(TRADE_COUNT);
    }

    @Test
    void shouldOpenALaterSymbolWhileAMemberKeepsEnteringAndMassCancelingOrders() {
        sendInput(ControlInputs.encodeMarketHours(true));
        long orderId = TRADE_COUNT;

        for (int stepCount = 0; stepCount < 20; stepCount++) {
            for (int count = 0; count < 2 * AuctionRules.MAX_STEP_SIZE; count++) {
                enterBuy(++orderId, 1, "9.00");
            }
            massCancelBuys(++orderId, ACME);
            sendInput(AuctionInputs.encodeStep());
        }

        assertThat(engine.findBook(BOLT).getStatus()).isEqualTo(MarketStatus.OPEN);
    }
}
