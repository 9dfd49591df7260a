package com.valmere.escrow.replication;

import com.valmere.escrow.replication.gate.DiskSeals;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Starts a node's one replica. Call it on the node's event loop. */
public final class RaftReplicaFactory implements Replica.Factory {
    private final NodeContext context;
    private final RaftSettings settings;

    public RaftReplicaFactory(NodeContext context, RaftSettings settings) {
        this.context = context;
        this.settings = settings;
    }

    /** Makes an empty data directory a founding member of a new group. A node never does this by itself. */
    public static void formatDisk(Disk disk, NodeId id) throws IOException {
        if (DiskSeals.isFormatted(disk)) {
            throw new IOException("the data directory of " + id + " is already formatted");
        }
        trustDisk(disk, id);
    }

    /**
     * Lets a stopped node vote with the data directory that it has, even a copy. This is for an operator who moves or
     * restores a whole group. Commands that were acknowledged after the copy was made may be lost.
     */
    public static void trustDisk(Disk disk, NodeId id) throws IOException {
        DiskSeals seals = new DiskSeals(disk, id);
        try (RaftLog log = RaftLog.open(disk, 0)) {
            log.forgetWitnessedNumbers();
            log.flush();
        }
        seals.createSeal();
    }

    @Override
    public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
        try {
            RaftReplica<R> replica = new RaftReplica<>(context, settings, stateMachine);
            replica.start();
            return replica;
        } catch (IOException e) {
            throw new UncheckedIOException(context.id() + " cannot load its data directory", e);
        }
    }
}
