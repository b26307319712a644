package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class OrderExtensionTest extends EngineFixture {
    private static final Attributes SHORT_SALE =
            Attributes.NONE.withShortSale(ShortSale.SHORT).withAccount("A");

    @Test
    void shouldRestoreAttributesTheLatestOrderIdAndMemberNamesFromASnapshot() throws IOException {
        sendInput(ControlInputs.encodeMemberName(BUYER, "Müller & Co"));
        sendInput(encodeShortSale(1, TimeInForce.DAY));
        sendRequest(
                SELLER,
                Action.REPLACE,
                ACME,
                request -> request.firstOrderId(1).orderId(2).quantity(50).price(Prices.parse("10")));
        List<String> reports = new ArrayList<>();

        try (MatchingEngine restored = new MatchingEngine(
                report -> reports.add(report.reportType() + " #" + report.orderId() + Attributes.copyFrom(report)))) {
            Snapshots.read(restored, Snapshots.write(engine));
            new InputWriter(restored)
                    .sendRequest(
                            BUYER,
                            Action.ENTER,
                            ACME,
                            request -> request.orderId(7)
                                    .side(Side.BUY)
                                    .quantity(1)
                                    .price(Prices.parse("10")));
        }

        assertThat(reports)
                .containsExactly(
                        "ACCEPTED #7",
                        "FILLED #2 short_sale=short account=A contra_member=\"M?ller & Co\"",
                        "FILLED #7");
    }

    @Test
    void shouldReuseTheExtensionsOfClosedOrders() {
        sendInput(encodeShortSale(1, TimeInForce.DAY));
        closeTwoOrders(1);
        long initialBytes = engine.getNativeMemoryBytes();

        IntStream.range(2, 10_000).forEach(this::closeTwoOrders);

        // A busy book allocates a few kilobytes once.
        assertThat(engine.getNativeMemoryBytes() - initialBytes).isLessThan(1_000L * OrderExtensions.BYTES);
        engine.validateInvariants();
    }

    private void closeTwoOrders(int round) {
        sendInput(encodeShortSale(2L * round, TimeInForce.IOC));
        sendInput(encodeShortSale(2L * round + 1, TimeInForce.DAY));
        enterBuy(round, 100, "10");
    }

    private static DirectBuffer encodeShortSale(long orderId, TimeInForce timeInForce) {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Requests.allocateInput(input);
        input.session(SELLER)
                .loginNumber(1)
                .request()
                .action(Action.ENTER)
                .orderId(orderId)
                .symbol(ACME)
                .side(Side.SELL)
                .quantity(100)
                .price(Prices.parse("10"))
                .timeInForce(timeInForce);
        SHORT_SALE.setAsPayload(input);
        return frame;
    }
}
