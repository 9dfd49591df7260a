package com.valmere.escrow.hub.discrepancy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.http.GiftCardPair;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.BlockedItemSales;
import com.valmere.escrow.hub.wire.DuplicateIntent;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerDiscrepancy;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.hub.wire.StoreDivergence;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.hub.wire.UnconfirmedOperation;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The elements of {@code GET /v1/discrepancies}. */
sealed interface Discrepancy {
    static Discrepancy ofLedgerRecord(LedgerDiscrepancy record) {
        int store = record.getStore();
        String recordedAt = Instant.ofEpochMilli(record.getRecordedAtMs()).toString();
        if (record.hasBlockedItemSales()) {
            BlockedItemSales sales = record.getBlockedItemSales();
            return new BlockedItemSold(
                    "blocked_item_sold",
                    store,
                    sales.getSku(),
                    sales.getQuantity(),
                    sales.getAfterPosition(),
                    sales.getLastPosition(),
                    recordedAt);
        }
        if (record.hasDuplicateIssue()) {
            return new DuplicateGiftCard(
                    "duplicate_gift_card", store, GiftCardPair.ofIssue(record.getDuplicateIssue()), recordedAt);
        }
        DuplicateIntent signup = record.getDuplicateIntent();
        return new DuplicateSignup(
                "duplicate_signup",
                Keys.formatAccount(signup.getKey()),
                signup.getOtherStore() == 0 ? List.of(store) : List.of(store, signup.getOtherStore()),
                recordedAt);
    }

    /** What a store that was cut off sold of a blocked item, in this range of positions. */
    record BlockedItemSold(
            String kind, int store, String sku, long quantity, long afterPosition, long lastPosition, String recordedAt)
            implements Discrepancy {}

    /** Of {@code stores}, the first signed the account up before a restore of the hubs, and the second after it. An imported account has no second. */
    record DuplicateSignup(String kind, String account, List<Integer> stores, String recordedAt)
            implements Discrepancy {}

    record DuplicateGiftCard(String kind, int store, GiftCardPair issue, String recordedAt) implements Discrepancy {}

    record ParkedPoints(String kind, String account, long points) implements Discrepancy {
        static ParkedPoints of(BalanceView balance) {
            return new ParkedPoints("parked_points", Keys.formatAccount(balance.getKey()), balance.getBalance());
        }
    }

    /** The quantities are those of the item. */
    record UnexplainedStock(String kind, String sku, long unlocated, long reservedForBackorders, long countedHandovers)
            implements Discrepancy {
        static UnexplainedStock of(ItemView item) {
            return new UnexplainedStock(
                    "unexplained_stock",
                    item.getSku(),
                    item.getUnlocated(),
                    Math.max(0, item.getReserved()),
                    Math.max(0, -item.getReserved()));
        }
    }

    record Original(int store, String till, long sequence) {}

    record OperationReference(int store, String till, long sequence, String type) {}

    record TransferLine(String sku, long sent, long received) {}

    /** The {@code items} of a {@link Transfer} whose sides differ. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record UnmatchedTransfer(
            String kind,
            int fromStore,
            int toStore,
            String reference,
            List<TransferLine> items,
            List<OperationReference> operations,
            String recordedAt,
            @Nullable String retainedSince)
            implements Discrepancy {}

    record ExcessLine(String sku, long quantity) {}

    /** The quantities are what the {@code reversals} undid beyond the original. */
    record Excess(
            String kind,
            Original original,
            boolean isOriginalFound,
            List<ExcessLine> lines,
            long points,
            long restoredPoints,
            long giftCardAmount,
            List<OperationReference> reversals)
            implements Discrepancy {
        static Discrepancy of(ExcessReturn excess, LongFunction<String> skuOfKey) {
            Reversal first = excess.getReversals(0);
            return new Excess(
                    "excess_return",
                    new Original(first.getOriginalStore(), first.getOriginalTill(), first.getOriginalSequence()),
                    excess.getIsOriginalFound(),
                    IntStream.range(0, excess.getItemKeysCount())
                            .mapToObj(
                                    i -> new ExcessLine(skuOfKey.apply(excess.getItemKeys(i)), excess.getQuantities(i)))
                            .toList(),
                    excess.getPoints(),
                    excess.getRestoredPoints(),
                    excess.getGiftCardAmount(),
                    excess.getReversalsList().stream()
                            .sorted(Comparator.comparingInt(Reversal::getStore)
                                    .thenComparingLong(Reversal::getPosition))
                            .map(Excess::describeReversal)
                            .toList());
        }

        private static OperationReference describeReversal(Reversal reversal) {
            OperationType type = reversal.getIsVoid() ? OperationType.VOID : OperationType.RETURN;
            return new OperationReference(
                    reversal.getStore(), reversal.getTill(), reversal.getSequence(), type.getApiName());
        }
    }

