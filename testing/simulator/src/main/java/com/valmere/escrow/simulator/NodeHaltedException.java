package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.NodeId;

/** A simulated node called {@code halt}, or an exception escaped one of its tasks. Its process is gone. */
public final class NodeHaltedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient NodeId node;

    NodeHaltedException(NodeId node, String reason, Throwable cause) {
        super(node + " halted: " + reason, cause);
        this.node = node;
    }

    public NodeId getNode() {
        return node;
    }
}
