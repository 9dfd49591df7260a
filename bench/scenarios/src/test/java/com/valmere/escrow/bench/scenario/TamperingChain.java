package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.AuditResult;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.Reply;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated chain whose replies pass through an {@link Interceptor}, which plants faults and bugs. */
record TamperingChain(SimulatedChain chain, Interceptor interceptor) implements Chain, ChainClient {
    interface Interceptor {
        CompletableFuture<Reply> interceptReply(NodeId node, Call call, Reply reply);
    }

    @Override
    public CompletableFuture<Reply> send(NodeId node, Call call) {
        return chain.send(node, call).thenCompose(reply -> interceptor.interceptReply(node, call, reply));
    }

    @Override
    public List<ChainClient> getClients() {
        return List.of(this);
    }

    @Override
    public int getStoreCount() {
        return chain.getStoreCount();
    }

    @Override
    public int getShardCount() {
        return chain.getShardCount();
    }

    @Override
    public int getRegion(int store) {
        return chain.getRegion(store);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return chain.await(future);
    }

    @Override
    public void setCut(List<Integer> stores, boolean isCut) {
        chain.setCut(stores, isCut);
    }

    @Override
    public AuditResult runAudit(boolean comparesSlices) {
        return chain.runAudit(comparesSlices);
    }

    @Override
    public long getTimeNs() {
        return chain.getTimeNs();
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        chain.schedule(delayNs, task);
    }

    @Override
    public void close() {
        chain.close();
    }
}
