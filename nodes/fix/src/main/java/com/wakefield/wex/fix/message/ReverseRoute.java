package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Tags;

/**
 * The header fields that route a reply back to the desk or firm behind the member's engine. Each is stored as
 * {@code tag=value} and SOH, in a reject before its text.
 */
public final class ReverseRoute {
    /** Leaves a quarter of the stored text for the cause. */
    private static final int MAX_LENGTH = 120;

    /** A reply has the value of one tag of a pair in the other. */
    private static final int[][] TAG_PAIRS = {
        {FIX44Tags.OnBehalfOfCompID, FIX44Tags.DeliverToCompID},
        {FIX44Tags.OnBehalfOfSubID, FIX44Tags.DeliverToSubID},
        {FIX44Tags.OnBehalfOfLocationID, FIX44Tags.DeliverToLocationID},
        {FIX44Tags.SenderSubID, FIX44Tags.TargetSubID},
        {FIX44Tags.SenderLocationID, FIX44Tags.TargetLocationID}
    };

    private ReverseRoute() {}

    /** Returns the stored form of the route of a reply to {@code received}. */
    public static String encodeRoute(Fields received) {
        StringBuilder route = new StringBuilder();
        for (int[] pair : TAG_PAIRS) {
            appendField(route, pair[1], received, pair[0]);
            appendField(route, pair[0], received, pair[1]);
        }
        return route.toString();
    }

    /** Adds the route at the start of {@code storedText} to {@code writer}, and returns the rest. */
    static String addRoute(String storedText, MessageWriter writer) {
        int start = 0;
        for (int end = storedText.indexOf(MessageWriter.SOH);
                end >= 0;
                end = storedText.indexOf(MessageWriter.SOH, start)) {
            int separator = storedText.indexOf('=', start);
            writer.addString(
                    Integer.parseInt(storedText, start, separator, 10), storedText.substring(separator + 1, end));
            start = end + 1;
        }
        return storedText.substring(start);
    }

    /** Returns the stored form of a field that echoes {@code receivedTag}, or "" if that has no usable value. */
    static String encodeField(int replyTag, Fields received, int receivedTag) {
        return received.hasSingleValue(receivedTag)
                        && !received.getValue(receivedTag).containsNul()
                ? replyTag + "=" + received.getValue(receivedTag) + MessageWriter.SOH
                : "";
    }

    private static void appendField(StringBuilder route, int replyTag, Fields received, int receivedTag) {
        String field = encodeField(replyTag, received, receivedTag);
        if (route.length() + field.length() <= MAX_LENGTH) {
            route.append(field);
        }
    }
}
