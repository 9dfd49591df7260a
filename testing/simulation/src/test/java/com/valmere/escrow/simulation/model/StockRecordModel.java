package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * One store's record of one item. A correction or a void edits the operation that it names, and every sum is then recomputed from
 * the first operation, so a corrected history has exactly the sums of one without the mistake.
 */
final class StockRecordModel {
    record Difference(long stampMs, long quantity) {}

    /**
     * @param book the record without open finds
     * @param drawn how far the book has been below 0 since the last count
     */
    record Sums(long book, long openFound, long drawn, List<Difference> differences) {}

    private sealed interface Entry {
        String id();

        /** Returns the position in the store's log, or {@link #NO_POSITION} for a sale, a return or a sale's void. */
        long position();
    }

    /**
     * @param change without the found units
     * @param bookedFound the found units that were not final when the store accepted the sale
     */
    private record Movement(
            String id, long position, long change, long bookedFound, long finalFound, long orderedChange)
            implements Entry {}

    private record Count(String id, long position, long stampMs, long quantity) implements Entry {}

    /** The position at which an import row applies once the store has logged it. */
    private record SentRow(String id, long position) implements Entry {}

    /** @param operation the store's operation that has left {@code stock}, or null if the hub has set it */
    private record Level(TillOperation operation, long stock) {}

    private static final long NO_POSITION = Long.MAX_VALUE;

    private final Key item;
    private final List<Entry> entries = new ArrayList<>();
    /** Each value that the store has had, which no later correction changes. */
    private final List<Level> levels = new ArrayList<>();

    private Sums sums = new Sums(0, 0, 0, List.of());
    private boolean isCarried;
    private long lastPosition;

    StockRecordModel(Key item) {
        this.item = item;
    }

    Sums getSums() {
        return sums;
    }

    long sumLosses() {
        return sums.differences().stream()
                .mapToLong(difference -> Math.max(0, -difference.quantity()))
                .sum();
    }

    /** Returns null if the store does not carry the item. */
    Long getStock() {
        return isCarried ? sums.book() + sums.openFound() : null;
    }

    boolean isCounted() {
        return entries.stream().anyMatch(Count.class::isInstance);
    }

    /** Records that the hub has sent the store an import row. */
    void recordSentRow() {
        entries.add(new SentRow("", lastPosition + 1));
    }

    /** Applies a row that the hub books itself. */
    void applyRow(long stampMs, long quantity) {
        addEntry(new Count("", lastPosition, stampMs, quantity));
        levels.add(new Level(null, getStock()));
    }

    /** Returns the values that the record had from {@code firstPosition} on, and before the first operation that {@code isLater}. */
    List<Long> listStocks(long firstPosition, Predicate<TillOperation> isLater) {
        List<Long> stocks = new ArrayList<>(List.of(0L));
        for (Level level : levels) {
            if (level.operation() != null && isLater.test(level.operation())) {
                break;
            }
            if (level.operation() != null && level.operation().getPosition() <= firstPosition) {
                stocks.clear();
            }
            stocks.add(level.stock());
        }
        return stocks;
    }

    void applyOperation(TillOperation operation) {
        lastPosition = operation.getPosition();
        applyLines(operation);
        levels.add(new Level(operation, sums.book() + sums.openFound()));
    }

    private void applyLines(TillOperation operation) {
        operation.streamLines("lines", item).forEach(line -> {
            if (operation.type == OperationKind.COUNT) {
                applyCount(operation, line);
            }
        });
        if (operation.getChanges().stream().noneMatch(change -> change.key().equals(item))) {
            return;
        }
        if (operation.undoesMovement()) {
            entries.replaceAll(entry -> entry.id().equals(operation.original.getId())
                    ? new Movement("", entry.position(), 0, 0, 0, 0)
                    : entry);
            sums = replayEntries();
        } else if (operation.rebooked != null) {
            insertRebooking(new Movement(
                    operation.getId(), operation.getStockPosition(), operation.getNetChange(item), 0, 0, 0));
        } else {
            long bookedFound = operation.getBookedFoundQuantity(item);
            long finalFound = operation.getFoundQuantity(item) - bookedFound;
            long change = operation.getNetChange(item);
            P1.check(
                    !(operation.isLocalOnly() || operation.getMaxUncoveredQuantity(item) > 0)
                            || change >= 0
                            || sums.book() + sums.openFound() + change >= 0,
                    "%s exceeds the record %s",
                    operation,
                    this);
            long position = operation.isMovement() ? operation.getPosition() : NO_POSITION;
            addEntry(new Movement(
                    operation.getId(), position, change, bookedFound, finalFound, operation.getOrderedChange(item)));
        }
    }

