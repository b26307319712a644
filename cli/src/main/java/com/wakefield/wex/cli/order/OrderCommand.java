package com.wakefield.wex.cli.order;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wex order}. */
@Command(
        name = "order",
        description = {
            "Trades by hand, and prints the reports.",
            "A request logs in, unless the session is in use, and is audited. New orders get the session's next ID."
        },
        subcommands = ReportsCommand.class)
public final class OrderCommand {
    private static final Side[] SIDES = {Side.BUY, Side.SELL};
    private static final TimeInForce[] TIMES_IN_FORCE = {
        TimeInForce.DAY, TimeInForce.IOC, TimeInForce.FOK, TimeInForce.ON_OPEN, TimeInForce.ON_CLOSE
    };

    @Command(name = "enter", description = "Enters an order.")
    void enterOrder(
            @Mixin OperatorLogin login,
            @Parameters(paramLabel = "buy|sell") String sideText,
            @Parameters(paramLabel = "QUANTITY") int quantity,
            @Parameters(paramLabel = "SYMBOL") String symbolText,
            @Parameters(paramLabel = "PRICE", description = "The limit in dollars, or 'market'.") String priceText,
            @Option(
                            names = "--time-in-force",
                            paramLabel = "day|ioc|fok|on-open|on-close",
                            description =
                                    "Default: day. A day market order rests only while its symbol collects for an auction.")
                    @Nullable
                    String timeInForceText,
            @Mixin EnterOptions options) {
        int flags = options.parseFlags();
        Attributes attributes = options.parseAttributes();
        Side side = EnumNames.parse(sideText, SIDES);
        long symbol = Symbols.encode(symbolText);
        boolean market = priceText.equalsIgnoreCase("market");
        TimeInForce timeInForce = EnumNames.parse(requireNonNullElse(timeInForceText, "day"), TIMES_IN_FORCE);
        if (market) {
            login.sendOrder((session, orderId) ->
                    session.enterMarket(orderId, symbol, side, quantity, timeInForce, flags, attributes));
        } else {
            int price = Prices.parse(priceText);
            login.sendOrder((session, orderId) ->
                    session.enter(orderId, symbol, side, quantity, price, timeInForce, flags, attributes));
        }
    }

    @Command(name = "replace", description = "Gives an order a new total quantity and price.")
    void replaceOrder(
            @Mixin OperatorLogin login,
            @Parameters(paramLabel = "ORDER_ID", description = "The ID with which the order was entered.")
                    long firstOrderId,
            @Parameters(paramLabel = "QUANTITY", description = "The new total, earlier fills included.") int quantity,
            @Parameters(paramLabel = "SYMBOL") String symbolText,
            @Parameters(paramLabel = "PRICE", description = "The limit in dollars.") String priceText) {
        long symbol = Symbols.encode(symbolText);
        int price = Prices.parse(priceText);
        login.sendOrder((session, orderId) -> session.replace(orderId, firstOrderId, symbol, quantity, price));
    }

    @Command(name = "cancel", description = "Cancels an order, or a part of it.")
    void cancelOrder(
            @Mixin OperatorLogin login,
            @Parameters(paramLabel = "ORDER_ID", description = "The order's first or latest ID.") long firstOrderId,
            @Parameters(paramLabel = "SYMBOL") String symbolText,
            @Option(
                            names = "--reduce-to",
                            paramLabel = "QUANTITY",
                            description = "The total that remains, earlier fills included.")
                    int quantity) {
        long symbol = Symbols.encode(symbolText);
        login.sendCancel(session -> session.reduce(firstOrderId, symbol, quantity));
    }

    @Command(name = "mass-cancel", description = "Cancels the session's orders in one symbol, or in all.")
    void cancelAllOrders(
            @Mixin OperatorLogin login,
            @Option(names = "--all-sessions", description = "Also those of the member's other sessions.")
                    boolean coversAllSessions,
            @Parameters(paramLabel = "SYMBOL", arity = "0..1") @Nullable String symbolText) {
        login.requireExplicitSession();
        long symbol = symbolText == null ? Symbols.ALL : Symbols.encode(symbolText);
        login.sendCancel(
                coversAllSessions
                        ? session -> session.massCancelAllSessions(symbol)
                        : session -> session.massCancel(symbol));
    }
}
