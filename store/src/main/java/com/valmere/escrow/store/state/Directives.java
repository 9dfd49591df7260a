package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.BlockVersion;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.FoundLimits;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.PendingIntent;
import com.valmere.escrow.store.wire.Refusal;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies one batch of a shard's directives: each once, in order, and only in its own epoch. */
final class Directives {
    private final StoreState state;
    private final long wallTimeMs;
    private final List<LogRecord> decidedIntents = new ArrayList<>();

    Directives(StoreState state, long wallTimeMs) {
        this.state = state;
        this.wallTimeMs = wallTimeMs;
    }

    Result applyBatch(DirectiveBatch batch) {
        Session session = state.getSession(batch.getShard());
        Reversals.withdrawGrantedPoints(
                state, session, batch.getMergedPosition(), () -> applyDirectives(session, batch));
        if (session.isLive() && session.getEpoch() == batch.getEpoch()) {
            applyPendingBlock(batch.getShard(), session, batch.getPendingBlock());
        }
        if (batch.hasUpcomingRowsPosition()) {
            state.getImportReplays().advanceReplay(batch.getShard(), batch.getUpcomingRowsPosition());
        }
        return new Result.Applied(decidedIntents);
    }

    private void applyDirectives(Session session, DirectiveBatch batch) {
        for (Directive directive : batch.getDirectivesList()) {
            if (continuesCatalog(batch.getShard(), directive)
                    && session.admitDirective(batch.getEpoch(), directive.getNumber(), state.isUpgraded())) {
                applyDirective(batch.getShard(), session, directive);
            }
        }
    }

    /** A directive that unblocks one of these items permanently has a higher number, and so is applied later. */
    private void applyPendingBlock(int shard, Session session, Directive block) {
        if (block.getNumber() > session.getAppliedDirective()) {
            BlockVersion version = createBlockVersion(session, block);
            block.getBlock().getKeysList().stream()
                    .filter(key -> Keys.getItemIndex(key, state.getShardCount())
                            < state.getCatalog().getItemCount(shard))
                    .forEach(key -> session.blockedItems.addKeys(List.of(key), version));
        }
    }

    private @Nullable BlockVersion createBlockVersion(Session session, Directive directive) {
        return state.supports(FormatFeature.BLOCK_VERSIONS)
                ? BlockVersion.newBuilder()
                        .setIncarnation(session.getIncarnation())
                        .setStamp(directive.getBlockStamp())
                        .build()
                : null;
    }

    /**
     * A shard that was restored from a backup may send items that the store already has. The directive then stays
     * unanswered, so the session expires, and the next epoch tells the shard the catalog's size.
     */
    private boolean continuesCatalog(int shard, Directive directive) {
        return !directive.hasCatalogPage()
                || directive.getCatalogPage().getFirstIndex()
                        == state.getCatalog().getItemCount(shard);
    }

    private void applyDirective(int shard, Session session, Directive directive) {
        if (state.supports(FormatFeature.COUNT_DIFFERENCES)) {
            state.advanceAdjustmentStamp(directive.getAdjustmentStampMs());
        }
        if (state.supports(FormatFeature.SESSION_RESETS)) {
            session.setAppliedDirectiveTimeMs(directive.getIssuedAtMs());
        }
        if (state.supports(FormatFeature.RECONNECTION_WITNESSES)) {
            session.advanceReconnectionIndex(directive.getReconnectionIndex());
        }
        if (state.supports(FormatFeature.DURABLE_BACKED_UP_INDEX) && directive.getBackedUpIndex() != 0) {
            session.recordBackedUpIndex(directive.getBackedUpIndex());
        }
        if (state.supports(FormatFeature.UNLOCATED_CAPS)) {
            new StockDirectives(state).applyUnlocatedCaps(directive);
        }
        switch (directive.getKindCase()) {
            case GRANT -> applyGrant(session, directive.getGrant());
            case STANDBY_GRANT -> applyStandbyGrant(directive.getStandbyGrant());
            case PROMOTION -> applyPromotion(session, directive.getPromotion());
            case DEMOTION -> applyDemotion(directive.getDemotion());
            case RECORD_CORRECTIONS -> new StockDirectives(state).applyCorrections(directive.getRecordCorrections());
            case STOCK_ROWS -> {
                if (!session.isRetired()) {
                    new StockDirectives(state).applyRows(shard, directive.getStockRows());
                }
            }
            case STOCK_RECORDS ->
                state.getStockRecords()
                        .restoreRecords(directive.getStockRecords(), state.supports(FormatFeature.UNFILLED_ORDERS));
            case ADJUSTED_ITEMS -> state.getStockRecords().applyAdjustmentStamps(directive.getAdjustedItems());
            case FOUND_LIMITS -> applyFoundLimits(shard, directive.getFoundLimits());
            case RECALL ->
                applyRecall(
                        directive.getRecall(),
                        sumMaxReleases(directive),
                        session.sumItemCreditsAfter(directive.getMergedPosition()));
            // A denial concerns only the leader's waiting sales.
            case DENIAL -> {}
            case SOLD_OUT -> applySoldOut(session, directive);
            case LIFT_SOLD_OUT ->
                directive.getLiftSoldOut().getKeysList().forEach(session.soldOutMarkers::removeMarker);
            case CATALOG_PAGE -> applyCatalogPage(shard, directive.getCatalogPage());
            case BLOCKED_ITEMS -> {
                session.blockedItems.clearKeys();
                session.blockedItems.addKeys(
                        directive.getBlockedItems().getKeysList(), createBlockVersion(session, directive));
            }
            case BLOCK ->
                session.blockedItems.addKeys(
                        directive.getBlock().getKeysList(), createBlockVersion(session, directive));
            case UNBLOCK ->
                session.blockedItems.removeKeys(directive.getUnblock().getKeysList());
            case BLOCK_BALANCES ->
                directive.getBlockBalances().getKeysList().forEach(state.getBlockedBalances()::addKey);
            case UNBLOCK_BALANCES ->
                directive.getUnblockBalances().getKeysList().forEach(state.getBlockedBalances()::removeKey);
            case COMPENSATIONS -> {
                directive.getCompensations().getCopiesList().forEach(session.getCompensationLog()::addCopy);
                session.getCompensationLog()
                        .markSettled(directive.getCompensations().getSettledPosition());
            }
            case RECONNECTION_NOTICE -> session.advanceReconnectionIndex(directive.getReconnectionNotice());
            case DECISION -> applyDecision(session, directive.getDecision());
            case RETIREMENT -> applyRetirement(shard, session);
            case KIND_NOT_SET ->
                throw new IllegalStateException("directive " + directive.getNumber() + " has no known kind");
        }
    }

