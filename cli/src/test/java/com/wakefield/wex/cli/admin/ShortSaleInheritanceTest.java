package com.wakefield.wex.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.MarketCommand.Action;
import com.wakefield.wex.config.market.RenamedSymbolsFile.Rename;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A has triggered Rule 201 today, and B has not. The books change as a matcher's would. */
class ShortSaleInheritanceTest {
    private final List<Rename> renames = new ArrayList<>();
    private final Map<String, SymbolStatus> books = new HashMap<>();

    @BeforeEach
    void listSymbols() {
        setBook("A", false, true, true);
        setBook("B", false, false, false);
    }

    @Test
    void shouldFollowASecurityThroughTwoRenames() {
        renameSymbol("A", "C");
        renameSymbol("C", "D");

        assertThat(listRestrictedToday()).containsExactly("D");
        assertThat(listRestrictedOnNextDay(true)).containsExactly("D");
    }

    @Test
    void shouldFollowTwoSecuritiesThatSwapTheirSymbols() {
        renameSymbol("A", "T");
        renameSymbol("B", "A");
        renameSymbol("T", "B");

        assertThat(listRestrictedToday()).containsExactly("B");
        assertThat(listRestrictedOnNextDay(true)).containsExactly("B");
    }

    @Test
    void shouldAttributeATriggerAfterARenameToTheSymbolsNewSecurity() {
        setBook("A", false, false, false);
        renameSymbol("A", "C");
        renameSymbol("B", "A");
        setBook("A", false, true, true);

        assertThat(listRestrictedOnNextDay(true)).containsExactly("A");
    }

    @Test
    void shouldLetABreakLiftTheRestrictionOfASymbolThatWasRenamedBack() {
        renameSymbol("A", "C");
        assertThat(createInheritance().listRenameCommands("C", "A")).isEmpty();
        renameSymbol("C", "A");
        assertThat(listRestrictedOnNextDay(true)).containsExactly("A");

        setBook("A", false, false, false);

        assertThat(listRestrictedOnNextDay(true)).isEmpty();
    }

    @Test
    void shouldLiftTheRestrictionOfARelistedSymbolOnlyForAnotherSecurity() {
        List<MarketCommand> lift = List.of(new MarketCommand(Action.LIFT_SHORT_SALE_RESTRICTION, "A"));
        setBook("A", true, true, true);
        assertThat(createInheritance().listListingCommands("A", false)).isEmpty();
        assertThat(createInheritance().listListingCommands("A", true)).isEqualTo(lift);

        renameSymbol("A", "C");

        assertThat(createInheritance().listListingCommands("A", false)).isEqualTo(lift);
    }

    @Test
    void shouldUseUpThePreviousDaysRestrictionOnlyOnADayWithOrders() {
        setBook("A", false, true, false);

        assertThat(listRestrictedOnNextDay(false)).containsExactly("A");
        assertThat(listRestrictedOnNextDay(true)).isEmpty();
    }

    @Test
    void shouldReadTheOldBookForARenameThatRecordsNoTriggeredSymbol() {
        renameSymbol("A", "C");
        renames.set(0, new Rename("A", "C", false));

        assertThat(listRestrictedOnNextDay(true)).containsExactly("C");
    }

    private void renameSymbol(String oldSymbol, String newSymbol) {
        ShortSaleInheritance inheritance = createInheritance();
        renames.removeIf(rename -> rename.newSymbol().equals(oldSymbol));
        renames.add(new Rename(oldSymbol, newSymbol, false, inheritance.findTriggeredSymbol(oldSymbol, newSymbol)));
        setDelisted(oldSymbol, true);
        setDelisted(newSymbol, false);
        for (MarketCommand command : inheritance.listRenameCommands(oldSymbol, newSymbol)) {
            setBook(command.target(), false, command.action() == Action.RESTRICT_SHORT_SALES, false);
        }
    }

    private List<String> listRestrictedToday() {
        return books.keySet().stream()
                .filter(symbol ->
                        !books.get(symbol).delisted() && books.get(symbol).restrictsShortSales())
                .toList();
    }

    private List<String> listRestrictedOnNextDay(boolean hasDayHadOrders) {
        return books.keySet().stream()
                .filter(symbol -> !books.get(symbol).delisted())
                .filter(symbol -> createInheritance().isRestrictedOnNextDay(symbol, hasDayHadOrders))
                .toList();
    }

    private ShortSaleInheritance createInheritance() {
        return new ShortSaleInheritance(renames, books.values().stream());
    }

    private void setDelisted(String symbol, boolean isDelisted) {
        SymbolStatus book = books.get(symbol);
        setBook(
                symbol,
                isDelisted,
                book != null && book.restrictsShortSales(),
                book != null && book.restrictsNextDaysShortSales());
    }

    private void setBook(String symbol, boolean isDelisted, boolean isRestricted, boolean isTriggered) {
        books.put(
                symbol,
                new SymbolStatus(
                        Symbols.encode(symbol),
                        MarketStatus.CLOSED,
                        false,
                        HaltReason.NONE,
                        isDelisted,
                        0,
                        0,
                        1,
                        1,
                        1,
                        0,
                        0,
                        isRestricted,
                        isTriggered));
    }
}
