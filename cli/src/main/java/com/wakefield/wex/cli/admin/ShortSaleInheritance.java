package com.wakefield.wex.cli.admin;

import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.MarketCommand.Action;
import com.wakefield.wex.config.market.RenamedSymbolsFile.Rename;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.Symbols;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Makes Rule 201 follow a security through renames and into the next day. A matcher keeps that state by symbol, also
 * after the security has left it.
 */
final class ShortSaleInheritance {
    private final Map<String, Rename> renamesByNewSymbol = new HashMap<>();
    private final Map<String, SymbolStatus> booksBySymbol = new HashMap<>();

    ShortSaleInheritance(List<Rename> renames, Collection<PartitionStatus> statuses) {
        this(renames, statuses.stream().flatMap(status -> status.symbols().stream()));
    }

    ShortSaleInheritance(List<Rename> renames, Stream<SymbolStatus> books) {
        renames.forEach(rename -> renamesByNewSymbol.put(rename.newSymbol(), rename));
        books.forEach(book -> booksBySymbol.put(Symbols.decode(book.symbol()), book));
    }

    /** Returns the {@link Rename#triggeredSymbol} for a rename. */
    String findTriggeredSymbol(String oldSymbol, String newSymbol) {
        return returnsToTriggeredBook(oldSymbol, newSymbol)
                ? Rename.NOT_TRIGGERED
                : findTriggeredBook(oldSymbol).orElse(Rename.NOT_TRIGGERED);
    }

    /** Returns the commands that give the book of {@code newSymbol} today's restriction of {@code oldSymbol}. */
    List<MarketCommand> listRenameCommands(String oldSymbol, String newSymbol) {
        if (returnsToTriggeredBook(oldSymbol, newSymbol)) {
            return List.of();
        }
        List<MarketCommand> commands = new ArrayList<>(listLiftCommands(newSymbol));
        if (testBook(oldSymbol, SymbolStatus::restrictsShortSales)) {
            commands.add(new MarketCommand(Action.RESTRICT_SHORT_SALES, newSymbol));
        }
        return commands;
    }

    /** A listing undoes a delisting, unless it is a new issue or the symbol's security has another name now. */
    List<MarketCommand> listListingCommands(String symbol, boolean isNewIssue) {
        boolean isRenamed = renamesByNewSymbol.values().stream()
                .anyMatch(rename -> symbol.equals(rename.oldSymbol()) || symbol.equals(rename.triggeredSymbol()));
        return isNewIssue || isRenamed ? listLiftCommands(symbol) : List.of();
    }

    /** A day without orders, such as a wrong date or a holiday, does not use up a restriction. */
    boolean isRestrictedOnNextDay(String symbol, boolean hasDayHadOrders) {
        Rename rename = renamesByNewSymbol.get(symbol);
        // Until the matchers have adopted a rename, the security is in its old book.
        String bookSymbol = rename == null || testBook(symbol, book -> !book.delisted()) ? symbol : rename.oldSymbol();
        return findInheritedTrigger(symbol).isPresent()
                || testBook(
                        bookSymbol,
                        hasDayHadOrders
                                ? SymbolStatus::restrictsNextDaysShortSales
                                : SymbolStatus::restrictsShortSales);
    }

    private List<MarketCommand> listLiftCommands(String symbol) {
        return testBook(symbol, book -> book.delisted() && book.restrictsShortSales())
                ? List.of(new MarketCommand(Action.LIFT_SHORT_SALE_RESTRICTION, symbol))
                : List.of();
    }

    /** That book still counts the triggering trades, so their breaks can lift the restriction. */
    private boolean returnsToTriggeredBook(String oldSymbol, String newSymbol) {
        return findTriggeredBook(oldSymbol).filter(newSymbol::equals).isPresent() && isTriggered(newSymbol);
    }

    /** Returns the symbol under which the security that is now {@code symbol} has triggered the rule today. */
    private Optional<String> findTriggeredBook(String symbol) {
        return findInheritedTrigger(symbol).or(() -> Optional.of(symbol).filter(this::isTriggered));
    }

    private Optional<String> findInheritedTrigger(String symbol) {
        return Optional.ofNullable(renamesByNewSymbol.get(symbol))
                .flatMap(rename -> rename.triggeredSymbol().isEmpty()
                        ? Optional.of(rename.oldSymbol()).filter(this::isTriggered)
                        : Optional.of(rename.triggeredSymbol()).filter(unused -> rename.isTriggered()));
    }

    private boolean isTriggered(String symbol) {
        return testBook(symbol, SymbolStatus::restrictsNextDaysShortSales);
    }

    private boolean testBook(String symbol, Predicate<SymbolStatus> test) {
        SymbolStatus book = booksBySymbol.get(symbol);
        return book != null && test.test(book);
    }
}
