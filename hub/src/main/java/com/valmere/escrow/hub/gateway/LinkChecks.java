package com.valmere.escrow.hub.gateway;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import java.util.concurrent.CompletableFuture;

/** Answers the requests with which store nodes check their uplinks and their clocks. They belong to no session. */
public final class LinkChecks {
    private LinkChecks() {}

    public static void serveRequests(NodeContext context, Replica<?> replica) {
        // The barrier fails at a hub that is cut off from the other two, which would be of no use to a store.
        new Rpc<>(context, Channel.UPLINK, Empty.parser(), Empty.parser())
                .serve((_, request) -> replica.awaitReadBarrier().thenApply(_ -> request));
        new Rpc<>(context, Channel.CLOCK, Empty.parser(), Int64Value.parser())
                .serve((_, _) -> CompletableFuture.completedFuture(
                        Int64Value.of(context.loop().getWallTimeMs())));
    }
}
