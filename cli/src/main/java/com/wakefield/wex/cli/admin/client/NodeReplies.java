package com.wakefield.wex.cli.admin.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.config.cluster.NodeConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The results of one request to several nodes, in the order of the nodes.
 *
 * @param failures the cause for each node that refused or did not answer
 */
public record NodeReplies<R>(Map<NodeConfig, R> replies, Map<NodeConfig, String> failures) {

    /** Takes a future that is not done for a node that does not answer. */
    public static <R> NodeReplies<R> collectReplies(Map<NodeConfig, CompletableFuture<R>> futures) {
        Map<NodeConfig, R> replies = new LinkedHashMap<>();
        Map<NodeConfig, String> failures = new LinkedHashMap<>();
        futures.forEach((node, future) -> {
            if (!future.isDone()) {
                failures.put(node, "no reply");
            } else if (future.isCompletedExceptionally()) {
                failures.put(node, Replies.describeFailure(future));
            } else {
                replies.put(node, future.join());
            }
        });
        return new NodeReplies<>(replies, failures);
    }

    public String describeFailures() {
        Map<String, List<NodeConfig>> nodesByCause =
                failures.keySet().stream().collect(groupingBy(failures::get, LinkedHashMap::new, toList()));
        return nodesByCause.entrySet().stream()
                .map(entry -> NodeConfig.formatNames(entry.getValue()) + ": " + entry.getKey())
                .collect(joining("; "));
    }
}
