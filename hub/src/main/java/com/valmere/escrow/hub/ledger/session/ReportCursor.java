package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** How far a shard has merged one store's events, and the reports after that position that it has staged. */
public final class ReportCursor {
    private final List<Report> stagedReports = new ArrayList<>();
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

    List<Report> getStagedReports() {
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
            fingerprint = report.getEndFingerprint();
            recordedAtMs = report.getEndTimeMs();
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
        image.setCursorFingerprint(fingerprint).setCursorTimeMs(recordedAtMs).addAllStagedReports(stagedReports);
    }

    void restoreFrom(SessionImage image) {
        mergedPosition = image.getView().getMergedPosition();
        position = image.getView().getCursor();
        fingerprint = image.getCursorFingerprint();
        recordedAtMs = image.getCursorTimeMs();
        stagedReports.addAll(image.getStagedReportsList());
        sizeListener.accept(ShardQuota.getStagedSizeBytes(stagedReports));
    }
}