    /** It follows the voided line or, without one, the last count, delivery or write-off before the voided operation. */
    private void insertRebooking(Movement rebooking) {
        int index = entries.size();
        while (index > 0 && entries.get(index - 1).position() > rebooking.position()) {
            index--;
        }
        entries.add(index, rebooking);
        isCarried = true;
        sums = replayEntries();
    }

    private void applyCount(TillOperation count, JsonNode line) {
        long quantity = line.required("quantity").asLong();
        long stampMs = Instant.parse(line.required("effective_at").asString()).toEpochMilli();
        long difference;
        if (line.has("corrects")) {
            int index = findCorrectedIndex(count, line.required("corrects"));
            Count original = (Count) entries.get(index);
            P1.check(stampMs == original.stampMs(), "%s lacks the stamp of %s", count, original);
            difference = quantity - original.quantity();
            entries.set(index, new Count(original.id(), original.position(), stampMs, quantity));
            sums = replayEntries();
        } else if (count.till.equals(TillOperation.IMPORT_TILL)) {
            Entry row = entries.stream()
                    .filter(SentRow.class::isInstance)
                    .findFirst()
                    .orElseThrow();
            entries.set(entries.indexOf(row), new Count(count.getId(), row.position(), stampMs, quantity));
            isCarried = true;
            sums = replayEntries();
            difference = sums.differences().getFirst().quantity();
        } else {
            addEntry(new Count(count.getId(), count.getPosition(), stampMs, quantity));
            difference = sums.differences().getLast().quantity();
        }
        P1.check(
                line.required("difference").asLong() == difference,
                "%s should have the difference %d for %s",
                count,
                difference,
                item);
    }

    private int findCorrectedIndex(TillOperation count, JsonNode corrects) {
        String id = count.store + "/" + corrects.required("till").asString() + "/" + corrects.required("sequence");
        int index = entries.stream().map(Entry::id).toList().lastIndexOf(id);
        P1.check(index >= 0, "%s corrects no count of %s", count, item);
        P1.check(
                count.body.containsKey("corrects") ? count.body.get("corrects") != null : index == entries.size() - 1,
                "%s is taken for a correction, after %s",
                count,
                entries);
        return index;
    }

    private void addEntry(Entry entry) {
        isCarried = true;
        entries.add(entry);
        sums = replayEntries();
    }

    private Sums replayEntries() {
        List<Difference> differences = new ArrayList<>();
        long book = 0;
        long minBook = 0;
        long openFound = 0;
        long ordered = 0;
        for (Entry entry : entries) {
            switch (entry) {
                case Movement movement -> {
                    book += movement.change();
                    ordered += movement.orderedChange();
                    for (long unit = 0; unit < movement.bookedFound() + movement.finalFound(); unit++) {
                        if (book + ordered + openFound > 0) {
                            book--;
                        } else if (unit < movement.bookedFound()) {
                            book--;
                            openFound++;
                        }
                    }
                }
                case SentRow _ -> {}
                case Count count -> {
                    differences.add(new Difference(count.stampMs(), count.quantity() - ordered - book));
                    book = count.quantity() - ordered;
                    minBook = 0;
                    openFound = 0;
                }
            }
            minBook = Math.min(minBook, book);
        }
        return new Sums(book, openFound, -minBook, differences);
    }

    @Override
    public String toString() {
        return sums + " after " + entries.subList(Math.max(0, entries.size() - 8), entries.size());
    }
}
