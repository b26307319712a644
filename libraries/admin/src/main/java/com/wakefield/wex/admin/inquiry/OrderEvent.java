package com.wakefield.wex.admin.inquiry;

import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Locale;

/**
 * What the exchange told a session about an order. A field that does not apply is 0 or empty.
 *
 * @param request the action of the request that this answers
 * @param report a {@link ReportType}, in lower case like the other names. A FIX session also has "voided", "reinstated"
 *     and "news"
 */
public record OrderEvent(
        long timeNs,
        int session,
        String request,
        String report,
        String reason,
        long orderId,
        long firstOrderId,
        String clOrdId,
        String origClOrdId,
        long symbol,
        String side,
        int quantity,
        int price,
        int leavesQuantity,
        long exchangeOrderId,
        long matchId) {

    private static final String NEWS = "news";

    /** Returns the event of a FIX News message, with its {@code text} as the reason. */
    public static OrderEvent createNews(long timeNs, int session, String text) {
        return new OrderEvent(timeNs, session, "", NEWS, text, 0, 0, "", "", 0, "", 0, 0, 0, 0, 0);
    }

    public static OrderEvent copyFrom(ReportDecoder report) {
        return new OrderEvent(
                report.timestampNs(),
                report.session(),
                report.requestId() == 0 ? "" : formatName(inferAction(report)),
                formatName(report.reportType()),
                report.reason() == Reason.NONE ? "" : formatName(report.reason()),
                report.orderId(),
                report.firstOrderId(),
                "",
                "",
                report.symbol(),
                report.side() == Side.NONE ? "" : formatName(report.side()),
                report.quantity(),
                report.price(),
                report.leavesQuantity(),
                report.exchangeOrderId(),
                report.matchId());
    }

    public static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static boolean isNews(OrderEvent event) {
        return event.report.equals(NEWS);
    }

    /** A refusal repeats its request's fields, whose use depends on the action. */
    private static Action inferAction(ReportDecoder answer) {
        return switch (answer.reportType()) {
            case ACCEPTED -> Action.ENTER;
            case REPLACED -> Action.REPLACE;
            case CANCELED -> Action.CANCEL;
            default -> {
                if (answer.firstOrderId() != 0) {
                    yield answer.price() == 0 ? Action.CANCEL : Action.REPLACE;
                }
                yield answer.side() == Side.NONE && answer.price() == 0 ? Action.MASS_CANCEL : Action.ENTER;
            }
        };
    }
}
