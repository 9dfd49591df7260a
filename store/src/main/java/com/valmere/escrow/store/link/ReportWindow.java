package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * The reports in flight to one shard. Each starts where the previous one ended, without waiting for its reply. A reply
 * whose cursor is before the end of its report reveals a loss, and the next report starts at that cursor again. A
 * probe, which is an empty partial report, reveals one just as well, so no timeout has to estimate how long a large
 * report takes.
 */
public final class ReportWindow {
    /** What a reply said about the report that it answers. */
    public enum Acknowledgement {
        /** The reply was pushed, or answers a report that this window no longer tracks. */
        NONE,
        ACCEPTED,
        REWOUND
    }

    private static final int MAX_REPORTS_IN_FLIGHT = 4;

    /** Lets a borrow or a release leave at once on a long round trip. A shard queues no more reports of one store. */
    private static final int MAX_URGENT_REPORTS_IN_FLIGHT = 8;

    private static final int MAX_TRACKED_COUNT = 64;

    /** Between hubs, a smaller report may overtake one with more keys than this, so none is sent behind it. */
    private static final int MAX_PIPELINED_KEY_COUNT = 1_000;

    /**
     * 1 Mbit/s. The timeout includes the transfer time at this rate, so that a slow link is not treated as a failed
     * one.
     */
    private static final int MIN_BYTES_PER_MS = 125;

    /**
     * @param weight the share of {@link #MAX_URGENT_REPORTS_IN_FLIGHT} that the report takes
     * @param mergedPosition what the shard had acknowledged when the report was sent
     */
    private record SentReport(Report report, int weight, long mergedPosition) {
        long sendTimeMs() {
            return report.getSendTimeMs();
        }
    }

    private final ArrayDeque<SentReport> unanswered = new ArrayDeque<>();

    /** Newest first. */
    private final long[] roundTripsMs = new long[8];

    private long nextStartPosition;
    private long mergedPosition;
    private long ledgerIndex;
    private long cursor;
    private long backedUpPosition;

    /** The merged position that becomes the backed-up one when the shard has backed up {@link #awaitedLedgerIndex}. */
    private long awaitedPosition;

    private long awaitedLedgerIndex;
    private boolean isCursorKnown;

    private Fragment stagedFragment = Fragment.getDefaultInstance();

    public ReportWindow(long mergedPosition) {
        this.nextStartPosition = mergedPosition;
        this.mergedPosition = mergedPosition;
    }

    public long getNextStartPosition() {
        return nextStartPosition;
    }

    /** Returns the highest {@code Reply.cursor}. */
    public long getCursor() {
        return cursor;
    }

    public long getMergedPosition() {
        return mergedPosition;
    }

    /** Returns a Raft index of the shard at which the ledger includes {@link #getMergedPosition}, once that has risen. */
    long getLedgerIndex() {
        return ledgerIndex;
    }

    /** Returns a lower bound of the merged position in the shard's backup. */
    long getBackedUpPosition() {
        return backedUpPosition;
    }

    public Fragment getStagedFragment() {
        return stagedFragment;
    }

    /** Returns how long the last answered report or probe took. */
    long getLastRoundTripMs() {
        return roundTripsMs[0];
    }

    /** Returns the shortest of the recent round trips, or 0 before there have been enough. One late answer does not raise it. */
    long getMinRoundTripMs() {
        return Arrays.stream(roundTripsMs).min().orElseThrow();
    }

    void recordRoundTrip(long roundTripMs) {
        System.arraycopy(roundTripsMs, 0, roundTripsMs, 1, roundTripsMs.length - 1);
        roundTripsMs[0] = roundTripMs;
    }

    boolean isCursorKnown() {
        return isCursorKnown;
    }

    public boolean isOpen() {
        return isOpen(MAX_REPORTS_IN_FLIGHT);
    }

    /** Returns whether a report for which a sale waits, at this store or another, may be sent. */
    boolean isOpenForUrgentReport() {
        return isOpen(MAX_URGENT_REPORTS_IN_FLIGHT);
    }

    private boolean isOpen(int maxWeight) {
        int weight = 0;
        for (SentReport report : unanswered) {
            weight += report.weight();
        }
        return isCursorKnown && weight < maxWeight;
    }

