package com.valmere.escrow.node;

import com.valmere.escrow.runtime.NodeId;
import org.jspecify.annotations.Nullable;

/** The node that a thread works for. A thread inherits it from the one that created it. */
final class CurrentNode {
    private static final InheritableThreadLocal<@Nullable NodeId> NODE = new InheritableThreadLocal<>();

    private CurrentNode() {}

    static void setId(NodeId node) {
        NODE.set(node);
    }

    /** Returns null on a thread of the whole process. */
    static @Nullable NodeId findId() {
        return NODE.get();
    }
}
