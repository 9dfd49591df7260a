package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.TillRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/** How far a shard has merged one store's events, and the reports after that position that it has staged. */
public final class ReportCursor {

    private final List<Report> stagedReports = new ArrayList<>();
    private final RecentSequences sequences = new RecentSequences();
    private final RecentSequences issueSequences = new RecentSequences();
    private final SequencedMap<String, Intent> acceptedIssueByTill = new LinkedHashMap<>();
    private final UndoLog undoLog;
    private final LongConsumer sizeListener;
    private long mergedPosition;
    private long position;
    private long hash;

    /** @param sizeListener gets each change of the staged reports' size in bytes */
    ReportCursor(LongConsumer sizeListener, UndoLog undoLog) {
        this.sizeListener = sizeListener;
        this.undoLog = undoLog;
    }

    long getMergedPosition() {
        return mergedPosition;
    }

    long getPosition() {
        return position;
    }

    /** Returns the hash of the store's log through the cursor, or 0 if it is unknown. */
    public long getHash() {
        return hash;
    }

    /** Returns whether {@code report} starts at the cursor, on the branch of the store's log that the shard has merged. */
    public boolean isContinuedBy(Report report) {
        return report.getStartPosition() == position
                && (hash == 0 || report.getStartHash() == 0 || report.getStartHash() == hash);
    }

    public UndoLog getUndoLog() {
        return undoLog;
    }

    public EventStamp getEvent() {
        return EventStamp.newBuilder()
                .setPosition(position)
                .setFingerprint((int) hash)
                .setChainHash(hash >>> Integer.SIZE == 0 ? 0 : hash)
                .build();
    }

    /** Returns the sequences that the reports of all generations have named. */
    public RecentSequences getSequences() {
        return sequences;
    }

    /** Returns the sequences of the gift-card issues that the shard has accepted. */
    public List<TillRange> listIssueTills() {
        return issueSequences.listTills();
    }

    /** Returns the latest accepted gift-card issue of each recent till. */
    public Collection<Intent> getAcceptedIssues() {
        return acceptedIssueByTill.values();
    }

    public void addAcceptedIssue(Intent intent) {
        issueSequences.addTills(List.of(intent.getIssue()));
        putAcceptedIssue(intent);
    }

    private void putAcceptedIssue(Intent intent) {
        acceptedIssueByTill.putLast(
                intent.getIssue().getTill(),
                Intent.newBuilder()
                        .setKey(intent.getKey())
                        .setIssue(intent.getIssue())
                        .build());
        if (acceptedIssueByTill.size() > RecentSequences.MAX_TILL_COUNT) {
            acceptedIssueByTill.pollFirstEntry();
        }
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
            position = report.getEndPosition();
            hash = selectHash(report.getEndHash(), report.getEndFingerprint());
        }
        stagedReports.add(report);
        sizeListener.accept(ShardQuota.getStagedSizeBytes(List.of(report)));
    }

    List<Report> takeStagedReports() {
        mergedPosition = position;
        List<Report> reports = List.copyOf(stagedReports);
        sizeListener.accept(-ShardQuota.getStagedSizeBytes(reports));
        stagedReports.clear();
        return reports;
    }

    void saveTo(SessionImage.Builder image) {
        image.setCursorHash(hash)
                .addAllStagedReports(stagedReports)
                .addAllUndoLog(undoLog.getEntries())
                .addAllAcceptedIssues(getAcceptedIssues())
                .addAllReportedTills(sequences.listTills())
                .addAllIssueTills(issueSequences.listTills());
    }

    void restoreFrom(SessionImage image) {
        mergedPosition = image.getView().getMergedPosition();
        position = image.getView().getCursor();
        hash = selectHash(image.getCursorHash(), image.getCursorFingerprint());
        image.getUndoLogList().forEach(undoLog::addEntry);
        image.getAcceptedIssuesList().forEach(this::putAcceptedIssue);
        issueSequences.addTills(image.getIssueTillsList());
        sequences.addTills(image.getReportedTillsList());
        stagedReports.addAll(image.getStagedReportsList());
        sizeListener.accept(ShardQuota.getStagedSizeBytes(stagedReports));
    }

    /** Version 3 has only the fingerprint. */
    private static long selectHash(long hash, int fingerprint) {
        return hash != 0 ? hash : Integer.toUnsignedLong(fingerprint);
    }
}
