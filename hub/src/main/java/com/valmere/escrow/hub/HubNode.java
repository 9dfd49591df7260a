package com.valmere.escrow.hub;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Routes;
import java.util.concurrent.CompletableFuture;

/** One hub process: a replica of one ledger shard, and the services around it. Confined to its event loop. */
public final class HubNode implements Node {
    private HubNode() {}

    public static HubNode start(NodeContext context, Replica.Factory replicaFactory, HubSettings settings) {
        return new HubNode();
    }

    @Override
    public void registerRoutes(Routes routes) {}

    @Override
    public boolean isReady() {
        return false;
    }

    @Override
    public CompletableFuture<Void> prepareShutdown() {
        return CompletableFuture.completedFuture(null);
    }
}
