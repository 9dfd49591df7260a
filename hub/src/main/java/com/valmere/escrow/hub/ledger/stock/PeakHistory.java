package com.valmere.escrow.hub.ledger.stock;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.wire.BookRevision;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One item's changes other than sales. Each is a <em>step</em>, which has the highest balance until the next step, less all later
 * decreases. The item's peak is the highest of those. Step 0 precedes all changes. journal/peak-history.md has the alternatives.
 */
final class PeakHistory {
    /** The latest steps are all kept. Of the earlier ones, as many are kept: the largest of the last week. */
    private static final int LATEST_STEP_COUNT = 12;

    private static final int MAX_STEP_COUNT = 1 + 2 * LATEST_STEP_COUNT;
    private static final long NO_PEAK = Long.MIN_VALUE;

    // The fields of a step. Their order is part of the snapshot format.
    private static final int STORE = 0;
    private static final int START_POSITION = 1;
    private static final int END_POSITION = 2;
    private static final int CHANGE = 3;
    private static final int COUNTED = 4;
    private static final int UNLOCATED = 5;
    private static final int PEAK = 6;
    private static final int PEAK_TIME_MS = 7;
    private static final int FIELD_COUNT = 8;

    private final LongArrayList fields;

    /** @param steps the result of {@link #serialize}, or empty for a new history */
    PeakHistory(ByteString steps) {
        if (steps.isEmpty()) {
            fields = LongArrayList.of(0, 0, 0, 0, 0, 0, NO_PEAK, 0);
        } else {
            long[] values = new long[steps.size() / Long.BYTES];
            steps.asReadOnlyByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asLongBuffer()
                    .get(values);
            fields = LongArrayList.wrap(values);
        }
    }