    /** Returns whether the oldest unanswered report has waited for {@code timeoutMs} plus the transfer time. */
    boolean isSilent(long nowMs, long timeoutMs, long bytesInFlight) {
        return !unanswered.isEmpty()
                && nowMs - unanswered.getFirst().sendTimeMs() >= timeoutMs + bytesInFlight / MIN_BYTES_PER_MS;
    }

    boolean hasSentSince(long timeMs) {
        return !unanswered.isEmpty() && unanswered.getLast().sendTimeMs() > timeMs;
    }

    long getBytesInFlight() {
        long sizeBytes = 0;
        for (SentReport report : unanswered) {
            sizeBytes += report.report().getSerializedSize();
        }
        return sizeBytes;
    }

    public void trackReport(Report report) {
        boolean isProbe = report.getIsPartial() && report.getStartPosition() == report.getEndPosition();
        int weight = report.hasFragment() || report.getSums().getKeyCount() > MAX_PIPELINED_KEY_COUNT
                ? MAX_URGENT_REPORTS_IN_FLIGHT
                : 1;
        if (unanswered.size() == MAX_TRACKED_COUNT) {
            unanswered.removeFirst();
        }
        unanswered.addLast(new SentReport(report, isProbe ? 0 : weight, mergedPosition));
        nextStartPosition = KeyRangeSums.hasNextFragment(report) ? report.getStartPosition() : report.getEndPosition();
    }

    /** Returns them in sending order, without probes. */
    List<Report> listUnansweredReports() {
        return unanswered.stream()
                .filter(sent -> sent.weight() > 0)
                .map(SentReport::report)
                .toList();
    }

    /** Matches a reply by its send time, which also keeps a reply to an earlier process from renewing the lease. */
    public Acknowledgement handleReply(Reply reply) {
        if (reply.getMergedPosition() > mergedPosition) {
            mergedPosition = reply.getMergedPosition();
            ledgerIndex = reply.getLedgerIndex();
        }
        updateBackedUpPosition(reply);
        cursor = Math.max(cursor, reply.getCursor());
        nextStartPosition = Math.max(nextStartPosition, reply.getCursor());
        if (!reply.hasRenewalTimeMs() || !isTracked(reply.getRenewalTimeMs())) {
            return Acknowledgement.NONE;
        }
        isCursorKnown = true;
        stagedFragment = reply.getStagedFragment();
        SentReport answered = unanswered.removeFirst();
        while (answered.sendTimeMs() != reply.getRenewalTimeMs()) {
            answered = unanswered.removeFirst();
        }
        if (reply.getCursor() >= answered.report().getEndPosition()) {
            return Acknowledgement.ACCEPTED;
        }
        unanswered.clear();
        nextStartPosition = reply.getCursor();
        return Acknowledgement.REWOUND;
    }

    /** Returns whether {@code reply} has the receipt of an unanswered report of {@code epoch}, which renews the lease. */
    public boolean hasValidReceipt(Reply reply, long epoch) {
        return reply.hasReceipt()
                && reply.getReceipt().getEpoch() == epoch
                && isTracked(reply.getReceipt().getSendTimeMs());
    }

    /** Returns whether {@code reply} answers a report with less than the shard had acknowledged before that report was sent. */
    boolean isRolledBack(Reply reply) {
        for (SentReport report : unanswered) {
            if (reply.hasRenewalTimeMs() && report.sendTimeMs() == reply.getRenewalTimeMs()) {
                return reply.getMergedPosition() < report.mergedPosition();
            }
        }
        return false;
    }

    private void updateBackedUpPosition(Reply reply) {
        if (reply.getBackedUpIndex() >= awaitedLedgerIndex) {
            backedUpPosition = Math.max(backedUpPosition, awaitedPosition);
            awaitedPosition = reply.getMergedPosition();
            awaitedLedgerIndex = reply.getLedgerIndex();
        }
    }

    private boolean isTracked(long sendTimeMs) {
        for (SentReport report : unanswered) {
            if (report.sendTimeMs() == sendTimeMs) {
                return true;
            }
        }
        return false;
    }
}
