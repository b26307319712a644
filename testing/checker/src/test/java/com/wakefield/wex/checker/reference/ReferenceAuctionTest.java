package com.wakefield.wex.checker.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Examples worked out from the rules. The reference is $10.00, and the collar is from $9.00 to $11.00. */
class ReferenceAuctionTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            most shares                 | B300@10.20 B100@10.00 S100@10.00 S200@10.10 S50@10.20 | 300@10.10
            smallest surplus            | B100@10.30 B50@10.10 S100@10.10 S20@10.30             | 100@10.30
            highest with a buy surplus  | B200@10.30 S100@9.90                                  | 100@10.30
            lowest with a sell surplus  | B100@10.30 S200@9.90                                  | 100@9.90
            both sides, above reference | B100@10.50 B50@10.20 S100@10.10 S50@10.40             | 100@10.20
            both sides, below reference | B100@9.90 B50@9.60 S100@9.50 S50@9.80                 | 100@9.80
            no surplus, reference       | B100@10.30 S100@9.90                                  | 100@10.00
            no surplus, nearest         | B100@10.30 S100@10.10                                 | 100@10.10
            only market orders          | B100@0 S70@0                                          | 70@10.00
            market order against limits | B150@0 S100@10.10 S100@10.20                          | 150@10.20
            limits beyond the collar    | B200@12.00 S100@8.00                                  | 100@10.00
            bound of the collar         | B100@11.00 S100@11.00                                 | 100@11.00
            most shares in the collar   | B300@12.00 S100@10.50 S200@11.01                      | 100@10.50
            no crossing                 | B100@9.99 S100@10.01                                  | 0@10.00
            crossing beyond the collar  | B100@12.00 S100@11.01                                 | 0@10.00
            """)
    void shouldChooseThePrice(String rule, String orders, String expected) {
        ReferenceAuction.Candidate result = planAuction(orders).getResult();

        assertThat(result.getTradedQuantity() + "@" + Prices.format(result.price()))
                .isEqualTo(expected);
    }

    @Test
    void shouldPairMarketOrdersFirstThenByPriceThenByTime() {
        ReferenceAuction auction = planAuction("B50@10.00 B50@10.10 B50@0 B50@10.00 S120@10.00 S60@0");

        assertThat(auction.getTrades())
                .map(trade -> trade.buy().order().orderId + "x" + trade.sell().order().orderId + " " + trade.quantity())
                .containsExactly("3x6 50", "2x6 10", "2x5 40", "1x5 50", "4x5 30");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            B300@12.00 S100@10.50 S200@11.01 | true
            B100@11.01 S100@11.01            | true
            B300@12.00 S100@10.50 S200@12.01 | false
            B300@0 S100@10.50 S200@11.01     | false
            """)
    void shouldTellWhetherTheCollarLeavesTheBookCrossed(String orders, boolean expected) {
        assertThat(planAuction(orders).leavesBookCrossed()).isEqualTo(expected);
    }

    /** Each word is a side, a quantity and a price, which is 0 for a market order. IDs count from 1. */
    private static ReferenceAuction planAuction(String text) {
        List<ReferenceOrder> orders = new ArrayList<>();
        for (String word : text.split(" ", -1)) {
            String[] terms = word.substring(1).split("@", -1);
            Side side = word.startsWith("B") ? Side.BUY : Side.SELL;
            ReferenceOrder order = new ReferenceOrder(
                    1, orders.size() + 1, side, Prices.parse(terms[1]), Integer.parseInt(terms[0]), 0);
            order.exchangeOrderId = order.orderId;
            orders.add(order);
        }
        return new ReferenceAuction(orders, Prices.parse("10.00"), Prices.parse("1.00"));
    }
}
