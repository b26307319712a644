package com.wakefield.wex.cli.admin;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.NodeConfig;
import java.util.Map;

/**
 * The results of one request to several nodes, in the order of the nodes.
 *
 * @param failures the cause for each node that refused or did not answer
 */
public record NodeReplies<R>(Map<NodeConfig, R> replies, Map<NodeConfig, String> failures) {
    public String describeFailures() {
        return failures.entrySet().stream()
                .map(failure -> failure.getKey().name() + ": " + failure.getValue())
                .collect(joining("; "));
    }
}
