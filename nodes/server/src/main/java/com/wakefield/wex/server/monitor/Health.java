package com.wakefield.wex.server.monitor;

import com.fasterxml.jackson.jr.ob.JSON;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.transport.node.Node;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The body of a node's {@value #PATH} response.
 *
 * @param release the version that the node runs, or empty before 0.4.0
 * @param ready whether the node is caught up and connected, and its event loop is running
 * @param error why it cannot become ready without an operator
 */
public record Health(
        String name,
        String release,
        long pid,
        String dataDirectory,
        Node.Role role,
        boolean ready,
        Optional<String> error) {
    public static final String PATH = "/health";

    /** Parses a response, or throws an IOException if {@code json} did not come from a node. */
    public static Health parseJson(byte[] json) throws IOException {
        Map<String, Object> fields = JSON.std.mapFrom(json);
        if (fields != null
                && fields.get("name") instanceof String name
                && fields.get("pid") instanceof Number pid
                && fields.get("data_dir") instanceof String dataDirectory
                && fields.get("role") instanceof String role
                && fields.get("ready") instanceof Boolean ready) {
            return new Health(
                    name,
                    fields.get("release") instanceof String release ? release : "",
                    pid.longValue(),
                    dataDirectory,
                    EnumNames.parse(role, Node.Role.values()),
                    ready,
                    Optional.ofNullable(fields.get("error")).map(Object::toString));
        }
        throw new IOException("the response is not a node's health");
    }

    public String formatJson() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", name);
        fields.put("release", release);
        fields.put("pid", pid);
        fields.put("data_dir", dataDirectory);
        fields.put("role", EnumNames.format(role));
        fields.put("ready", ready);
        error.ifPresent(cause -> fields.put("error", cause));
        return Json.formatValue(fields);
    }
}