    /** What an old copy of a store recorded in this range of positions, since it was restored, is not in the ledger. */
    record UnmergedOperations(String kind, int store, long afterPosition, long lastPosition, String recordedAt)
            implements Discrepancy {
        /** Combines the records that the shards have of each range. */
        static List<UnmergedOperations> listRanges(List<RebuildsImage> shards) {
            Map<List<Long>, UnmergedOperations> ranges = new LinkedHashMap<>();
            shards.stream()
                    .flatMap(shard -> shard.getDivergencesList().stream())
                    .filter(divergence -> !divergence.getIsSalvaged())
                    .map(UnmergedOperations::of)
                    .forEach(range -> ranges.merge(
                            List.of((long) range.store, range.afterPosition),
                            range,
                            BinaryOperator.maxBy(Comparator.comparingLong(UnmergedOperations::lastPosition))));
            return List.copyOf(ranges.values());
        }

        private static UnmergedOperations of(StoreDivergence divergence) {
            return new UnmergedOperations(
                    "unmerged_operations",
                    divergence.getStore(),
                    divergence.getRange().getAfterPosition(),
                    divergence.getRange().getLastPosition(),
                    Instant.ofEpochMilli(divergence.getRecordedAtMs()).toString());
        }
    }

    /**
     * A rebuilt store's history ends at {@code archivedPosition} and continues after {@code restartPosition}.
     *
     * @param mergedPosition the highest position that a shard had merged; up to it, balances include lost operations
     * @param isBooked whether every shard has recorded the effect of those operations, so that an audit can pass
     */
    record HistoryGap(
            String kind,
            int store,
            long archivedPosition,
            long mergedPosition,
            long restartPosition,
            boolean isBooked,
            String recordedAt)
            implements Discrepancy {
        /** Combines the records that the shards have of each gap. */
        static List<HistoryGap> listGaps(List<RebuildsImage> shards) {
            Map<List<Long>, HistoryGap> gaps = new LinkedHashMap<>();
            for (RebuildsImage shard : shards) {
                for (int index = 0; index < shard.getRebuildsCount(); index++) {
                    if (!hasGap(shard.getRebuilds(index))) {
                        continue;
                    }
                    HistoryGap gap = of(shard.getRebuilds(index), index < shard.getBookedCount());
                    gaps.merge(List.of((long) gap.store, gap.archivedPosition), gap, HistoryGap::combineWith);
                }
            }
            return List.copyOf(gaps.values());
        }

        /** A store that kept its disks has a gap only if the shard has merged events that no surviving log holds. */
        private static boolean hasGap(StoreRebuild rebuild) {
            return rebuild.getRestartPoint().getTarget() == RestartPoint.Target.TARGET_NEW_NODES
                    || (!rebuild.getIsGapFilled()
                            && (rebuild.getReportedPosition()
                                    > rebuild.getRestartPoint().getArchivedPosition()));
        }

        private static HistoryGap of(StoreRebuild rebuild, boolean isBooked) {
            long archivedPosition = rebuild.getRestartPoint().getArchivedPosition();
            return new HistoryGap(
                    "history_gap",
                    rebuild.getStore(),
                    archivedPosition,
                    Math.max(archivedPosition, rebuild.getReportedPosition()),
                    rebuild.getRestartPoint().getPosition(),
                    isBooked,
                    Instant.ofEpochMilli(rebuild.getRecordedAtMs()).toString());
        }

        private HistoryGap combineWith(HistoryGap other) {
            return new HistoryGap(
                    kind,
                    store,
                    archivedPosition,
                    Math.max(mergedPosition, other.mergedPosition),
                    Math.max(restartPosition, other.restartPosition),
                    isBooked && other.isBooked,
                    recordedAt);
        }
    }

    /** A request that a salvage has not booked. An unreadable file has no {@code till} and {@code sequence}. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Unconfirmed(
            String kind,
            int store,
            @Nullable String till,
            @Nullable Long sequence,
            String reason,
            String source,
            String recordedAt)
            implements Discrepancy {
        static Unconfirmed of(UnconfirmedOperation operation) {
            boolean hasIdentity = operation.getReason() != UnconfirmedOperation.Reason.REASON_UNREADABLE_FILE;
            return new Unconfirmed(
                    "unconfirmed_operation",
                    operation.getStore(),
                    hasIdentity ? operation.getTill() : null,
                    hasIdentity ? operation.getSequence() : null,
                    ApiValues.formatEnum(operation.getReason(), "REASON_"),
                    operation.getSource(),
                    ApiValues.formatTime(operation.getRecordedAtMs()));
        }
    }
}
