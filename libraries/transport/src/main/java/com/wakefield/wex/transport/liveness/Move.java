package com.wakefield.wex.transport.liveness;

/**
 * Why a node moves its role or its sessions to another, without an operator's request.
 *
 * @param cause a clause that follows "because", in which "it" is the node
 */
public record Move(Reason reason, String cause) {
    /** The label of the metric. */
    public enum Reason {
        /** The other node is clearly healthier. */
        SLOW,
        /** This node is saturated, and the other has far less load. */
        SATURATED,
        /** The other node reaches peers that this one does not. */
        UNREACHABLE,
        /** Members have found the other node dead or silent. */
        FAILED,
        /** This node cannot read its files. */
        UNREADABLE,
        /** The other node gets back the sessions that it gave away. */
        RETURN
    }
}
