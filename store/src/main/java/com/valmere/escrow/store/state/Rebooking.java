package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.ReplacedMovement;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A delivery or a write-off that applies at the position of the one that it replaces.
 *
 * @param pendingVoid null if a till has voided {@code replaced}. Otherwise the store logs that void directly before the rebooking.
 */
record Rebooking(
        StoreState state,
        ReplacedMovement replaced,
        @Nullable MovementVoids pendingVoid) {
    /** Returns the {@code attempt} of a write-off with only the units by which it lowers the records, which no count absorbs. */
    Attempt createNetAttempt(Attempt attempt) {
        Long2LongMap credits = sumCredits();
        List<Line> netLines = Coverage.sumDebits(attempt.getRequest()).long2LongEntrySet().stream()
                .map(debit -> new Line(
                        debit.getLongKey(), debit.getLongValue() - credits.get(debit.getLongKey()), Line.NO_PRICE))
                .filter(line -> line.quantity() > 0 && !isCounted(line.itemKey()))
                .toList();
        return attempt.toBuilder()
                .setRequest(RequestCodec.encodeLines(attempt.getRequest().toBuilder(), netLines))
                .build();
    }

    /** Converts the shortages of the {@linkplain #createNetAttempt net attempt} to the write-off's own quantities. */
    Refusal.Builder addCredits(Refusal.Builder refusal) {
        return Refusals.addCredits(refusal, sumCredits());
    }

    /** Logs the pending void, and applies {@code outcome}. The caller must log that in {@code logRecord} next. */
    void applyRebooking(Outcome.Builder outcome, LogRecord.Builder logRecord) {
        EncodedRequest request = outcome.getRequest();
        if (pendingVoid != null) {
            pendingVoid.appendReplacementVoid(state.getAppender()
                    .createReplacementVoid(request, RequestCodec.decodeIdentity(replaced.getIdentity())));
        }
        new MovementRevision(state, replaced, outcome, logRecord).applyRebooking();
    }

    private Long2LongMap sumCredits() {
        return pendingVoid == null
                ? Long2LongMaps.EMPTY_MAP
                : Coverage.sumDebits(pendingVoid.original().getOutcome().getRequest());
    }

    private boolean isCounted(long itemKey) {
        return state.getStockRecords().loadRecord(itemKey).getHistory().findNextCount(replaced.getPosition()) != null;
    }
}
