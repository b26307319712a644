package com.wakefield.wex.cli.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.wakefield.wex.config.NodeConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The results of one request to several nodes, in the order of the nodes.
 *
 * @param failures the cause for each node that refused or did not answer
 */
public record NodeReplies<R>(Map<NodeConfig, R> replies, Map<NodeConfig, String> failures) {
    public String describeFailures() {
        Map<String, List<NodeConfig>> nodesByCause =
                failures.keySet().stream().collect(groupingBy(failures::get, LinkedHashMap::new, toList()));
        return nodesByCause.entrySet().stream()
                .map(entry -> NodeConfig.formatNames(entry.getValue()) + ": " + entry.getKey())
                .collect(joining("; "));
    }
}
