package com.wakefield.wex.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NextDayPlanTest {
    @ParameterizedTest
    @CsvSource({"false, 120000", "true, 100000"})
    void shouldUseTheLastTradeOnlyOfABookThatIsListed(boolean isDelisted, int expectedPrice) {
        SymbolStatus status = new SymbolStatus(
                Symbols.encode("ACME"),
                MarketStatus.CLOSED,
                false,
                HaltReason.NONE,
                isDelisted,
                3,
                1,
                10_0000,
                12_0000,
                10_0000,
                0,
                0,
                false,
                false);

        assertThat(NextDayPlan.getClosingPrice(new Listing("ACME", 10_0000, 1, 0), status))
                .isEqualTo(expectedPrice);
    }
}
