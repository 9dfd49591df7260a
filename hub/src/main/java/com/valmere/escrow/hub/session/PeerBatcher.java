package com.valmere.escrow.hub.session;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Joins the messages that one loop iteration sends to a peer, without a timer's delay. It relies on Protobuf
 * decoding concatenated messages as one whose repeated fields hold all their elements. Confined to the event loop.
 */
final class PeerBatcher {
    private static final int MAX_BATCH_SIZE_BYTES = 256 << 10;

    private final NodeContext context;
    private final Channel channel;
    private final Map<NodeId, ByteString> batches = new LinkedHashMap<>();
    private boolean isFlushScheduled;

    PeerBatcher(NodeContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
    }

    void send(NodeId peer, ByteString message) {
        ByteString batch = batches.merge(peer, message, ByteString::concat);
        if (batch.size() >= MAX_BATCH_SIZE_BYTES) {
            batches.remove(peer);
            context.network().send(peer, channel, batch);
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.loop().execute(this::flushBatches);
        }
    }

    private void flushBatches() {
        isFlushScheduled = false;
        batches.forEach((peer, batch) -> context.network().send(peer, channel, batch));
        batches.clear();
    }
}
