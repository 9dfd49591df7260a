package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.runtime.NodeId;

/**
 * A move of a hub node that has not finished.
 *
 * @param sourceGeneration that of the old process's certificate
 * @param generation that of the new process's certificate
 */
public record MovePlan(NodePlacement source, int sourceGeneration, NodePlacement target, int generation, State state) {
    public enum State {
        /** The deployment still names the source, and the move can be cancelled. */
        PLANNED,
        /** The target has the source's last state, and the deployment's files are being changed. */
        COMMITTING,
        /** The deployment names the target. Nodes may not know that yet. */
        COMMITTED,
        /** The source may still be retired. */
        CANCELLING,
        /** The plan stays, so that no other certificate gets its generation. */
        CANCELLED
    }

    public NodeId getNode() {
        return source.id();
    }

    /** Returns whether the target runs from the files of a standby. */
    public boolean hasStandby() {
        return state == State.PLANNED || state == State.COMMITTING;
    }

    public MovePlan withState(State newState) {
        return new MovePlan(source, sourceGeneration, target, generation, newState);
    }
}
