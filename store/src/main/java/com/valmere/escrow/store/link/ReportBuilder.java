package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.wire.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums a range of the event log for several shards in one scan. It shares nothing with the event loop, so it may run
 * in the background. When one report is full, all end there as partial reports, which bounds the memory.
 */
final class ReportBuilder {

    private static final int MAX_ACTION_COUNT = 2_000;

    private record Section(Report.Builder report, KeySumsBuilder sums) {}

    private final LogReader reader;
    private final Effects effects;
    private final Effects.Sink sink = this::addEffect;
    private final @Nullable BacklogSummary summary;
    private final int homeShard;
    private final int maxKeyCount;
    private final List<Section> sections = new ArrayList<>();
    private final @Nullable Section[] sectionByShard;
    private long position = Long.MAX_VALUE;
    private @Nullable LogRecord lastRecord;
    private boolean isFull;

    ReportBuilder(
            LogReader reader,
            Effects effects,
            @Nullable BacklogSummary summary,
            int shardCount,
            int homeShard,
            int maxKeyCount) {
        this.summary = summary;
        this.maxKeyCount = maxKeyCount;
        this.reader = reader;
        this.effects = effects;
        this.homeShard = homeShard;
        this.sectionByShard = new Section[shardCount];
    }

    /** Adds a report that has all its fields but the end position and the contents of the range. */
    void addReport(Report.Builder report) {
        Section section = new Section(report, new KeySumsBuilder());
        sections.add(section);
        sectionByShard[report.getShard() - 1] = section;
        position = Math.min(position, report.getStartPosition());
    }

    List<Report.Builder> buildReports() throws IOException {
        if (summary != null
                && sections.stream()
                        .allMatch(section -> section.report().getStartPosition() <= summary.startPosition())) {
            scanThrough(summary.startPosition());
            addSummary(summary);
        }
        scanThrough(reader.getEndPosition());
        List<Report.Builder> reports = new ArrayList<>();
        for (Section section : sections) {
            Report.Builder report = section.report();
            if (position < reader.getEndPosition()) {
                report.setIsPartial(true).clearBorrows();
            }
            if (position > report.getStartPosition()) {
                report.setEndFingerprint(computeEndFingerprint());
            }
            reports.add(report.setEndPosition(Math.max(position, report.getStartPosition()))
                    .setSums(section.sums().build()));
        }
        return reports;
    }

    /** A report that ends with the summary has not scanned its last record. */
    private int computeEndFingerprint() throws IOException {
        return lastRecord != null && lastRecord.getPosition() == position
                ? LogReader.computeFingerprint(lastRecord)
                : reader.readFingerprint(position);
    }

    private void scanThrough(long lastPosition) throws IOException {
        if (!isFull) {
            reader.scanRecords(position, lastPosition, this::addRecord);
        }
    }

    /** If the summary does not fit, the reports end where it starts, and the next ones begin with it. */
    private void addSummary(BacklogSummary summed) throws IOException {
        List<Report> parts = new ArrayList<>();
        for (Section section : sections) {
            Report part = summed.parseReport(section.report().getShard());
            int keyCount = section.sums().getKeyCount();
            isFull |= keyCount > 0 && keyCount + part.getSums().getKeyDeltasCount() > maxKeyCount;
            parts.add(part);
        }
        if (isFull) {
            return;
        }
        for (int i = 0; i < sections.size(); i++) {
            Section section = sections.get(i);
            Report part = parts.get(i);
            section.sums().addAll(part.getSums());
            section.report().addAllIntents(part.getIntentsList()).addAllSupplierCharges(part.getSupplierChargesList());
        }
        position = summed.endPosition();
        isFull = summed.isFull();
    }

    private boolean addRecord(LogRecord record) {
        position = record.getPosition();
        lastRecord = record;
        effects.forEachEffect(record, sink);
        if (record.hasIntent()) {
            Section section = findSection(Keys.getShard(record.getIntent().getKey(), sectionByShard.length));
            if (section != null) {
                isFull |= section.report().addIntents(record.getIntent()).getIntentsCount() >= MAX_ACTION_COUNT;
            }
        } else if (record.hasReleasedCharge()) {
            Section section = findSection(homeShard);
            if (section != null) {
                Report.Builder report = section.report().addSupplierCharges(record.getReleasedCharge());
                isFull |= report.getSupplierChargesCount() >= MAX_ACTION_COUNT;
            }
        }
        return !isFull;
    }

    private void addEffect(Effects.Sum sum, long key, long quantity) {
        Section section = findSection(Keys.getShard(key, sectionByShard.length));
        if (section == null) {
            return;
        }
        KeySumsBuilder sums = section.sums();
        switch (sum) {
            case SPENT -> sums.addSpent(key, quantity);
            case CREDITED -> sums.addCredited(key, quantity);
            case RETAINED -> sums.addRetained(key, quantity);
            case RELEASED -> sums.addReleased(key, quantity);
            case OVERDRAFT -> sums.addOverdraft(key, quantity);
            case UNSOLD -> sums.addUnsold(key, quantity);
        }
        isFull |= sums.getKeyCount() >= maxKeyCount;
    }

    /** Returns the section of {@code shard}, if its range includes the current record. */
    private @Nullable Section findSection(int shard) {
        Section section = sectionByShard[shard - 1];
        return section != null && position > section.report().getStartPosition() ? section : null;
    }
}
