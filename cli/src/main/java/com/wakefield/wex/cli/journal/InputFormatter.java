package com.wakefield.wex.cli.journal;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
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
        if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            return Optional.of(input.decode(orderDecoder))
                    .filter(order -> matchesSession(order.session())
                            && matchesSymbol(order.request().symbol()))
                    .map(InputFormatter::formatOrder);
        }
        return Optional.of(ControlInputText.describeInput(input))
                .filter(this::matchesFilter)
                .map(ControlInputText::text);
    }

    private boolean matchesFilter(ControlInputText input) {
        return matchesSession(input.session()) && (symbol == Symbols.ALL || symbol == input.symbol());
    }

    private boolean matchesSession(int inputSession) {
        return session == null || session == inputSession;
    }

    private boolean matchesSymbol(long inputSymbol) {
        return symbol == Symbols.ALL || inputSymbol == Symbols.ALL || symbol == inputSymbol;
    }

    private static String formatOrder(OrderInputDecoder order) {
        RequestDecoder request = order.request();
        StringBuilder text = new StringBuilder(EnumNames.format(request.action()))
                .append(" session=")
                .append(order.session())
                .append(" symbol=")
                .append(ControlInputText.formatSymbol(request.symbol()));
        appendUnlessZero(text, "order_id", request.orderId());
        appendUnlessZero(text, "first_order_id", request.firstOrderId());
        if (request.action() == Action.ENTER) {
            text.append(" side=").append(EnumNames.format(request.side()));
            text.append(" type=").append(EnumNames.format(request.orderType()));
            text.append(" time_in_force=").append(EnumNames.format(request.timeInForce()));
            text.append(OrderFlags.isPostOnly(request.flags()) ? " post_only=true" : "");
            SelfTradePrevention prevention = OrderFlags.getSelfTradePrevention(request.flags());
            if (prevention != SelfTradePrevention.NONE) {
                text.append(" self_trade_prevention=").append(EnumNames.format(prevention));
            }
        }
        text.append(OrderFlags.coversAllSessions(request.flags()) ? " all_sessions=true" : "");
        int sideMask = SideMasks.decodeFlags(request.flags());
        text.append(sideMask == SideMasks.ALL ? "" : " side_mask=" + sideMask);
        appendUnlessZero(text, "quantity", request.quantity());
        if (request.price() != 0) {
            text.append(" price=").append(Prices.format(request.price()));
        }
        appendUnlessZero(text, "request_id", request.requestId());
        appendUnlessZero(text, "login_number", order.loginNumber());
        appendUnlessZero(text, "queued_us", order.queuedUs());
        return text.append(Booleans.decode(order.knownDuplicate()) ? " known_duplicate=true" : "")
                .append(new AttributeDecoder().wrap(order))
                .toString();
    }

    private static void appendUnlessZero(StringBuilder text, String key, long value) {
        if (value != 0) {
            text.append(' ').append(key).append('=').append(value);
        }
    }
}
