package com.wakefield.wex.client.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class PortfolioTest {
    private static final long ACME = Symbols.encode("ACME");

    private final Portfolio portfolio = new Portfolio();

    @Test
    void shouldCountABrokenFillForAReplaceButNotForThePosition() {
        applyReport(ReportType.ACCEPTED, 1_000, 1_000);
        applyReport(ReportType.FILLED, 50, 950);
        applyReport(ReportType.FILLED, 900, 50);

        applyReport(ReportType.BROKEN, 900, 50);

        TrackedOrder order = portfolio.getOrders(ACME).get(0);
        assertThat(order.getExecutedQuantity()).isEqualTo(950);
        assertThat(order.getLeavesQuantity()).isEqualTo(50);
        assertThat(portfolio.getPosition(ACME)).isEqualTo(-50);
    }

    @Test
    void shouldNotReopenAnOrderWhoseLastFillIsBroken() {
        applyReport(ReportType.ACCEPTED, 100, 100);
        applyReport(ReportType.FILLED, 100, 0);

        applyReport(ReportType.BROKEN, 100, 0);

        assertThat(portfolio.getOrders()).isEmpty();
        assertThat(portfolio.getPositions()).isEmpty();
    }

    private void applyReport(ReportType type, int quantity, int leavesQuantity) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[ReportEncoder.BLOCK_LENGTH]);
        new ReportEncoder()
                .wrap(buffer, 0)
                .reportType(type)
                .session(1)
                .firstOrderId(1)
                .symbol(ACME)
                .side(Side.SELL)
                .quantity(quantity)
                .leavesQuantity(leavesQuantity);
        portfolio.applyReport(
                new ReportDecoder().wrap(buffer, 0, ReportEncoder.BLOCK_LENGTH, ReportEncoder.SCHEMA_VERSION));
    }
}
