package com.wakefield.wex.server.events;

import com.fasterxml.jackson.jr.ob.JSON;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * One event of the trading day. It has the same line of JSON in files, between nodes and on its way to a page.
 *
 * @param id the same for every copy of the event
 * @param timeMs since 1970
 * @param kind the name of a {@link Kind}, possibly one that only a newer node knows
 * @param node the name of the node that the event is about, or an empty string
 */
record ClusterEvent(String id, long timeMs, String kind, String cause, String node, String text) {
    private static final String TYPE = "event";
    private static final int VERSION = 1;
    /** Bounds the memory of a day's events. The audit trail has a command's whole text. */
    private static final int MAX_TEXT_LENGTH = 300;

    static ClusterEvent create(String id, long timeMs, Kind kind, String node, String text) {
        String shortText = text.length() > MAX_TEXT_LENGTH ? text.substring(0, MAX_TEXT_LENGTH) + "…" : text;
        return new ClusterEvent(id, timeMs, EnumNames.format(kind), EnumNames.format(kind.getCause()), node, shortText);
    }

    /** Returns nothing for a line that is damaged, of another type or of another version. */
    static Optional<ClusterEvent> parseJson(String line) {
        Map<String, Object> fields;
        try {
            fields = JSON.std.mapFrom(line);
        } catch (IOException e) {
            return Optional.empty();
        }
        if (fields != null
                && TYPE.equals(fields.get("type"))
                && Integer.valueOf(VERSION).equals(fields.get("version"))
                && fields.get("id") instanceof String id
                && fields.get("time_ms") instanceof Number timeMs
                && fields.get("kind") instanceof String kind
                && fields.get("cause") instanceof String cause
                && fields.get("node") instanceof String node
                && fields.get("text") instanceof String text) {
            return Optional.of(new ClusterEvent(id, timeMs.longValue(), kind, cause, node, text));
        }
        return Optional.empty();
    }

    boolean hasKind(Kind expected) {
        return kind.equals(EnumNames.format(expected));
    }

    /** Returns whether the event tells if its node runs. */
    boolean isLiveness() {
        return hasKind(Kind.START) || hasKind(Kind.STOP) || hasKind(Kind.DOWN) || hasKind(Kind.REACHABLE);
    }

    String formatJson() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("type", TYPE);
        fields.put("version", VERSION);
        fields.put("id", id);
        fields.put("time_ms", timeMs);
        fields.put("kind", kind);
        fields.put("cause", cause);
        fields.put("node", node);
        fields.put("text", text);
        return Json.formatValue(fields);
    }
}
