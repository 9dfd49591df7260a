package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.UnitOrigins;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.block.TransferBlocks;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.UnitOrigin;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums a range of the event log for several shards in one scan. It shares nothing with the event loop, so it may run
 * in the background. When one report is full, all end there as partial reports, which bounds the memory.
 */
final class ReportBuilder implements Effects.Sink {
    /** Counts, finds and voids of earlier sales are not summed, so the number of keys does not bound them. */
    static final int MAX_OBSERVATION_COUNT = 4_000;

    private static final int MAX_ACTION_COUNT = 2_000;

    private record Section(Report.Builder report, KeySumsBuilder sums, RecentSequences tills) {}

    private final LogReader reader;
    private final Effects effects;
    private final int homeShard;
    private final int maxKeyCount;
    private final List<Section> sections = new ArrayList<>();
    private final @Nullable Section[] sectionByShard;

    /** The shards whose sums the current record has changed. */
    private final BitSet changedShards = new BitSet();

    /** Present for each shard that has ever been restored, and whose session is not connected. */
    private final @Nullable RestoredBacklogSums[] restoredSumsByShard;

    /** A lower bound for each shard. */
    private final long[] mergedPositions;

    /** The shards whose session is not connected. They cannot take the time of a merge for that of a sale. */
    private final BitSet backlogShards = new BitSet();

    private final long clockCorrectionMs;
    private final boolean reportsDrawCauses;

    private long position = Long.MAX_VALUE;
    private long completePosition;
    private @Nullable LogRecord lastRecord;
    private boolean isFull;

