package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.store.state.StoreState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads the balance of a key at its shard, after the shard has merged this store's own operations on it. */
public final class BalanceReader {
    private record MergeWait(int shard, long position, CompletableFuture<Void> merged) {}

    private final NodeContext context;
    private final StoreState state;
    private final Reporter reporter;
    private final LinkResources resources;
    private final Set<MergeWait> waits = new LinkedHashSet<>();

    BalanceReader(NodeContext context, StoreState state, Reporter reporter, LinkResources resources) {
        this.context = context;
        this.state = state;
        this.reporter = reporter;
        this.resources = resources;
    }

    /** Fails with {@link UnavailableException} after a lease's time, so the caller can tell if the store is cut off. */
    public CompletableFuture<BalanceResponse> readBalance(long key) {
        BalanceRequest request = BalanceRequest.newBuilder().setKey(key).build();

        return awaitMerge(state.getShard(key), reporter.getReportablePosition()).thenCompose(_ -> callGateway(request));
    }

    /** Like {@link #readBalance}, and the shard holds the unlocated units that a write-off of {@code quantity} needs. */
    public CompletableFuture<BalanceResponse> holdUnlocated(long itemKey, long quantity) {
        BalanceRequest request = BalanceRequest.newBuilder()
                .setKey(itemKey)
                .setWriteOffQuantity(state.supports(FormatFeature.WRITE_OFF_SUMS) ? quantity : 0)
                .build();

        return awaitMerge(state.getShard(itemKey), reporter.getReportablePosition())
                .thenCompose(_ -> callGateway(request));
    }

    /** Reads {@code key} after the merge of its block at {@code position}. A response that shows it in force waits for the shard's backup. */
    public CompletableFuture<BalanceResponse> readBackedUpBlock(long key, long position) {
        BalanceRequest request = BalanceRequest.newBuilder()
                .setKey(key)
                .setAwaitsBlockBackup(true)
                .build();

        return awaitMerge(state.getShard(key), position).thenCompose(_ -> callGateway(request));
    }

    /** Waits for no merge. If {@code key} is a {@code gift_card_key}, the response has the card's ledger key. */
    public CompletableFuture<BalanceResponse> readKey(long key, boolean isPublicKey) {
        return callGateway(BalanceRequest.newBuilder()
                .setKey(key)
                .setIsPublicKey(isPublicKey)
                .build());
    }

    private CompletableFuture<BalanceResponse> callGateway(BalanceRequest request) {
        return resources
                .balanceRpc()
                .call(
                        resources.gateways().getGateway(),
                        request,
                        context.timeouts().leaseMs());
    }

    void handleProgress(int shard) {
        if (waits.isEmpty()) {
            return;
        }
        long mergedPosition = reporter.getWindow(shard).getMergedPosition();
        List<MergeWait> candidates = new ArrayList<>(waits);
        for (MergeWait wait : candidates) {
            if (wait.shard() == shard && wait.position() <= mergedPosition) {
                wait.merged().complete(null);
            }
        }
    }

    private CompletableFuture<Void> awaitMerge(int shard, long position) {
        if (reporter.getWindow(shard).getMergedPosition() >= position) {
            return CompletableFuture.completedFuture(null);
        }
        MergeWait wait = new MergeWait(shard, position, new CompletableFuture<>());
        waits.add(wait);
        reporter.requestReport(shard);
        EventLoop.Timer timeout = context.loop()
                .schedule(
                        context.timeouts().leaseMs(),
                        () -> wait.merged()
                                .completeExceptionally(new UnavailableException(
                                        "shard " + shard + " has not merged position " + position)));
        return wait.merged().whenComplete((_, _) -> {
            timeout.cancel();
            waits.remove(wait);
        });
    }
}