    private void applyGrant(Session session, KeyQuantities grant) {
        for (int i = 0; i < grant.getKeysCount(); i++) {
            state.getSlices().addExclusive(grant.getKeys(i), grant.getQuantities(i));
            session.soldOutMarkers.removeMarker(grant.getKeys(i));
        }
    }

    private void applyStandbyGrant(KeyQuantities grant) {
        for (int i = 0; i < grant.getKeysCount(); i++) {
            state.getSlices().addStandby(grant.getKeys(i), grant.getQuantities(i));
        }
    }

    /**
     * The shard has promoted the whole quantity, so any shortfall of the standby part is logged as an increase of that
     * part.
     */
    private void applyPromotion(Session session, KeyQuantities promotion) {
        Long2LongMap quantities = mergeQuantities(promotion, Math::addExact);
        applyGrant(session, promotion);
        logStandbyIncreases(
                quantities, (key, quantity) -> quantity - state.getSlices().getStandby(key));
        Long2LongMaps.fastForEach(
                quantities, entry -> state.getSlices().addStandby(entry.getLongKey(), -entry.getLongValue()));
    }

    private void applyDemotion(KeyQuantities demotion) {
        logStandbyIncreases(
                mergeQuantities(demotion, Math::min),
                (key, target) -> state.getSlices().getExclusive(key) - target);
    }

