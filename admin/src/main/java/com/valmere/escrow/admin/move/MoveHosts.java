package com.valmere.escrow.admin.move;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;

/** What differs between a move in a local cluster, where the command runs the processes, and one on an operator's hosts. */
public interface MoveHosts {
    /** Throws an IllegalArgumentException if {@code node} cannot run on {@code host}. */
    void checkTarget(Deployment deployment, NodeId node, String host);

    /** @param processes all those of the deployment */
    NodePlacement placeTarget(NodePlacement source, String host, List<NodePlacement> processes);

    /** Starts the source if it is stopped. */
    default void startSource(MovePlan plan) throws IOException {}

    /** Starts the standby, or tells the operator how to. */
    void startStandby(MovePlan plan) throws IOException;

    /** Ends the standby of a plan that is cancelled or replaced. */
    void discardStandby(MovePlan plan) throws IOException;

    /** Runs once the source is no longer needed. */
    default void prepareCommit(MovePlan plan) throws IOException {}

    /** Runs once the shard's other nodes refuse the source, before the target receives the move table. */
    default void replaceSource(MovePlan plan) throws IOException {}

    /** Returns what the operator has to do with the source of a finished move. */
    String describeCleanup(MovePlan plan);
}
