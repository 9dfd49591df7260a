package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The transitions of an external action. {@code is_attempt_open} means that the receiver may have run the action.
 *
 * <ul>
 *   <li>pending to done: the receiver answered 2xx.
 *   <li>pending to failed: the receiver rejected the action, and no attempt is open.
 *   <li>pending to in_doubt: an attempt is open, and the receiver would not recognize another, or rejected it.
 *   <li>pending to pending: any other result.
 * </ul>
 */
final class AttemptRules {
    /** A key must not expire while an attempt runs. The margin also allows for clock skew. */
    static final long KEY_EXPIRY_MARGIN_MS = 60_000;

    /** Bounds the delay that one wrong {@code Retry-After} can cause. */
    static final long MAX_RETRY_AFTER_MS = 3_600_000;

    private static final String NO_ANSWER_PREFIX = "no answer: ";
    private static final Pattern STATUS_DETAIL = Pattern.compile("HTTP (\\d{3})");

    private AttemptRules() {}

    /** Returns the progress to commit before an attempt. If its state is not pending, nothing may be sent. */
    static ActionProgress beginAttempt(ActionProgress progress, Receiver receiver, long wallTimeMs) {
        ActionProgress.Builder next = progress.toBuilder().clearRetryAtMs();
        if (!progress.getIsAttemptOpen()) {
            next.setIsAttemptOpen(true).setFirstAttemptAtMs(wallTimeMs);
        } else if (!remembersKey(receiver, progress.getFirstAttemptAtMs(), wallTimeMs)) {
            String reason = receiver.deduplicationWindowMs() == 0
                    ? "the receiver cannot deduplicate"
                    : "the idempotency key has expired";
            String cause = describesUnknownOutcome(progress.getDetail()) ? " (" + progress.getDetail() + ")" : "";
            return next.setState(State.STATE_IN_DOUBT)
                    .setDetail("an attempt has no known outcome, and " + reason + cause)
                    .build();
        }
        return next.setAttemptCount(progress.getAttemptCount() + 1).build();
    }

    /** Returns the progress after an attempt. {@code wasOpen} is whether an earlier attempt was open. */
    static ActionProgress finishAttempt(
            ActionProgress progress, boolean wasOpen, HttpSender.Result result, long wallTimeMs) {
        ActionProgress.Builder next = progress.toBuilder();
        switch (result) {
            case HttpSender.NotSent(String reason) ->
                next.setIsAttemptOpen(wasOpen).setDetail("not sent: " + reason);
            case HttpSender.Unanswered(String reason) -> next.setDetail(NO_ANSWER_PREFIX + reason);
            case HttpSender.Answered answer -> {
                int status = answer.status();
                next.setDetail("HTTP " + status
                        + (answer.isCredentialRefusal() ? ": held until the credential is accepted" : ""));
                if (status / 100 != 2 && answer.retryAfterMs() > 0) {
                    next.setRetryAtMs(wallTimeMs + Math.min(answer.retryAfterMs(), MAX_RETRY_AFTER_MS));
                }
                if (status / 100 == 2) {
                    next.setState(State.STATE_DONE).setIsAttemptOpen(false);
                } else if (isDeferral(status) || answer.isCredentialRefusal()) {
                    next.setIsAttemptOpen(wasOpen);
                } else if (!isAmbiguous(status)) {
                    next.setState(wasOpen ? State.STATE_IN_DOUBT : State.STATE_FAILED)
                            .setIsAttemptOpen(wasOpen);
                }
            }
        }
        return next.build();
    }

    /** {@code detail} describes the last recorded result, which may be that of another attempt than the open one. */
    private static boolean describesUnknownOutcome(String detail) {
        Matcher status = STATUS_DETAIL.matcher(detail);
        return status.matches() ? isAmbiguous(Integer.parseInt(status.group(1))) : detail.startsWith(NO_ANSWER_PREFIX);
    }

    static boolean remembersKey(Receiver receiver, long firstAttemptAtMs, long wallTimeMs) {
        // A clock that was set back makes the age unknown, so a jump in either direction counts as elapsed time.
        long keyAgeMs = Math.abs(wallTimeMs - firstAttemptAtMs);
        return keyAgeMs < receiver.deduplicationWindowMs() - KEY_EXPIRY_MARGIN_MS;
    }

    /** Request Timeout, Too Early and Too Many Requests: the receiver did nothing, and allows another attempt. */
    private static boolean isDeferral(int status) {
        return status == 408 || status == 425 || status == 429;
    }

    /** 409 answers a key whose first request is still running, and a redirect may follow a completed POST. */
    private static boolean isAmbiguous(int status) {
        return status / 100 != 4 || status == 409;
    }
}
