package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.PendingIntent;
import com.valmere.escrow.store.wire.StoreCommand;

/** Appends the events of the command that is being applied to the log, and applies their effects to the {@link StoreState}. */
final class EventAppender {
    private final StoreState state;
    private final EventLog log;
    private final EffectApplier effectApplier;

    /** The wall time of the command that is being applied. */
    private long wallTimeMs;

    /** The {@code term_start_ms} of that command. */
    private long termStartMs;

    private long clockCorrectionMs;
    /** No snapshot has it, so it must not affect a command's result. */
    private long lastClockCorrectionMs;

    EventAppender(StoreState state, EventLog log, EffectApplier effectApplier) {
        this.state = state;
        this.log = log;
        this.effectApplier = effectApplier;
    }

    void beginCommand(StoreCommand command) {
        wallTimeMs = command.getWallTimeMs();
        termStartMs = command.getTermStartMs();
        clockCorrectionMs = command.getClockCorrectionMs();
        lastClockCorrectionMs = command.hasAttempt() ? clockCorrectionMs : lastClockCorrectionMs;
    }

    /** Logs an event, and applies its effects to the slices and the stock records. */
    LogRecord appendRecord(LogRecord.Builder builder) {
        if (!builder.hasOutcome()) {
            builder.setRecordedAtMs(wallTimeMs);
        }
        LogRecord record = log.appendRecord(builder, state.getRetentionTimeMs());
        state.getEffects()
                .forEachSum(
                        record,
                        Effects.hasStockEffects(record.getOutcome())
                                ? effectApplier::applySliceEffect
                                : effectApplier::applySliceAndStockEffect);
        return record;
    }

    /** Logs {@code outcome} as part of {@code record}, and applies it. */
    LogRecord appendOutcome(LogRecord.Builder record, Outcome.Builder outcome) {
        if (Effects.hasStockEffects(outcome) && !outcome.hasRefusal()) {
            Movements.applyOutcome(state.getStockRecords(), state.getOpenOrders(), log.getPosition() + 1, outcome);
        }
        LogRecord appended = appendRecord(record.setOutcome(outcome));
        if (outcome.getRequest().getIsOrder() || outcome.getVoidedSale().getIsOrder()) {
            RequestCodec.decodeAccepted(appended).ifPresent(state.getOpenOrders()::applyOperation);
        }
        return appended;
    }

    /** Logs an operation of the store's own as accepted. */
    void appendOperation(TillRequest request) {
        appendOutcome(LogRecord.newBuilder(), createOutcome(RequestCodec.encodeRequest(request)));
    }

    /** Logs the intent of the request of {@code outcome}, which is recorded when the shard has decided it. */
    void appendIntent(Outcome outcome) {
        long key = Evaluation.getIntentKey(outcome.getRequest());
        long position = log.getPosition() + 1;
        EncodedRequest request = outcome.getRequest();
        Intent.Builder intent = Intent.newBuilder()
                .setPosition(position)
                .setEpoch(state.getSessionOfKey(key).getEpoch())
                .setKey(key)
                .setAmount(request.getGiftCard().getAmount())
                .setIsPreprinted(request.getIsPreprinted());
        if (request.hasGiftCard() && state.isAtLeast(FormatVersion.V3)) {
            intent.getIssueBuilder().setTill(request.getTill()).setMaxSequence(request.getSequence());
        }
        if (request.hasGiftCard()
                ? state.supports(FormatFeature.PREPRINTED_GIFT_CARDS)
                : state.isAtLeast(FormatVersion.V3)) {
            intent.setSignupHash(OperationFingerprints.computeRequestHash(RequestCodec.decodeRequest(request)));
        }
        appendRecord(LogRecord.newBuilder().setIntent(intent));
        state.getIntents()
                .addIntent(PendingIntent.newBuilder()
                        .setPosition(position)
                        .setOutcome(outcome)
                        .build());
    }

    /** Logs a delivery for each pending line whose item is in the catalog. */
    void bookPendingLines() {
        state.getPendingDeliveries().bookKnownLines(state.getCatalog()).forEach(this::appendOperation);
    }

    /** Returns the start of an outcome of {@code request} in the command that is being applied. */
    Outcome.Builder createOutcome(EncodedRequest request) {
        return Outcome.newBuilder()
                .setRequest(request)
                .setRecordedAtMs(wallTimeMs)
                .setMode(ModeCodec.encodeMode(state.getMode()))
                .setFormatVersion(state.isUpgraded() ? state.getFormatVersion() : 0);
    }

    /** Returns the start of the void of {@code original}, which must be logged directly before {@code replacement}. */
    Outcome.Builder createReplacementVoid(EncodedRequest replacement, Identity original) {
        TillRequest request = new TillRequest(
                Identity.ofHash(
                        Identity.REPLACEMENT_TILL,
                        RequestCodec.getIdentity(replacement).computeHash()),
                new Operation.VoidSale(original),
                null,
                replacement.hasBusinessDate() ? replacement.getBusinessDate() : null);
        return createOutcome(RequestCodec.encodeRequest(request));
    }

    /** Gives the {@code outcome} of a count the monotonic time of the command that is being applied, if that has one. */
    void setMonotonicTime(Outcome.Builder outcome) {
        if (termStartMs != 0) {
            outcome.getMonotonicTimeBuilder().setTermStartMs(termStartMs).setTimeMs(state.getRetentionTimeMs());
        }
    }

    CountTime getCountTime() {
        return new CountTime(wallTimeMs, termStartMs, state.getRetentionTimeMs());
    }

    /** Returns the stamp of a count in the command that is being applied. A slow clock cannot put it before a known adjustment. */
    long getCountStampMs() {
        return Math.max(wallTimeMs + getClockCorrectionMs(), state.getAdjustmentStampMs());
    }

    /** Returns what must be added to the leader's wall time to get the hubs'. */
    long getClockCorrectionMs() {
        return state.supports(FormatFeature.CORRECTED_COUNT_STAMPS) ? clockCorrectionMs : 0;
    }

    long getLastClockCorrectionMs() {
        return lastClockCorrectionMs;
    }

    void releaseChargesIfConnected() {
        if (state.getMode() == Mode.CONNECTED) {
            releaseCharges();
        }
    }

    void releaseCharges() {
        state.getCharges()
                .drainCharges()
                .forEach(charge -> appendRecord(LogRecord.newBuilder().setReleasedCharge(charge)));
    }
}
