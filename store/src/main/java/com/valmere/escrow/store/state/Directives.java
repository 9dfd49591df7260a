package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.PendingIntent;
import com.valmere.escrow.store.wire.Refusal;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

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
        for (Directive directive : batch.getDirectivesList()) {
            if (continuesCatalog(batch.getShard(), directive)
                    && session.admitDirective(batch.getEpoch(), directive.getNumber())) {
                applyDirective(batch.getShard(), session, directive);
            }
        }
        return new Result.Applied(decidedIntents);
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
        switch (directive.getKindCase()) {
            case GRANT -> applyGrant(session, directive.getGrant());
            case RECALL -> applyRecall(directive.getRecall());
            // A denial concerns only the leader's waiting sales.
            case DENIAL -> {}
            case SOLD_OUT -> session.soldOutKeys.addAll(directive.getSoldOut().getKeysList());
            case LIFT_SOLD_OUT ->
                directive.getLiftSoldOut().getKeysList().forEach(key -> session.soldOutKeys.remove((long) key));
            case CATALOG_PAGE -> applyCatalogPage(shard, directive.getCatalogPage());
            case BLOCKED_ITEMS -> {
                session.blockedKeys.clear();
                session.blockedKeys.addAll(directive.getBlockedItems().getKeysList());
            }
            case DECISION -> applyDecision(directive.getDecision());
            case RETIREMENT -> applyRetirement(shard, session);
            case STANDBY_GRANT, PROMOTION, DEMOTION, RECORD_CORRECTIONS, FOUND_LIMITS, KIND_NOT_SET ->
                throw new IllegalStateException("directive " + directive.getNumber() + " has no known kind");
        }
    }

    private void applyGrant(Session session, KeyQuantities grant) {
        for (int i = 0; i < grant.getKeysCount(); i++) {
            state.getSlices().addQuantity(grant.getKeys(i), grant.getQuantities(i));
            session.soldOutKeys.remove(grant.getKeys(i));
        }
    }

    private void applyRecall(KeyQuantities recall) {
        KeyQuantities.Builder release = KeyQuantities.newBuilder();
        Long2LongLinkedOpenHashMap targets = new Long2LongLinkedOpenHashMap();
        for (int i = 0; i < recall.getKeysCount(); i++) {
            targets.mergeLong(recall.getKeys(i), recall.getQuantities(i), Math::min);
        }
        targets.long2LongEntrySet().fastForEach(target -> {
            long excess = state.getSlices().getSlice(target.getLongKey()) - target.getLongValue();
            if (excess > 0) {
                release.addKeys(target.getLongKey()).addQuantities(excess);
            }
        });
        if (release.getKeysCount() > 0) {
            state.appendRecord(LogRecord.newBuilder().setRelease(release));
        }
    }

    private void applyCatalogPage(int shard, CatalogPage page) {
        for (int i = 0; i < page.getSkusCount(); i++) {
            long key = state.getCatalog().addItem(shard, page.getSkus(i));
            if (page.getSlicesCount() > 0) {
                state.getSlices().addQuantity(key, page.getSlices(i));
            }
        }
    }

    private void applyDecision(Decision decision) {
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
        decidedIntents.add(state.appendRecord(LogRecord.newBuilder().setOutcome(outcome)));
    }

    private void applyRetirement(int shard, Session session) {
        KeyQuantities.Builder recall = KeyQuantities.newBuilder();
        state.getSlices()
                .streamKeys()
                .filter(key -> state.getShard(key) == shard)
                .forEach(key -> recall.addKeys(key).addQuantities(0));
        applyRecall(recall.build());
        // The store's nodes may be stopped as soon as the shards have this acknowledgement, even during recovery.
        state.releaseCharges();
        session.markRetired(state.getLog().getPosition());
    }
}
