package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.wire.ReportedTerm;
import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** How far a shard has merged one store's events, and the reports after that position that it has staged. */
public final class ReportCursor {
    private static final int MAX_TERM_COUNT = 16;

    private final List<Report> stagedReports = new ArrayList<>();
    private final List<ReportedTerm> terms = new ArrayList<>();
    private final RecentSequences sequences = new RecentSequences();
    private final RecentSequences issueSequences = new RecentSequences();
    private final LongConsumer sizeListener;
    private long mergedPosition;
    private long position;
    private int fingerprint;
    private long recordedAtMs;

    /** @param sizeListener gets each change of the staged reports' size in bytes */
    ReportCursor(LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
    }

    long getMergedPosition() {
        return mergedPosition;
    }

    long getPosition() {
        return position;
    }

    /** Returns the store's fingerprint of its event at the cursor, or 0. */
    public int getFingerprint() {
        return fingerprint;
    }

    public EventStamp getEvent() {
        return EventStamp.newBuilder()
                .setPosition(position)
                .setFingerprint(fingerprint)
                .setRecordedAtMs(recordedAtMs)
                .build();
    }

    /** Returns the latest terms of the store's current generation, oldest first. */
    public List<ReportedTerm> getTerms() {
        return List.copyOf(terms);
    }

    /** Returns the sequences that the reports of all generations have named. */
    public RecentSequences getSequences() {
        return sequences;
    }

    /** Returns the sequences of the gift-card issues that the shard has accepted. */
    public RecentSequences getIssueSequences() {
        return issueSequences;
    }

    public List<Report> getStagedReports() {
        return stagedReports;
    }

    int getStagedEntryCount() {
        int count = 0;
        for (Report report : stagedReports) {
            count += report.getSums().getKeyCount();
        }
        return count;
    }

    public void stageReport(Report report) {
        if (report.getEndPosition() < position) {
            throw new IllegalStateException(
                    "a report ends at " + report.getEndPosition() + ", before the cursor " + position);
        }
        if (report.getEndPosition() > position) {
            updateTerms(report);
            position = report.getEndPosition();
            fingerprint = report.getEndFingerprint();
            recordedAtMs = report.getEndTimeMs();
        }
        stagedReports.add(report);
        sizeListener.accept(ShardQuota.getStagedSizeBytes(List.of(report)));
    }

    private void updateTerms(Report report) {
        if (!Generations.isSameGeneration(position, report.getEndPosition())) {
            terms.clear();
        } else if (report.hasTermStart()
                && (terms.isEmpty() || !terms.getLast().getStart().equals(report.getTermStart()))) {
            ReportedTerm.Builder term = ReportedTerm.newBuilder().setPreviousEvent(getEvent());
            // The copy drops unknown fields, which no quota would count.
            term.getStartBuilder()
                    .setPosition(report.getTermStart().getPosition())
                    .setTimeMs(report.getTermStart().getTimeMs());
            terms.add(term.build());
            if (terms.size() > MAX_TERM_COUNT) {
                // The oldest term's positions become a backlog of the next term, so they stay unconfirmed.
                EventStamp previousEvent = terms.removeFirst().getPreviousEvent();
                terms.set(
                        0,
                        terms.getFirst().toBuilder()
                                .setPreviousEvent(previousEvent)
                                .build());
            }
        }
    }

    List<Report> takeStagedReports() {
        mergedPosition = position;
        List<Report> reports = List.copyOf(stagedReports);
        sizeListener.accept(-ShardQuota.getStagedSizeBytes(reports));
        stagedReports.clear();
        return reports;
    }

    void saveTo(SessionImage.Builder image) {
        image.setCursorFingerprint(fingerprint)
                .setCursorTimeMs(recordedAtMs)
                .addAllStagedReports(stagedReports)
                .addAllTerms(terms)
                .addAllReportedTills(sequences.listTills())
                .addAllIssueTills(issueSequences.listTills());
    }

    void restoreFrom(SessionImage image) {
        mergedPosition = image.getView().getMergedPosition();
        position = image.getView().getCursor();
        fingerprint = image.getCursorFingerprint();
        recordedAtMs = image.getCursorTimeMs();
        terms.addAll(image.getTermsList());
        issueSequences.addTills(image.getIssueTillsList());
        sequences.addTills(image.getReportedTillsList());
        stagedReports.addAll(image.getStagedReportsList());
        sizeListener.accept(ShardQuota.getStagedSizeBytes(stagedReports));
    }
}
