package com.wakefield.wex.cli.admin.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventMergerTest {
    @Test
    void shouldKeepTheOrderOfASourceWhoseClockStepsBack() {
        assertThat(EventMerger.mergeSources(List.of(createEvents(10, 20, 15), createEvents(), createEvents(5, 12, 30))))
                .extracting(OrderEvent::timeNs)
                .containsExactly(5L, 10L, 12L, 20L, 15L, 30L);
    }

    private static List<OrderEvent> createEvents(long... timesNs) {
        return LongStream.of(timesNs)
                .mapToObj(timeNs -> OrderEvent.createNews(timeNs, 1, ""))
                .toList();
    }
}
