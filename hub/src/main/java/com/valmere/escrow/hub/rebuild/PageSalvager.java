package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Appends to a store's history the operations of a surviving log that it lacks. They get positions after every shard's
 * cursor, in a generation that no store uses, so the next rebuild merges each once.
 *
 * <p>The shards first record where those operations belong, which is idempotent. The append is atomic, and a repeated page then has
 * nothing missing. A crash at any point therefore only needs the page again. Confined to the event loop.
 */
record PageSalvager(
        NodeContext context,
        StoreSessions sessions,
        ArchiveStorage storage,
        StepParticipants participants,
        SkuCache skus) {
    CompletableFuture<SalvagedPage> salvagePage(int store, LogPage page) {
        if (page.hasCatalogPage()) {
            return createLostItems(page);
        }
        return sessions.readBranches(store).thenCompose(shards -> {
            if (!isMerged(shards)) {
                throw new Problem(
                        409, "conflict", "POST /internal/stores/" + store + "/rebuild?resync=merge must succeed first");
            }
            long wallTimeMs = context.loop().getWallTimeMs();
            return requireSameItems(page)
                    .thenCompose(_ -> requireSoleWriter(store))
                    .thenApply(_ -> new ArchivedHistory(storage, storage.getExtents(store, 0, Long.MAX_VALUE)))
                    .thenCompose(
                            history -> context.loop().runInBackground(() -> new PagePlanner(page, shards, history)))
                    .thenCompose(planner -> createPlan(store, planner, wallTimeMs))
                    .thenCompose(this::runPlan);
        });
    }

    private CompletableFuture<PagePlanner.Plan> createPlan(int store, PagePlanner planner, long wallTimeMs) {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                        .mapToObj(shard -> sessions.readStockRecords(shard, store, planner.listRecordKeys(shard))))
                .thenApply(records -> records.stream().flatMap(List::stream).toList())
                .thenCompose(records -> context.loop().runInBackground(() -> planner.createPlan(wallTimeMs, records)));
    }

    /** Returns whether the same merge has closed the store's history at every shard. */
    static boolean isMerged(List<MergedBranches> shards) {
        return shards.stream()
                .allMatch(shard ->
                        shard.getUnusedRebuild().getRestartPoint().getTarget() == RestartPoint.Target.TARGET_NONE
                                && shard.getSession().getCursor()
                                        == shards.getFirst().getSession().getCursor());
    }

    /** A catalog that contradicts the ledger's creates nothing, and fails only a page that names one of its items. */
    private CompletableFuture<SalvagedPage> createLostItems(LogPage page) {
        if (page.getCatalogShard() < 1 || page.getCatalogShard() > context.shardCount()) {
            throw DecodedPage.describeMalformedPage();
        }
        LedgerCommand command = LedgerCommand.newBuilder()
                .setCreateLostItems(page.getCatalogPage())
                .build();
        return sessions.ledger().submit(page.getCatalogShard(), command).thenApply(result -> {
            if (result.getStatus() == CommandResult.Status.STATUS_UNAVAILABLE) {
                throw new UnavailableException(result.getDetail());
            }
            return SalvagedPage.NONE;
        });
    }

    private CompletableFuture<Void> requireSameItems(LogPage page) {
        return skus.loadSkus(new LongArrayList(page.getItemKeysList()))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.unwrapFailure(failure) instanceof SkuCache.MissingItemException
                                ? Problem.ofInvalidField(
                                        "page", "names an item at a catalog index that the ledger lacks")
                                : failure))
                .thenAccept(skuOfKey -> {
                    for (int i = 0; i < Math.min(page.getItemKeysCount(), page.getSkusCount()); i++) {
                        String ledgerSku = skuOfKey.apply(page.getItemKeys(i));
                        if (!ledgerSku.equals(page.getSkus(i))) {
                            throw Problem.ofInvalidField(
                                    "page",
                                    "has the item " + page.getSkus(i) + " at the catalog index where the ledger has "
                                            + ledgerSku);
                        }
                    }
                });
    }

    /** Two hubs that append different blocks at one position would differ permanently. */
    private CompletableFuture<Void> requireSoleWriter(int store) {
        return participants.readClosedPositions(store).thenAccept(positions -> {
            if (positions.stream().anyMatch(position -> position > storage.getPosition(store))) {
                throw new UnavailableException(context.id() + " is still fetching the history of store " + store);
            }
        });
    }

    /** The home shard drops a rejected issue from its list, so that command must follow the one for the card's shard. */
    private CompletableFuture<SalvagedPage> runPlan(PagePlanner.Plan plan) {
        Map<Boolean, List<StageSalvage>> commandsByIsLast = plan.commands().stream()
                .filter(command -> command.hasAdditions() || command.hasDivergence())
                .collect(Collectors.partitioningBy(
                        command -> command.getAdditions().getRejectedIdsCount() > 0));
        return submitCommands(commandsByIsLast.getOrDefault(false, List.of()))
                .thenCompose(_ -> submitCommands(commandsByIsLast.getOrDefault(true, List.of())))
                .thenCompose(_ -> plan.block() == null
                        ? CompletableFuture.<Void>completedFuture(null)
                        : storage.append(plan.block()))
                .thenApply(_ -> plan.result());
    }

    private CompletableFuture<?> submitCommands(List<StageSalvage> commands) {
        return Futures.awaitAll(commands.stream()
                .map(command -> sessions.submitCommand(
                        command.getReport().getShard(),
                        LedgerCommand.newBuilder().setStageSalvage(command))));
    }
}
