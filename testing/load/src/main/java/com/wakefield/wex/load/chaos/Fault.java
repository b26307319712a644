package com.wakefield.wex.load.chaos;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.EnumNames;

/** One injected fault. */
record Fault(Type type, NodeConfig node) {
    enum Type {
        KILL,
        /** SIGTERM: a primary hands over, and any other node drains. */
        STOP,
        PAUSE,
        /** Nothing passes between the node and other nodes, and no connection is closed. */
        CUT_LINKS,
        /** The node hears nothing, but is heard. */
        CUT_INBOUND,
        /** The node hears the others, but is not heard. */
        CUT_OUTBOUND,
        /** Every connection between the node and other nodes is closed, with the data in flight lost. */
        RESET_LINKS,
        /** All that the node sends to other nodes arrives late. */
        DELAY_LINKS,
        WIPE_DISK,
        ROLL_BACK_DISK
    }

    String describeCategory() {
        return EnumNames.format(node.kind()) + " " + EnumNames.format(type);
    }
}
