package com.wakefield.wex.cli.journal;

import com.wakefield.wex.config.EnumNames;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.ListSymbolInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Formats the journal inputs that match a filter. */
final class InputFormatter {
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private final @Nullable Integer session;
    private final long symbol;

    /** A null {@code session} matches every session, and {@link Symbols#ALL} every symbol. */
    InputFormatter(@Nullable Integer session, long symbol) {
        this.session = session;
        this.symbol = symbol;
    }

    Optional<String> formatInput(Frame input) {
        return switch (input.getType()) {
            case OrderInputDecoder.TEMPLATE_ID ->
                Optional.of(input.decode(orderDecoder))
                        .filter(order -> matchesSession(order.session())
                                && matchesSymbol(order.request().symbol()))
                        .map(InputFormatter::formatOrder);
            case LoginInputDecoder.TEMPLATE_ID ->
                Optional.of(input.decode(new LoginInputDecoder()))
                        .filter(login -> matchesSession(login.session()) && symbol == Symbols.ALL)
                        .map(login -> "login session=" + login.session() + " login_number=" + login.loginNumber());
            case ListSymbolInputDecoder.TEMPLATE_ID ->
                Optional.of(input.decode(new ListSymbolInputDecoder()))
                        .filter(listing -> session == null && matchesSymbol(listing.symbol()))
                        .map(listing -> "list-symbol symbol=" + Symbols.decode(listing.symbol()) + " reference_price="
                                + Prices.format(listing.referencePrice()));
            default ->
                session == null && symbol == Symbols.ALL ? Optional.of(formatControlInput(input)) : Optional.empty();
        };
    }

    private boolean matchesSession(int inputSession) {
        return session == null || session == inputSession;
    }

    private boolean matchesSymbol(long inputSymbol) {
        return symbol == Symbols.ALL || inputSymbol == Symbols.ALL || symbol == inputSymbol;
    }

    private static String formatControlInput(Frame input) {
        return switch (input.getType()) {
            case StartDayInputDecoder.TEMPLATE_ID -> {
                StartDayInputDecoder day = input.decode(new StartDayInputDecoder());
                yield "start-day trading_day=" + day.tradingDay() + " partition=" + day.partition() + " rules_version="
                        + day.rulesVersion() + " max_open_orders_per_session=" + day.maxOpenOrdersPerSession();
            }
            case LinkProgressInputDecoder.TEMPLATE_ID -> {
                LinkProgressInputDecoder progress = input.decode(new LinkProgressInputDecoder());
                yield "link-progress link_id=" + progress.linkId() + " link_sequence=" + progress.linkSequence();
            }
            case ContinueInputDecoder.TEMPLATE_ID -> "continue-mass-cancel";
            default -> "unknown type=" + input.getType() + " length=" + input.getLength();
        };
    }

    private static String formatOrder(OrderInputDecoder order) {
        RequestDecoder request = order.request();
        StringBuilder text = new StringBuilder(EnumNames.format(request.action()))
                .append(" session=")
                .append(order.session())
                .append(" symbol=")
                .append(request.symbol() == Symbols.ALL ? "*" : Symbols.decode(request.symbol()));
        appendUnlessZero(text, "order_id", request.orderId());
        appendUnlessZero(text, "first_order_id", request.firstOrderId());
        if (request.action() == Action.ENTER) {
            text.append(" side=").append(EnumNames.format(request.side()));
            text.append(" type=").append(EnumNames.format(request.orderType()));
            text.append(" time_in_force=").append(EnumNames.format(request.timeInForce()));
        }
        appendUnlessZero(text, "quantity", request.quantity());
        if (request.price() != 0) {
            text.append(" price=").append(Prices.format(request.price()));
        }
        appendUnlessZero(text, "request_id", request.requestId());
        appendUnlessZero(text, "login_number", order.loginNumber());
        appendUnlessZero(text, "queued_us", order.queuedUs());
        return text.append(Booleans.decode(order.knownDuplicate()) ? " known_duplicate=true" : "")
                .toString();
    }

    private static void appendUnlessZero(StringBuilder text, String key, long value) {
        if (value != 0) {
            text.append(' ').append(key).append('=').append(value);
        }
    }
}