    /** @param increaseFunction maps an entry of {@code quantities} to its increase, which is ignored unless positive */
    private void logStandbyIncreases(Long2LongMap quantities, LongBinaryOperator increaseFunction) {
        LogRecord.Builder record = LogRecord.newBuilder();
        for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(quantities)) {
            long increase = increaseFunction.applyAsLong(entry.getLongKey(), entry.getLongValue());
            if (increase > 0) {
                record.getStandbyChangesBuilder().addKeys(entry.getLongKey()).addQuantities(increase);
            }
        }
        if (record.hasStandbyChanges()) {
            state.getAppender().appendRecord(record);
        }
    }

    /** Returns the most that a recall may release of each item for which it has a limit. */
    private Long2LongMap sumMaxReleases(Directive directive) {
        if (!state.isAtLeast(FormatVersion.V3) || directive.getMaxItemReleasesCount() == 0) {
            return Long2LongMaps.EMPTY_MAP;
        }
        return mergeQuantities(
                KeyQuantities.newBuilder()
                        .addAllKeys(directive.getRecall().getKeysList().stream()
                                .filter(Keys::isItem)
                                .toList())
                        .addAllQuantities(directive.getMaxItemReleasesList())
                        .build(),
                Math::addExact);
    }

    /** @param laterCredits the units of each key that the shard had not merged, and that the store keeps too */
    private void applyRecall(KeyQuantities recall, Long2LongMap maxReleases, Long2LongMap laterCredits) {
        LogRecord.Builder record = LogRecord.newBuilder();
        for (Long2LongMap.Entry target : Long2LongMaps.fastIterable(mergeQuantities(recall, Math::min))) {
            long key = target.getLongKey();
            long excess = state.getSlices().getSlice(key) - target.getLongValue() - laterCredits.get(key);
            if (maxReleases.containsKey(key)) {
                excess = Math.min(excess, maxReleases.get(key));
            }
            if (excess > 0) {
                record.getReleaseBuilder().addKeys(key).addQuantities(excess);
            }
            long releasedStandby = Math.min(excess, state.getSlices().getStandby(key));
            if (releasedStandby > 0) {
                record.getStandbyChangesBuilder().addKeys(key).addQuantities(-releasedStandby);
            }
        }
        if (record.hasRelease()) {
            state.getAppender().appendRecord(record);
        }
    }

    /** Combines the quantities of a key that a directive repeats. */
    private static Long2LongMap mergeQuantities(KeyQuantities quantities, LongBinaryOperator combiner) {
        Long2LongMap merged = new Long2LongLinkedOpenHashMap(quantities.getKeysCount());
        for (int i = 0; i < quantities.getKeysCount(); i++) {
            merged.mergeLong(quantities.getKeys(i), quantities.getQuantities(i), combiner);
        }
        return merged;
    }

    private void applySoldOut(Session session, Directive directive) {
        boolean isHeldElsewhere =
                state.isUpgraded() && directive.getCause() == ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE;
        directive.getSoldOut().getKeysList().stream()
                .filter(key -> !mayHaveUnmergedStock(session, key))
                .forEach(key -> session.soldOutMarkers.addMarker(key, isHeldElsewhere));
    }

    /** Returns whether the shard may have issued a marker before it merged a credit or a count of the item. */
    private boolean mayHaveUnmergedStock(Session session, long itemKey) {
        return state.isAtLeast(FormatVersion.V3)
                && (state.getSlices().getStandby(itemKey) > 0
                        || state.getStockRecords().hasCountedStockAfter(itemKey, session.getMergedPosition()));
    }

    private void applyFoundLimits(int shard, FoundLimits limits) {
        for (int i = 0; i < limits.getLimitsCount(); i++) {
            long key = Keys.ofItem(limits.getFirstIndex() + i, shard, state.getShardCount());
            state.getStockRecords().setFoundLimit(key, limits.getLimits(i));
        }
    }

    private void applyCatalogPage(int shard, CatalogPage page) {
        for (int i = 0; i < page.getSkusCount(); i++) {
            long key = state.getCatalog().addItem(shard, page.getSkus(i));
            if (page.getSlicesCount() > 0) {
                state.getSlices().addExclusive(key, page.getSlices(i));
            }
        }
        if (!state.getSession(shard).isRetired()) {
            state.getAppender().bookPendingLines();
        }
    }

    private void applyDecision(Session session, Decision decision) {
        PendingIntent intent = state.getIntents().removeIntent(decision.getIntentPosition());
        if (intent == null) {
            return;
        }
        Outcome.Builder outcome = intent.getOutcome().toBuilder().setRecordedAtMs(wallTimeMs);
        switch (decision.getResult()) {
            case RESULT_ACCEPTED -> {}
            case RESULT_ALREADY_EXISTS ->
                Refusals.convertToRefusal(outcome, Refusals.of(Refusal.Code.CODE_ALREADY_EXISTS));
            case RESULT_EXPIRED ->
                Refusals.convertToRefusal(outcome, Refusals.of(Refusal.Code.CODE_BLOCKED_WHILE_PARTITIONED))
                        .setMode(SessionMode.SESSION_MODE_PARTITIONED);
            case UNRECOGNIZED -> throw new IllegalStateException("unknown decision " + decision.getResultValue());
        }
        decidedIntents.add(
                state.getAppender().appendRecord(LogRecord.newBuilder().setOutcome(outcome)));
        if (state.isAtLeast(FormatVersion.V3)) {
            session.extendRetirement(state.getLog().getPosition());
        }
    }

    private void applyRetirement(int shard, Session session) {
        // The first shard's directive makes the store refuse every request, and the others have yet to get its last
        // report.
        if (!state.isRetired() && state.supports(FormatFeature.RETIREMENT_VOIDS)) {
            Orders.voidOpenOrders(state);
        }
        KeyQuantities.Builder recall = KeyQuantities.newBuilder();
        state.getSlices()
                .streamKeys(shard, state.getShardCount(), state.getCatalog().getItemCount(shard))
                .forEach(key -> recall.addKeys(key).addQuantities(0));
        applyRecall(recall.build(), Long2LongMaps.EMPTY_MAP, Long2LongMaps.EMPTY_MAP);
        // The store's nodes may be stopped as soon as the shards have this acknowledgement, even during recovery.
        state.getAppender().releaseCharges();
        session.markRetired(state.getLog().getPosition());
    }
}
