package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockHistory.Count;
import com.valmere.escrow.protocol.StockHistory.Event;
import com.valmere.escrow.protocol.StockHistory.Find;
import com.valmere.escrow.protocol.StockHistory.Movement;
import com.valmere.escrow.protocol.StockHistory.Run;
import com.valmere.escrow.protocol.StockHistory.Step;
import com.valmere.escrow.protocol.StockHistory.Sums;
import com.valmere.escrow.protocol.StockRecord.Details;
import com.valmere.escrow.store.wire.StockDetailsImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** The parts of the stock records that only counts, deliveries, write-offs and finds create. Their entries are immutable, so a snapshot copies one table. */
final class StockDetails {
    /** @param closedFound the found units that precede the last count, and use up the found limit until it is merged */
    record Entry(Details details, CountTime countTime, long closedFound) {
        static final Entry EMPTY = new Entry(Details.EMPTY, CountTime.NONE, 0);

        Entry withDetails(Details newDetails) {
            return new Entry(newDetails, countTime, closedFound);
        }

        Entry withCountTime(CountTime newCountTime) {
            return new Entry(details, newCountTime, closedFound);
        }

        Entry withClosedFound(long newClosedFound) {
            return new Entry(details, countTime, newClosedFound);
        }
    }

    private final Long2ObjectOpenHashMap<Entry> entryByKey = new Long2ObjectOpenHashMap<>();

    Entry getEntry(long itemKey) {
        return entryByKey.getOrDefault(itemKey, Entry.EMPTY);
    }

    void putEntry(long itemKey, Entry entry) {
        if (entry.equals(Entry.EMPTY)) {
            entryByKey.remove(itemKey);
        } else {
            entryByKey.put(itemKey, entry);
        }
    }

    void expireSteps(long position) {
        entryByKey.replaceAll((_, entry) -> {
            StockHistory history = entry.details().history();
            StockHistory retained = history.expireSteps(position);
            return retained.equals(history)
                    ? entry
                    : entry.withDetails(entry.details().withHistory(retained));
        });
        entryByKey.values().removeIf(Entry.EMPTY::equals);
    }

    void readFrom(CodedInputStream input) throws IOException {
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            StockDetailsImage image =
                    input.readMessage(StockDetailsImage.parser(), ExtensionRegistryLite.getEmptyRegistry());
            entryByKey.put(image.getKey(), decodeEntry(image));
        }
    }

    SnapshotPart captureSnapshot() {
        Long2ObjectOpenHashMap<Entry> copy = entryByKey.clone();
        return output -> {
            long[] keys = copy.keySet().toLongArray();
            Arrays.sort(keys);
            output.writeUInt32NoTag(keys.length);
            for (long key : keys) {
                output.writeMessageNoTag(encodeEntry(key, copy.get(key)));
            }
        };
    }

    private static StockDetailsImage encodeEntry(long itemKey, Entry entry) {
        Details details = entry.details();
        Sums start = details.history().getStart();
        StockDetailsImage.Builder image = StockDetailsImage.newBuilder()
                .setKey(itemKey)
                .setStartBook(start.book())
                .setStartOpenFound(start.openFound())
                .setStartCoveredFound(start.coveredFound())
                .setOpenFound(details.openFound())
                .setFoundSinceCount(details.foundSinceCount())
                .setClosedFound(entry.closedFound())
                .setCountWallTimeMs(entry.countTime().wallTimeMs())
                .setCountTermStartMs(entry.countTime().termStartMs())
                .setCountMonotonicTimeMs(entry.countTime().monotonicTimeMs());
        if (start.lowestBook() != StockHistory.NO_MINIMUM) {
            image.setStartLowestBook(start.lowestBook());
        }
        details.history().getSteps().forEach(step -> encodeStep(step, image.addStepsBuilder()));
        return image.build();
    }

    private static void encodeStep(Step step, StockDetailsImage.Step.Builder image) {
        image.setRunChange(step.run().change()).setRunLowestChange(step.run().lowestChange());
        switch (step.event()) {
            case Count count ->
                image.setPosition(count.position())
                        .getCountBuilder()
                        .setTill(count.identity().till())
                        .setSequence(count.identity().sequence())
                        .setStampMs(count.stampMs())
                        .setQuantity(count.quantity())
                        .setOrdered(count.ordered());
            case Movement movement -> image.setPosition(movement.position()).setMovementChange(movement.change());
            case Find find ->
                image.getFindBuilder().setBookedQuantity(find.bookedQuantity()).setFinalQuantity(find.finalQuantity());
        }
    }

    private static Step decodeStep(StockDetailsImage.Step image) {
        StockDetailsImage.Count count = image.getCount();
        Event event = switch (image.getEventCase()) {
            case COUNT ->
                new Count(
                        image.getPosition(),
                        new Identity(count.getTill().intern(), count.getSequence()),
                        count.getStampMs(),
                        count.getQuantity(),
                        count.getOrdered());
            case MOVEMENT_CHANGE -> new Movement(image.getPosition(), image.getMovementChange());
            case FIND ->
                new Find(image.getFind().getBookedQuantity(), image.getFind().getFinalQuantity());
            case EVENT_NOT_SET ->
                throw new IllegalArgumentException("the snapshot has a stock step without an event: " + image);
        };
        return new Step(new Run(image.getRunChange(), image.getRunLowestChange()), event);
    }

    private static Entry decodeEntry(StockDetailsImage image) {
        Sums start = new Sums(
                image.getStartBook(),
                image.hasStartLowestBook() ? image.getStartLowestBook() : StockHistory.NO_MINIMUM,
                image.getStartOpenFound(),
                image.getStartCoveredFound());
        List<Step> steps =
                image.getStepsList().stream().map(StockDetails::decodeStep).toList();
        Details details = new Details(new StockHistory(start, steps), image.getOpenFound(), image.getFoundSinceCount());
        CountTime countTime =
                new CountTime(image.getCountWallTimeMs(), image.getCountTermStartMs(), image.getCountMonotonicTimeMs());
        return new Entry(details, countTime, image.getClosedFound());
    }
}
