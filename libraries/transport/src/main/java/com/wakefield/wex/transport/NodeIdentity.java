package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.codec.IntroductionDecoder;
import com.wakefield.wex.protocol.codec.IntroductionEncoder;

/**
 * What a node states in each handshake with another node.
 *
 * @param day names the cluster and its trading day
 * @param replicaSet the one that the node belongs to or follows; empty if it serves all
 */
public record NodeIdentity(String nodeName, String day, String replicaSet) {
    /** The fields arrive before authentication and end up in a log, so only printable characters are kept. */
    static NodeIdentity decode(IntroductionDecoder introduction) {
        return new NodeIdentity(
                sanitizeText(introduction.nodeName()),
                sanitizeText(introduction.day()),
                sanitizeText(introduction.replicaSet()));
    }

    void encode(IntroductionEncoder introduction) {
        introduction.nodeName(nodeName).day(day).replicaSet(replicaSet);
    }

    boolean isCompatibleWith(NodeIdentity other) {
        return day.equals(other.day)
                && (replicaSet.isEmpty() || other.replicaSet.isEmpty() || replicaSet.equals(other.replicaSet));
    }

    @Override
    public String toString() {
        return nodeName + " belongs to " + (replicaSet.isEmpty() ? "" : replicaSet + " of ") + day;
    }

    private static String sanitizeText(String text) {
        return text.replaceAll("\\P{Print}", "?");
    }
}
