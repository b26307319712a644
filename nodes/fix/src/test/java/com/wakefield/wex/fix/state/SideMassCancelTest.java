package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestInitiator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The partitions run a mass cancel with a Side. */
class SideMassCancelTest extends SideMassCancelTestBase {
    @Override
    void restartShard() {
        exchange.restartFixShardWithEmptyDisks();
    }

    @Override
    int getOverlappingRequestCount() {
        return 3;
    }

    @Test
    void shouldKeepEveryCoveredOrderFromTradingOnceTheFirstIsCanceled() {
        int orderCount = 5_000;
        TestInitiator seller = exchange.logOn("fix-2");
        IntStream.range(0, orderCount).forEach(index -> member.enterOrder("11=" + index));

        member.send("35=q|11=A|530=1|55=ACME|54=1");
        member.expectMessage("150=4|11=ACME bid");
        seller.sendOrder("11=sell|54=2|59=3");

        IntStream.range(0, orderCount).forEach(index -> member.expectMessage("150=4|14=0"));
        member.expectMessage("35=r|11=A|533=" + (orderCount + 1));
    }

    @Test
    void shouldAcceptTheOtherSidesOrdersMeanwhile() {
        int orderCount = 2_000;
        IntStream.range(0, orderCount).forEach(index -> member.enterOrder("11=" + index));

        member.send("35=q|11=A|530=1|55=ACME|54=1");
        member.sendOrder("11=B|54=2|44=12");

        assertThat(member.readMessagesFor(1_000))
                .filteredOn(report -> "B".equals(report.get(FIX44Tags.ClOrdID)))
                .extracting(report -> report.get(FIX44Tags.ExecType))
                .containsExactly("0");
    }

    @Test
    void shouldCancelOnlyShortSalesAfterALostJournal() {
        restartShard();
        member.logOnWithReset();
        IntStream.range(0, 4).forEach(index -> member.expectMessage("150=0"));

        member.send("35=q|11=A|530=7|54=5");

        member.expectMessage("150=4|54=5");
        member.expectMessage("35=r|533=1");
    }
}
