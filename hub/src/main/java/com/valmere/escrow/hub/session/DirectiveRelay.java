package com.valmere.escrow.hub.session;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.ReplyBatch;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.hub.wire.StoreLeaders;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Collection;

/**
 * Sends the directives for which a sale waits through this node's own hub, as soon as this node has applied them. It runs
 * on all three replicas, so a grant does not cross between hubs after its commit, and survives the loss of a gateway.
 *
 * <p>These are extra copies of committed state, and renew no lease. To a store they are no different from a duplicated or
 * delayed message of {@link ReplySender}, which remains responsible for delivery. Confined to the node's event loop.
 */
final class DirectiveRelay {
    static final long ANNOUNCEMENT_INTERVAL_MS = 1_000;

    /** The copies bypass flow control, so a longer queue of directives is left to the leader. */
    private static final int MAX_REPLY_SIZE_BYTES = 2 << 10;

    private final NodeContext context;
    private final Ledger ledger;
    private final Int2IntMap leaderReplicaByStore = new Int2IntOpenHashMap();
    private final BitSet dueStores = new BitSet();

    DirectiveRelay(NodeContext context, Ledger ledger) {
        this.context = context;
        this.ledger = ledger;
        context.network().subscribe(Channel.STORE_LEADERS, (_, payload) -> recordStoreLeaders(payload));
    }

    /**
     * Announces to all three replicas which node leads each store. Only the shard's leader learns that from reports.
     */
    void announceStoreLeaders(Collection<StoreLink> links) {
        StoreLeaders.Builder leaders = StoreLeaders.newBuilder();
        for (StoreLink link : links) {
            Route route = link.getRoute();
            if (route != null) {
                leaders.addStores(link.store).addReplicas(route.replica());
            }
        }
        ByteString payload = leaders.build().toByteString();
        context.id()
                .getGroupMembers()
                .forEach(member -> context.network().send(member, Channel.STORE_LEADERS, payload));
    }

    /** Sends the unacknowledged directives of {@code store}, after the entries that are being applied. */
    void relayDirectives(int store) {
        if (leaderReplicaByStore.containsKey(store)) {
            if (dueStores.isEmpty()) {
                context.loop().execute(this::sendDueReplies);
            }
            dueStores.set(store);
        }
    }

    /** Keeps the stores that {@code payload} omits: a new leader has not heard from them yet. */
    private void recordStoreLeaders(ByteString payload) throws InvalidProtocolBufferException {
        StoreLeaders leaders = StoreLeaders.parseFrom(payload);
        for (int i = 0; i < leaders.getStoresCount(); i++) {
            leaderReplicaByStore.put(leaders.getStores(i), leaders.getReplicas(i));
        }
    }

    private void sendDueReplies() {
        dueStores.stream().forEach(store -> sendDirectives(store, getLocalRoute(store)));
        dueStores.clear();
    }

    private Route getLocalRoute(int store) {
        NodeId gateway = NodeId.ofHub(context.id().replica(), Keys.getHomeShard(store, context.shardCount()));
        return new Route(gateway, leaderReplicaByStore.get(store));
    }

    /** Sends the unacknowledged directives of {@code store} now. */
    void sendDirectives(int store, Route route) {
        // The ledger may have been reset since the directive was applied.
        if (ledger.getSession(store) == null) {
            return;
        }
        Reply reply = ledger.createReply(store, 0, MAX_REPLY_SIZE_BYTES).build();
        if (reply.getDirectivesCount() == 0 || reply.getSerializedSize() >= MAX_REPLY_SIZE_BYTES) {
            return;
        }
        RoutedReply.Builder routed = RoutedReply.newBuilder()
                .setStore(store)
                .setReplica(route.replica())
                .setHubMessage(HubMessage.newBuilder().addReplies(reply).build().toByteString());
        context.network()
                .send(
                        route.gateway(),
                        Channel.SHARD_REPLY,
                        ReplyBatch.newBuilder().addReplies(routed).build().toByteString());
    }
}
