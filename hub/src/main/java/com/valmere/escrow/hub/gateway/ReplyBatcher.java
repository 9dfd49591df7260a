package com.valmere.escrow.hub.gateway;

import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers the routine reports of one store message with one message, not one for each shard. Any other reply leaves at
 * once, behind the waiting ones, because a store drops directives that arrive out of order. Confined to the gateway's
 * event loop.
 */
final class ReplyBatcher {
    /** Covers the difference between a leader in this hub and one in another. A failed shard delays the others no more. */
    static final long MAX_DELAY_MS = 50;

    private static final class PendingAnswers {
        int missingCount;
        EventLoop.@Nullable Timer timer;
    }

    private final EventLoop loop;
    private final PeerBatcher replies;
    private final PeerBatcher bulkReplies;
    private final Map<NodeId, PendingAnswers> pendingByStoreNode = new HashMap<>();

    ReplyBatcher(NodeContext context) {
        this.loop = context.loop();
        this.replies = new PeerBatcher(context, Channel.SESSION);
        this.bulkReplies = new PeerBatcher(context, Channel.SESSION_BULK);
    }

    /** Records that {@code storeNode} has sent {@code reportCount} routine reports. */
    void expectAnswers(NodeId storeNode, int reportCount) {
        pendingByStoreNode.computeIfAbsent(storeNode, _ -> new PendingAnswers()).missingCount = reportCount;
    }

    void sendReply(RoutedReply reply) {
        NodeId storeNode = NodeId.ofStore(reply.getStore(), reply.getReplica());
        PendingAnswers pending = reply.getIsDeferrable() ? pendingByStoreNode.get(storeNode) : null;
        if (reply.getIsBulk()) {
            replies.flushBatch(storeNode);
            bulkReplies.send(storeNode, reply.getHubMessage());
        } else if (pending == null) {
            replies.send(storeNode, reply.getHubMessage());
        } else {
            replies.deferMessage(storeNode, reply.getHubMessage());
            if (--pending.missingCount == 0) {
                releaseAnswers(storeNode, pending);
            } else if (pending.timer == null) {
                pending.timer = loop.schedule(MAX_DELAY_MS, () -> releaseAnswers(storeNode, pending));
            }
        }
    }

    private void releaseAnswers(NodeId storeNode, PendingAnswers pending) {
        if (pending.timer != null) {
            pending.timer.cancel();
        }
        pendingByStoreNode.remove(storeNode);
        replies.flushBatch(storeNode);
    }
}
