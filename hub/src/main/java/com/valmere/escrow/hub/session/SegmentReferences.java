package com.valmere.escrow.hub.session;

import com.valmere.escrow.hub.gateway.GatewaySegments;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Sends each gateway a catalog segment's content once, and afterwards only its id. {@link GatewaySegments} fills the
 * content in again. Confined to the node's event loop.
 */
final class SegmentReferences {
    private final Map<NodeId, LongSet> sentIdsByGateway = new HashMap<>();

    SegmentReferences(NodeContext context) {
        context.network().addDisconnectListener(this::forgetGateway);
        context.loop().scheduleRepeatedly(GatewaySegments.MIN_RETENTION_MS / 2, sentIdsByGateway::clear);
    }

    /** Removes the contents that {@code gateway} has, and returns whether {@code reply} has any segment. */
    boolean removeSentContents(NodeId gateway, Reply.Builder reply) {
        boolean hasSegments = false;
        for (int i = 0; i < reply.getDirectivesCount(); i++) {
            Directive directive = reply.getDirectives(i);
            hasSegments |= directive.hasSegment();
            if (directive.hasSegment()
                    && !sentIdsByGateway
                            .computeIfAbsent(gateway, _ -> new LongOpenHashSet())
                            .add(directive.getSegment().getId())) {
                reply.setDirectives(
                        i,
                        directive.toBuilder()
                                .setSegment(directive.getSegment().toBuilder().clearContent()));
            }
        }
        return hasSegments;
    }

    /** Call it when {@code gateway} may have missed a message. */
    void forgetGateway(NodeId gateway) {
        sentIdsByGateway.remove(gateway);
    }
}
