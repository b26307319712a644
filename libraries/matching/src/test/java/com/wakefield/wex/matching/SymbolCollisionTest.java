package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.book.BookTable;
import com.wakefield.wex.matching.book.NativeMemory;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;

class SymbolCollisionTest extends EngineFixture {
    // These have the same hash.
    private static final long FIRST = Symbols.encode("KRZPG");
    private static final long SECOND = Symbols.encode("NFWBE");

    @Test
    void shouldCorrectACandidateIndex() {
        try (NativeMemory memory = new NativeMemory()) {
            BookTable table = new BookTable(memory);
            table.addBook(FIRST);
            assertThat(table.findCandidateIndex(SECOND)).isZero();
            assertThat(table.verifyCandidateIndex(SECOND, 0)).isEqualTo(BookTable.NOT_LISTED);

            table.addBook(SECOND);

            assertThat(table.verifyCandidateIndex(SECOND, 0)).isOne();
            assertThat(table.verifyCandidateIndex(FIRST, 0)).isZero();
        }
    }

    @Test
    void shouldKeepTheOrdersOfSymbolsWithOneHashApart() {
        inputs.listSymbol(FIRST);
        enterLimitOrder(FIRST, Side.BUY, 1);
        assertThat(enterLimitOrder(SECOND, Side.SELL, 1))
                .singleElement()
                .asString()
                .containsIgnoringCase("rejected");

        inputs.listSymbol(SECOND);
        enterLimitOrder(SECOND, Side.SELL, 2);

        assertThat(engine.getRestingOrderCount()).isEqualTo(2);
    }

    private List<String> enterLimitOrder(long symbol, Side side, long orderId) {
        return enterOrder(symbol, side, orderId, 100, "10.00", TimeInForce.DAY);
    }
}
