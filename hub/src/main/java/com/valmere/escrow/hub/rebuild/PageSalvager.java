package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.StoreSeed;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a store's history the operations of a surviving log that it lacks. They get positions after every shard's
 * cursor, in a generation that no store uses, so the next rebuild merges each once.
 *
 * <p>The shards commit their part first, and ignore its repetition. The append is atomic, and a repeated page then has
 * nothing missing. A crash at any point therefore only needs the page again. Confined to the event loop.
 */
record PageSalvager(
        NodeContext context, StoreSessions sessions, ArchiveStorage storage, HistoryClient client, SkuCache skus) {
    private record Plan(
            List<StageSalvage> commands, @Nullable Block block, SalvagedPage result) {}

    CompletableFuture<SalvagedPage> salvagePage(int store, LogPage page) {
        return sessions.readBranches(store)
                .thenCompose(shards -> {
                    requireMerged(store, shards);
                    return requireSameItems(page)
                            .thenCompose(_ -> requireSoleWriter(store))
                            .thenCompose(_ -> {
                                List<Extent> extents = storage.getExtents(store, 0, Long.MAX_VALUE);
                                return context.loop()
                                        .runInBackground(
                                                () -> createPlan(DecodedPage.decodePage(page), shards, extents));
                            });
                })
                .thenCompose(this::executePlan);
    }

    /** Appends operations that no log holds, and so no shard has merged. */
    CompletableFuture<Void> appendOperations(int store, long cursor, List<RecordedOperation> operations) {
        return requireSoleWriter(store)
                .thenCompose(_ -> {
                    List<Extent> extents = storage.getExtents(store, 0, Long.MAX_VALUE);
                    return context.loop().runInBackground(() -> encodeBlock(store, extents, cursor, operations));
                })
                .thenCompose(storage::append);
    }

    /** Returns whether the same merge has closed the store's history at every shard. */
    static boolean isMerged(List<MergedBranches> shards) {
        return shards.stream()
                .allMatch(shard -> shard.getUnusedRebuild().getSeed().getTarget() == StoreSeed.Target.TARGET_NONE
                        && shard.getSession().getCursor()
                                == shards.getFirst().getSession().getCursor());
    }

    private static void requireMerged(int store, List<MergedBranches> shards) {
        if (shards.stream().anyMatch(MergedBranches::getIsVersion1)) {
            throw new UnavailableException("a salvage needs this release on all hub nodes");
        }
        if (!isMerged(shards)) {
            throw new Problem(409, "conflict", "POST /v1/stores/" + store + "/rebuild?resync=merge must succeed first");
        }
    }

    private CompletableFuture<Void> requireSameItems(LogPage page) {
        return skus.loadSkus(new LongArrayList(page.getItemKeysList())).thenAccept(skuOfKey -> {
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
        HistoryRequest request =
                HistoryRequest.newBuilder().setGetClosedPosition(store).build();
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                        .map(node -> client.callHub(node.replica(), node.group(), request)))
                .thenAccept(responses -> {
                    if (responses.stream()
                            .anyMatch(response -> response.getClosedPosition() > storage.getPosition(store))) {
                        throw new UnavailableException(
                                context.id() + " is still fetching the history of store " + store);
                    }
                });
    }

    private Plan createPlan(DecodedPage page, List<MergedBranches> shards, List<Extent> extents) throws IOException {
        PageComparison comparison = new PageComparison(page, storage, extents);
        List<RecordedOperation> missing =
                new PendingLineScanner().dropNeedlessResolutions(comparison.getMissingOperations(), storage, extents);
        int store = page.header().getStore();
        long cursor = shards.getFirst().getSession().getCursor();
        List<StageSalvage> commands = new ArrayList<>();
        long settledPosition = Long.MAX_VALUE;
        for (int shard = 1; shard <= shards.size(); shard++) {
            MergedRange range = MergedRange.of(shards.get(shard - 1), page);
            settledPosition = Math.min(settledPosition, range.getSettledPosition());
            HistoryReport report = new HistoryReport(shards.get(shard - 1), shard, shards.size());
            StageSalvage.Builder command = StageSalvage.newBuilder();
            long lostPosition = findLostPosition(range, extents);
            range.addCorrection(report, comparison, lostPosition).ifPresent(command::setCorrection);
            if (lostPosition > 0) {
                range.removeLostHistory(
                                report,
                                comparison,
                                lostPosition,
                                OperationFingerprints.collectSalvaged(shards.get(shard - 1)))
                        .ifPresent(command::setLostHistory);
            }
            missing.forEach(report::addIfCharge);
            command.setReport(report.buildReport(cursor, cursor));
            if (page.source().hasDivergence()) {
                command.setDivergence(page.source().getDivergence());
            }
            if (command.hasCorrection()
                    || command.hasLostHistory()
                    || command.hasDivergence()
                    || command.getReport().getSupplierChargesCount() > 0) {
                commands.add(command.build());
            }
        }
        return new Plan(
                commands,
                missing.isEmpty()
                        ? null
                        : encodeBlock(store, extents, cursor, VoidMatcher.matchVoids(missing, storage, extents)),
                new SalvagedPage(
                        missing.size(),
                        comparison.countReusedIdentities(),
                        comparison.getPrunedIdentities(),
                        settledPosition > page.header().getLastPosition() && hasOperationAt(settledPosition, extents)
                                ? settledPosition
                                : page.header().getLastPosition()));
    }

    /** Returns the position of the rebuild's last archived operation if the archive now lacks it, or 0. Blocking. */
    private long findLostPosition(MergedRange range, List<Extent> extents) throws IOException {
        long position = range.rebuild().getLastOperation().getPosition();
        return hasOperationAt(position, extents) ? 0 : position;
    }

    /** Restored hubs may have a ledger that remembers more history than their archive holds. Blocking. */
    private boolean hasOperationAt(long position, List<Extent> extents) throws IOException {
        for (Extent extent : extents) {
            if (extent.afterPosition() < position && position <= extent.lastPosition()) {
                if (storage.readHeader(extent).getIsPruned()) {
                    return true;
                }
                RecordedOperation operation =
                        storage.openExtent(extent, position - 1).readNext();
                return operation != null && operation.position() == position;
            }
        }
        return false;
    }

    private static Block encodeBlock(int store, List<Extent> extents, long cursor, List<RecordedOperation> operations) {
        long archivedPosition = extents.isEmpty() ? 0 : extents.getLast().lastPosition();
        BlockEncoder encoder = new BlockEncoder(store, archivedPosition);
        long position = Math.max(cursor, archivedPosition);
        for (RecordedOperation recorded : operations) {
            encoder.add(recorded.withPosition(++position));
        }
        return encoder.finish(position);
    }

    private CompletableFuture<SalvagedPage> executePlan(Plan plan) {
        return Futures.awaitAll(plan.commands().stream()
                        .map(command -> sessions.submitCommand(
                                command.getReport().getShard(),
                                LedgerCommand.newBuilder().setStageSalvage(command))))
                .thenCompose(_ -> plan.block() == null
                        ? CompletableFuture.<Void>completedFuture(null)
                        : storage.append(plan.block()))
                .thenApply(_ -> plan.result());
    }
}
