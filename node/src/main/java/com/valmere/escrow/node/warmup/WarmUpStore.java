package com.valmere.escrow.node.warmup;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.store.StoreNode;
import com.valmere.escrow.transport.PrometheusMetrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Three store nodes and a {@link StubShard} on one event loop. They share no state, file, connection or metric with the
 * node of the process. Confined to that loop.
 */
final class WarmUpStore {
    /** Small log files, and snapshots during the warm-up. */
    private static final RaftSettings RAFT_SETTINGS = RaftSettings.STORE.withSnapshotInterval(500);

    private final List<StoreNode> nodes = new ArrayList<>();

    WarmUpStore(EventLoop loop) {
        MemoryNetwork network = new MemoryNetwork(loop);
        for (NodeId hub : NodeId.ofHub(1, 1).getGroupMembers()) {
            Network hubNetwork = network.connectNode(hub);
            hubNetwork.subscribe(Channel.SESSION, new StubShard(hubNetwork));
        }
        for (NodeId id : NodeId.ofStore(1, 1).getGroupMembers()) {
            NodeContext context = new NodeContext(
                    id,
                    1,
                    Timeouts.DEFAULT,
                    loop,
                    network.connectNode(id),
                    createDisk(id),
                    new SecureRandom(),
                    new PrometheusMetrics());
            nodes.add(StoreNode.start(
                    context, new RaftReplicaFactory(context, RAFT_SETTINGS), 1, GiftCardHasher.createInsecure()));
        }
    }

    /** Returns null until a node leads and has the catalog. */
    @Nullable
    Router createLeaderRouter() {
        for (StoreNode node : nodes) {
            if (node.isLeader() && node.getState().getCatalog().getItemCount(1) > 0) {
                Router router = new Router();
                node.registerRoutes(router);
                return router;
            }
        }
        return null;
    }

    private static Disk createDisk(NodeId id) {
        Disk disk = new MemoryDisk();
        try {
            RaftReplicaFactory.formatDisk(disk, id);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return disk;
    }
}
