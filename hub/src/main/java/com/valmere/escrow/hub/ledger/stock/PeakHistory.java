package com.valmere.escrow.hub.ledger.stock;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.wire.BookRevision;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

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

    private static final int STEP_SIZE_BYTES = FIELD_COUNT * Long.BYTES;
    private static final VarHandle FIELDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] steps;
    private int stepCount;

    /** Whether a snapshot may be reading {@link #steps}. A full chain has 10 million steps, which a snapshot must not copy. */
    private boolean isShared;

    PeakHistory() {
        steps = new byte[2 * STEP_SIZE_BYTES];
        stepCount = 1;
        set(0, PEAK, NO_PEAK);
    }

    /** @param image a result of {@link #toImage} */
    PeakHistory(ByteString image) {
        steps = image.toByteArray();
        stepCount = steps.length / STEP_SIZE_BYTES;
    }

    /** Returns the current steps, without copying them. Later changes do not affect the result. */
    ByteString toImage() {
        isShared = true;
        return UnsafeByteOperations.unsafeWrap(steps, 0, stepCount * STEP_SIZE_BYTES);
    }

    /** Adds {@code change} to the item's balance, and updates its peak. {@code unsoldChange} is the part that is no sale. */
    void addBalance(Item item, long change, long unsoldChange, Peaks.Source source, long nowMs) {
        if (isShared) {
            steps = steps.clone();
            isShared = false;
        }
        // Starts a new window if the peak has expired.
        item.addBalance(0, nowMs);
        synchronizePeak(item, nowMs);
        item.addBalance(change, nowMs);
        addChange(source, unsoldChange, item.getBalance(), nowMs);
        publishPeak(item);
    }

    /** Drops the expired peaks. A sale does not update this history, although it can start a new window with a lower peak. */
    private void synchronizePeak(Item item, long nowMs) {
        boolean hasItemPeak = item.getPeakBalance() == 0;
        for (int step = 0; step < stepCount; step++) {
            if (get(step, PEAK) > item.getPeakBalance() || isExpired(step, nowMs)) {
                set(step, PEAK, NO_PEAK);
            }
            hasItemPeak |= get(step, PEAK) == item.getPeakBalance() && get(step, PEAK_TIME_MS) == item.getPeakTimeMs();
        }
        int lastStep = stepCount - 1;
        if (!hasItemPeak) {
            raisePeak(lastStep, item.getPeakBalance(), item.getPeakTimeMs());
        }
        raisePeak(lastStep, item.getBalance(), nowMs);
    }

    /** Applies a {@code change} that has left {@code balance}. What its revisions do not add to earlier steps is a new step. */
    private void addChange(Peaks.Source source, long change, long balance, long nowMs) {
        long ownChange = change;
        long counted = source.counted();
        for (BookRevision revision : source.revisions()) {
            int step = findStep(source.store(), revision.getPosition());
            if (step > 0) {
                ownChange = Quantities.add(ownChange, -applyRevision(step, revision));
                counted = Quantities.add(counted, revision.getIsCount() ? -revision.getChange() : 0);
            }
        }
        addToPeaks(0, stepCount, Math.min(0, ownChange));
        if (!source.hasPositions()
                || (ownChange == 0 && counted == 0 && !source.revisions().isEmpty())) {
            raisePeak(stepCount - 1, balance, nowMs);
            return;
        }
        if (stepCount == MAX_STEP_COUNT) {
            evictStep(nowMs);
        }
        if (steps.length == stepCount * STEP_SIZE_BYTES) {
            steps = Arrays.copyOf(steps, Math.min(2 * stepCount, MAX_STEP_COUNT) * STEP_SIZE_BYTES);
        }
        int step = stepCount++;
        set(step, STORE, source.store());
        set(step, START_POSITION, source.startPosition());
        set(step, END_POSITION, source.endPosition());
        set(step, CHANGE, ownChange);
        set(step, COUNTED, counted);
        set(step, UNLOCATED, source.unlocated());
        set(step, PEAK, balance);
        set(step, PEAK_TIME_MS, nowMs);
    }

    /** Returns the step that includes {@code position} of {@code store}, or 0 if it is not kept. */
    private int findStep(int store, long position) {
        int step = stepCount - 1;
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
        for (int step = revisedStep + 1; step < stepCount && unlocatedChange != 0; step++) {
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
        addToPeaks(step, stepCount, quantity);
        return quantity;
    }

    private void publishPeak(Item item) {
        int highestStep = 0;
        for (int step = 1; step < stepCount; step++) {
            highestStep = get(step, PEAK) >= get(highestStep, PEAK) ? step : highestStep;
        }
        item.setPeak(get(highestStep, PEAK), get(highestStep, PEAK_TIME_MS));
    }

    /** The undo of an evicted step is a new change, which can leave the peak too low by its quantity, but never too high. */
    private void evictStep(long nowMs) {
        int evictedStep = 1;
        for (int step = 2; step <= stepCount - LATEST_STEP_COUNT && !isExpired(evictedStep, nowMs); step++) {
            if (isExpired(step, nowMs) || Math.abs(get(step, CHANGE)) < Math.abs(get(evictedStep, CHANGE))) {
                evictedStep = step;
            }
        }
        raisePeak(evictedStep - 1, get(evictedStep, PEAK), get(evictedStep, PEAK_TIME_MS));
        int offset = evictedStep * STEP_SIZE_BYTES;
        stepCount--;
        System.arraycopy(steps, offset + STEP_SIZE_BYTES, steps, offset, stepCount * STEP_SIZE_BYTES - offset);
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

    private long get(int step, int field) {
        return (long) FIELDS.get(steps, step * STEP_SIZE_BYTES + field * Long.BYTES);
    }

    private void add(int step, int field, long quantity) {
        set(step, field, Quantities.add(get(step, field), quantity));
    }

    private void set(int step, int field, long value) {
        FIELDS.set(steps, step * STEP_SIZE_BYTES + field * Long.BYTES, value);
    }
}