    ByteString serialize() {
        ByteBuffer bytes = ByteBuffer.allocate(fields.size() * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(fields.elements(), 0, fields.size());
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    /** Drops the expired peaks. A sale does not update this history, although it can start a new window with a lower peak. */
    void synchronizePeak(Item item, long nowMs) {
        boolean hasItemPeak = item.getPeakBalance() == 0;
        for (int step = 0; step < getStepCount(); step++) {
            if (get(step, PEAK) > item.getPeakBalance() || isExpired(step, nowMs)) {
                set(step, PEAK, NO_PEAK);
            }
            hasItemPeak |= get(step, PEAK) == item.getPeakBalance() && get(step, PEAK_TIME_MS) == item.getPeakTimeMs();
        }
        int lastStep = getStepCount() - 1;
        if (!hasItemPeak) {
            raisePeak(lastStep, item.getPeakBalance(), item.getPeakTimeMs());
        }
        raisePeak(lastStep, item.getBalance(), nowMs);
    }

    /** Applies a {@code change} that has left {@code balance}. What its revisions do not add to earlier steps is a new step. */
    void addChange(Peaks.Source source, long change, long balance, long nowMs) {
        long ownChange = change;
        long counted = source.counted();
        for (BookRevision revision : source.revisions()) {
            int step = findStep(source.store(), revision.getPosition());
            if (step > 0) {
                ownChange = Quantities.add(ownChange, -applyRevision(step, revision));
                counted = Quantities.add(counted, revision.getIsCount() ? -revision.getChange() : 0);
            }
        }
        addToPeaks(0, getStepCount(), Math.min(0, ownChange));
        if (!source.hasPositions()
                || (ownChange == 0 && counted == 0 && !source.revisions().isEmpty())) {
            raisePeak(getStepCount() - 1, balance, nowMs);
            return;
        }
        if (getStepCount() == MAX_STEP_COUNT) {
            evictStep(nowMs);
        }
        fields.addElements(fields.size(), new long[] {
            source.store(),
            source.startPosition(),
            source.endPosition(),
            ownChange,
            counted,
            source.unlocated(),
            balance,
            nowMs
        });
    }

    /** Returns the step that includes {@code position} of {@code store}, or 0 if it is not kept. */
    private int findStep(int store, long position) {
        int step = getStepCount() - 1;
        while (step > 0
                && (get(step, STORE) != store
                        || position <= get(step, START_POSITION)
                        || position > get(step, END_POSITION))) {
            step--;
        }
        return step;
    }

    /** Returns the change of the balance. A revised count or adjustment also changes the unlocated stock that later counts absorb. */
    private long applyRevision(int revisedStep, BookRevision revision) {
        long oldAbsorbed = getAbsorbed(revisedStep);
        add(revisedStep, COUNTED, revision.getIsCount() ? revision.getChange() : 0);
        long unlocatedChange = oldAbsorbed - getAbsorbed(revisedStep);
        long total = reviseChange(revisedStep, revision.getChange() + unlocatedChange);
        if (get(revisedStep, STORE) == Peaks.Source.ADJUSTMENT_STORE) {
            unlocatedChange = revision.getChange();
        }
        for (int step = revisedStep + 1; step < getStepCount() && unlocatedChange != 0; step++) {
            long absorbed = getAbsorbed(step);
            add(step, UNLOCATED, unlocatedChange);
            long change = reviseChange(step, absorbed - getAbsorbed(step));
            unlocatedChange += change;
            total = Quantities.add(total, change);
        }
        return total;
    }

    private long getAbsorbed(int step) {
        return Math.clamp(get(step, UNLOCATED), Math.min(0, get(step, COUNTED)), Math.max(0, get(step, COUNTED)));
    }

    /** Adds {@code quantity} to the change of {@code step}, and returns it. */
    private long reviseChange(int step, long quantity) {
        long oldChange = get(step, CHANGE);
        add(step, CHANGE, quantity);
        addToPeaks(0, step, Math.min(0, get(step, CHANGE)) - Math.min(0, oldChange));
        addToPeaks(step, getStepCount(), quantity);
        return quantity;
    }

    void publishPeak(Item item) {
        int highestStep = 0;
        for (int step = 1; step < getStepCount(); step++) {
            highestStep = get(step, PEAK) >= get(highestStep, PEAK) ? step : highestStep;
        }
        item.setPeak(get(highestStep, PEAK), get(highestStep, PEAK_TIME_MS));
    }

    /** The undo of an evicted step is a new change, which can leave the peak too low by its quantity, but never too high. */
    private void evictStep(long nowMs) {
        int evictedStep = 1;
        for (int step = 2; step <= getStepCount() - LATEST_STEP_COUNT && !isExpired(evictedStep, nowMs); step++) {
            if (isExpired(step, nowMs) || Math.abs(get(step, CHANGE)) < Math.abs(get(evictedStep, CHANGE))) {
                evictedStep = step;
            }
        }
        raisePeak(evictedStep - 1, get(evictedStep, PEAK), get(evictedStep, PEAK_TIME_MS));
        fields.removeElements(evictedStep * FIELD_COUNT, (evictedStep + 1) * FIELD_COUNT);
    }

    private void raisePeak(int step, long peak, long timeMs) {
        if (peak >= get(step, PEAK)) {
            set(step, PEAK, peak);
            set(step, PEAK_TIME_MS, timeMs);
        }
    }

    private void addToPeaks(int firstStep, int endStep, long quantity) {
        for (int step = firstStep; step < endStep && quantity != 0; step++) {
            if (get(step, PEAK) != NO_PEAK) {
                add(step, PEAK, quantity);
            }
        }
    }

    private boolean isExpired(int step, long nowMs) {
        return nowMs - get(step, PEAK_TIME_MS) > Escrow.PEAK_WINDOW_MS;
    }

    private int getStepCount() {
        return fields.size() / FIELD_COUNT;
    }

    private long get(int step, int field) {
        return fields.getLong(step * FIELD_COUNT + field);
    }

    private void add(int step, int field, long quantity) {
        set(step, field, Quantities.add(get(step, field), quantity));
    }

    private void set(int step, int field, long value) {
        fields.set(step * FIELD_COUNT + field, value);
    }
}