    ReportBuilder(int store, StoreState state, int maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
        this.reader = state.getLog().createReader();
        this.completePosition = reader.getEndPosition();
        this.clockCorrectionMs = state.getClockCorrectionMs();
        this.reportsDrawCauses = state.supports(FormatFeature.DRAW_CAUSES);
        this.effects = state.getEffects();
        this.homeShard = Keys.getHomeShard(store, state.getShardCount());
        this.mergedPositions = new long[state.getShardCount()];
        this.sectionByShard = new Section[state.getShardCount()];
        this.restoredSumsByShard = new RestoredBacklogSums[state.getShardCount()];
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            Session session = state.getSession(shard);
            mergedPositions[shard - 1] = session.getMergedPosition();
            backlogShards.set(shard, session.getMode() != Mode.CONNECTED);
            if (session.getIncarnation() != 0 && backlogShards.get(shard)) {
                restoredSumsByShard[shard - 1] = new RestoredBacklogSums(session.getCompensationLog());
            }
        }
    }

    /** Treats {@code endPosition} as the end of the log. No later event may have an effect. */
    void setCompletePosition(long endPosition) {
        completePosition = endPosition;
    }

    static boolean hasMaxActionCount(Report report) {
        return report.getIntentsCount() >= MAX_ACTION_COUNT || report.getSupplierChargesCount() >= MAX_ACTION_COUNT;
    }

    /** Returns whether {@link #buildReports} has filled a report. */
    boolean isFull() {
        return isFull;
    }

    /** Adds a report, whose range and contents this builder extends. */
    void addReport(Report.Builder report) {
        Section section = new Section(report, new KeySumsBuilder(), new RecentSequences());
        section.tills().addTills(report.getTillsList());
        sections.add(section);
        sectionByShard[report.getShard() - 1] = section;
        position = Math.min(position, report.getEndPosition());
    }

    /** Extends the reports through {@code lastPosition}. They become partial if they end before the log does. */
    List<Report.Builder> buildReports(long lastPosition) throws IOException {
        sections.forEach(section -> section.sums().addAll(section.report().getSums()));
        reader.scanRecords(position, lastPosition, this::addRecord);
        List<Report.Builder> reports = new ArrayList<>();
        for (Section section : sections) {
            Report.Builder report = section.report();
            if (position < completePosition) {
                report.setIsPartial(true).clearBorrows().clearLocalBlocks();
            }
            if (lastRecord != null && position > report.getEndPosition()) {
                long endHash = LogReader.getHash(lastRecord);
                report.setEndPosition(position).setEndHash(endHash).setEndFingerprint((int) endHash);
            }
            reports.add(report.setSums(section.sums().build())
                    .clearTills()
                    .addAllTills(section.tills().listTills()));
        }
        return reports;
    }

    private boolean addRecord(LogRecord record) {
        position = record.getPosition();
        lastRecord = record;
        changedShards.clear();
        effects.forEachEffect(record, this);
        if (record.hasOutcome()) {
            if (record.getOutcome().getVoidedSalePosition() > 0) {
                addVoid(record);
            }
            record.getOutcome().getRevisionsList().forEach(this::addRevision);
            addIdentity(record.getOutcome());
            addRequestHash(record);
            if (RequestCodec.isAcceptedBlock(record.getOutcome())) {
                addBlock(record.getOutcome().getRequest());
            }
        } else if (record.hasIntent()) {
            addIntent(record.getIntent());
        } else if (record.hasReleasedCharge()) {
            Section section = findSection(homeShard);
            if (section != null) {
                Report.Builder report = section.report().addSupplierCharges(record.getReleasedCharge());
                isFull |= report.getSupplierChargesCount() >= MAX_ACTION_COUNT;
            }
        }
        // A shard that had only the void of a replacement could grant its units to another store.
        return !isFull || RequestCodec.isReplacementVoid(record);
    }

    private void addVoid(LogRecord record) {
        Outcome outcome = record.getOutcome();
        boolean hasOrigins = outcome.getKeptUnitsCount() + outcome.getVoidedUnitsCount() > 0;
        List<UnitOrigin> voidedUnits = hasOrigins
                ? outcome.getVoidedUnitsList()
                : UnitOrigins.listOrigins(
                        RequestCodec.decodeLines(outcome.getVoidedSale()),
                        List.of(),
                        outcome.getVoidedSalePosition(),
                        outcome.hasVoidedSaleMode()
                                && outcome.getVoidedSaleMode() != SessionMode.SESSION_MODE_PARTITIONED);
        outcome.getKeptUnitsList().forEach(units -> addEarlierVoided(outcome, units, true));
        for (UnitOrigin units : voidedUnits) {
            addEarlierVoided(outcome, units, false);
            int shard = Keys.getShard(units.getKey(), sectionByShard.length);
            Section section = findSection(shard);
            RestoredBacklogSums restoredSums = restoredSumsByShard[shard - 1];
            if (section != null && restoredSums != null && (hasOrigins || outcome.hasVoidedSaleMode())) {
                restoredSums.addVoidedUnits(section.sums(), record, units);
            }
        }
    }

    /** The sums already net the void of units whose origin is within the report's range. */
    private void addEarlierVoided(Outcome outcome, UnitOrigin units, boolean isKept) {
        Section section = findSection(Keys.getShard(units.getKey(), sectionByShard.length));
        if (section != null && units.getPosition() <= section.report().getStartPosition()) {
            long salePosition = outcome.getVoidedSalePosition();
            if (isKept && salePosition <= mergedPositions[section.report().getShard() - 1]) {
                section.sums().addKeptUnits(units.getKey(), units.getQuantity());
                return;
            }
            section.sums()
                    .addEarlierVoided(VoidedUnits.newBuilder()
                            .setKey(units.getKey())
                            .setQuantity(units.getQuantity())
                            .setSalePosition(salePosition)
                            .setOriginPosition(units.getPosition() == salePosition ? 0 : units.getPosition())
                            .setIsKept(isKept)
                            .setIsConnectedSale(section.report().getIncarnation() != 0 && units.getIsConnected())
                            .build());
            markChanged(section);
        }
    }

    private void addBlock(EncodedRequest request) {
        long key = request.getBalanceOperation().getSourceKey();
        Section section = findSection(Keys.getShard(key, sectionByShard.length));
        if (section != null) {
            section.tills().addSequence(request.getTill(), request.getSequence());
        }
        addIntent(Intent.newBuilder()
                .setPosition(position)
                .setKey(key)
                .setIsBlock(true)
                .build());
    }

    private void addIntent(Intent intent) {
        Section section = findSection(Keys.getShard(intent.getKey(), sectionByShard.length));
        if (section != null) {
            isFull |= section.report().addIntents(intent).getIntentsCount() >= MAX_ACTION_COUNT;
        }
    }

    private void addRequestHash(LogRecord record) {
        List<Report.Builder> reports = sections.stream()
                .map(Section::report)
                .filter(report -> changedShards.get(report.getShard()) && !hasOmittedHashes(report))
                .toList();
        if (reports.isEmpty()) {
            return;
        }
        RecordedOperation recorded = RequestCodec.decodeAccepted(record).orElseThrow();
        int hash = ReportHashes.computeHash(recorded);
        for (Report.Builder report : reports) {
            if (report.addRequestHashes(hash).getRequestHashesCount() > ReportHashes.MAX_REPORT_HASH_COUNT) {
                report.clearRequestHashes().clearTransferBlocks().addAllRequestHashes(ReportHashes.OMITTED);
            } else if (TransferBlocks.isBetweenShards(recorded, sectionByShard.length)) {
                report.addTransferBlocks(TransferBlocks.encodeBlock(report.getStore(), recorded));
            }
        }
    }

    /** Reading a builder's list would make its next addition copy it. */
    private static boolean hasOmittedHashes(Report.Builder report) {
        return report.getRequestHashesCount() == 1
                && report.getRequestHashesList().equals(ReportHashes.OMITTED);
    }

    /** A shard has decided a signup or a gift-card issue before its outcome is logged. */
    private static boolean isFinalWithoutSums(Outcome outcome) {
        EncodedRequest.Type type = outcome.getRequest().getType();
        return outcome.hasRefusal()
                || type == EncodedRequest.Type.TYPE_ACCOUNT_SIGNUP
                || type == EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE;
    }

    /** Names the outcome to each shard whose sums it has changed, and to the home shard if it needs none. */
    private void addIdentity(Outcome outcome) {
        for (Section section : sections) {
            int shard = section.report().getShard();
            if (changedShards.get(shard)
                    || (shard == homeShard && findSection(shard) != null && isFinalWithoutSums(outcome))) {
                section.tills()
                        .addSequence(
                                outcome.getRequest().getTill(),
                                outcome.getRequest().getSequence());
            }
        }
    }

    @Override
    public void addStockEffect(StockEffect effect) {
        Section section = findSection(Keys.getShard(effect.itemKey(), sectionByShard.length));
        if (section != null) {
            section.sums().addEffect(effect);
            if (effect.kind() == StockEffect.Kind.DRAWN && effect.quantity() > 0) {
                addDrawCause(section, effect);
            }
            markChanged(section);
        }
    }

    private void addDrawCause(Section section, StockEffect draw) {
        Outcome outcome = Objects.requireNonNull(lastRecord).getOutcome();
        if (!reportsDrawCauses) {
            return;
        }
        if (outcome.getRequest().getHasGoodsInHand()) {
            section.sums().addDrawnInHand(draw.itemKey(), draw.quantity());
        }
        if (backlogShards.get(section.report().getShard())) {
            section.sums().addDrawTime(draw.itemKey(), outcome.getRecordedAtMs() + clockCorrectionMs);
        }
    }

    /** The sums already net the revision of an operation within the report's range. */
    private void addRevision(BookRevision revision) {
        Section section = findSection(Keys.getShard(revision.getKey(), sectionByShard.length));
        if (section != null
                && changedShards.get(section.report().getShard())
                && revision.getPosition() <= section.report().getStartPosition()) {
            section.sums().addRevision(revision);
            markChanged(section);
        }
    }

    private void markChanged(Section section) {
        changedShards.set(section.report().getShard());
        isFull |= section.sums().getKeyCount() >= maxKeyCount
                || section.sums().getObservationCount() >= MAX_OBSERVATION_COUNT;
    }

    @Override
    public void addEffect(Effects.Sum sum, long key, long quantity) {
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
            case OVERDRAFT -> addOverdraft(sums, key, quantity);
            case UNSOLD -> sums.addUnsold(key, quantity);
            case WRITTEN_OFF -> sums.addWrittenOff(key, quantity);
            case STANDBY_CHANGE -> sums.addStandbyChange(key, quantity);
            case STOCK_CHANGE -> sums.addStockChange(key, quantity);
            case SPENT_STOCK -> sums.addSpentStock(key, quantity);
            case FOUND_UNITS -> sums.addFoundUnits(key, quantity);
            case FOUND -> sums.addFound(createObservation(key, quantity));
            case DELIVERED -> sums.markDelivered(key);
            case COUNTED -> sums.addCount(createObservation(key, quantity));
        }
        RestoredBacklogSums restoredSums = restoredSumsByShard[section.report().getShard() - 1];
        if (restoredSums != null) {
            restoredSums.addEffect(sums, Objects.requireNonNull(lastRecord), sum, key, quantity);
        }
        markChanged(section);
    }

    /** Only a sale's overdraft is a redemption. */
    private void addOverdraft(KeySumsBuilder sums, long key, long quantity) {
        Outcome outcome = Objects.requireNonNull(lastRecord).getOutcome();
        sums.addOverdraft(key, quantity);
        if (FormatFeature.REVERSAL_SUMS.isSupportedBy(outcome.getFormatVersion())
                && Keys.isAccount(key)
                && RequestCodec.getType(outcome.getRequest()) != OperationType.SALE) {
            sums.addReversed(key, quantity);
        }
    }

    private StockObservation.Builder createObservation(long key, long quantity) {
        Outcome outcome = Objects.requireNonNull(lastRecord).getOutcome();
        Identity identity = new Identity(
                outcome.getRequest().getTill(), outcome.getRequest().getSequence());
        StockObservation.Builder observation = StockObservation.newBuilder()
                .setKey(key)
                .setQuantity(quantity)
                .setRecordedAtMs(outcome.getRecordedAtMs())
                .setIdentityHash(identity.computeHash());
        return outcome.hasMonotonicTime() ? observation.setMonotonicTime(outcome.getMonotonicTime()) : observation;
    }

    /** Returns the section of {@code shard}, if it lacks the current record. */
    private @Nullable Section findSection(int shard) {
        Section section = sectionByShard[shard - 1];
        return section != null && position > section.report().getEndPosition() ? section : null;
    }
}
