package com.valmere.escrow.hub.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.protocol.wire.CatalogSegment;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** The catalog segments that shard leaders have lately sent through this gateway. Confined to the gateway's event loop. */
public final class GatewaySegments {
    public static final long MIN_RETENTION_MS = 30_000;

    private Long2ObjectMap<ByteString> newerContentById = new Long2ObjectOpenHashMap<>();
    private Long2ObjectMap<ByteString> olderContentById = new Long2ObjectOpenHashMap<>();

    GatewaySegments(EventLoop loop) {
        loop.scheduleRepeatedly(MIN_RETENTION_MS, () -> {
            olderContentById = newerContentById;
            newerContentById = new Long2ObjectOpenHashMap<>();
        });
    }

    /** Fills in the segments' contents. A reply ends before a segment that is missing, so its shard sends that again. */
    RoutedReply resolveReferences(RoutedReply routed) throws InvalidProtocolBufferException {
        if (!routed.getHasSegments()) {
            return routed;
        }
        HubMessage.Builder message = HubMessage.newBuilder().mergeFrom(routed.getHubMessage());
        for (Reply.Builder reply : message.getRepliesBuilderList()) {
            List<Directive> directives = reply.getDirectivesList().stream()
                    .map(this::resolveReference)
                    .toList();
            reply.clearDirectives();
            directives.stream()
                    .takeWhile(directive -> !directive.hasSegment()
                            || !directive.getSegment().getContent().isEmpty())
                    .forEach(reply::addDirectives);
        }
        return routed.toBuilder().setHubMessage(message.build().toByteString()).build();
    }

    private Directive resolveReference(Directive directive) {
        if (!directive.hasSegment()) {
            return directive;
        }
        CatalogSegment segment = directive.getSegment();
        if (!segment.getContent().isEmpty()) {
            newerContentById.put(segment.getId(), segment.getContent());
            return directive;
        }
        ByteString content = newerContentById.getOrDefault(
                segment.getId(), olderContentById.getOrDefault(segment.getId(), ByteString.EMPTY));
        return directive.toBuilder()
                .setSegment(segment.toBuilder().setContent(content))
                .build();
    }
}
