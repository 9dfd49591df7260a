package com.valmere.escrow.hub.gateway;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Joins the messages to each peer. It relies on Protobuf decoding concatenated messages as one whose repeated fields hold
 * all their elements. Confined to the event loop.
 */
public final class PeerBatcher {
    private static final int MAX_BATCH_SIZE_BYTES = 256 << 10;

    private final NodeContext context;
    private final Channel channel;
    private final Map<NodeId, ByteString> batches = new LinkedHashMap<>();
    private final Set<NodeId> duePeers = new LinkedHashSet<>();

    public PeerBatcher(NodeContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
    }

    /** Sends {@code message}, and the deferred ones before it, at the end of this loop iteration. */
    public void send(NodeId peer, ByteString message) {
        deferMessage(peer, message);
        if (duePeers.isEmpty()) {
            context.loop().execute(this::flushDueBatches);
        }
        duePeers.add(peer);
    }

    /** Adds {@code message} to a batch that the caller flushes. */
    void deferMessage(NodeId peer, ByteString message) {
        if (batches.merge(peer, message, ByteString::concat).size() >= MAX_BATCH_SIZE_BYTES) {
            flushBatch(peer);
        }
    }

    void flushBatch(NodeId peer) {
        ByteString batch = batches.remove(peer);
        if (batch != null) {
            context.network().send(peer, channel, batch);
        }
    }

    void flushAllBatches() {
        List.copyOf(batches.keySet()).forEach(this::flushBatch);
    }

    private void flushDueBatches() {
        duePeers.forEach(this::flushBatch);
        duePeers.clear();
    }
}
