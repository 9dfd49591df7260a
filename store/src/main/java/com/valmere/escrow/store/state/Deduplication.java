package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.PendingIntent;
import org.jspecify.annotations.Nullable;

/** Finds what the store has already decided for the identity of an attempt. Changes nothing. */
record Deduplication(StoreState state, Attempt attempt) {
    /**
     * An outcome that is still retained takes precedence over the expiry watermark: it may have arrived out of order.
     */
    @Nullable
    Result findEarlierResult() {
        Identity identity = RequestCodec.getIdentity(attempt.getRequest());
        LogRecord record = state.getLog().findOutcome(identity);
        if (record != null) {
            return isSameRequest(record.getOutcome())
                    ? new Result.Recorded(record, true)
                    : Result.Rejected.IDEMPOTENCY_CONFLICT;
        }
        PendingIntent intent = state.getIntents().findIntent(identity);
        if (intent != null) {
            return isSameRequest(intent.getOutcome())
                    ? new Result.Undecided(
                            state.getShard(
                                    Evaluation.getIntentKey(intent.getOutcome().getRequest())),
                            true)
                    : Result.Rejected.IDEMPOTENCY_CONFLICT;
        }
        return state.getLog().isExpired(identity) || hasOtherIssue(identity) ? Result.Rejected.IDENTITY_EXPIRED : null;
    }

    /** Returns whether a shard accepted an issue of this identity before the restart point, and with another card's key. */
    private boolean hasOtherIssue(Identity identity) {
        EncodedRequest request = attempt.getRequest();
        return request.getType() == EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE
                && state.supports(FormatFeature.TRACKED_ISSUES)
                && state.getRestartPoint().getAcceptedIssuesList().stream()
                        .anyMatch(issue -> identity.equals(new Identity(issue.getTill(), issue.getSequence()))
                                && issue.getKey() != request.getGiftCard().getKey());
    }

    private boolean isSameRequest(Outcome earlier) {
        return earlier.getFingerprint() == attempt.getFingerprint();
    }
}
