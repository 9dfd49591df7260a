package com.valmere.escrow.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one item that a correction, a void or a late import row can still change. Such a change edits one step, and
 * all sums are computed again, so they equal those of a history that never had the mistake. Immutable.
 *
 * <p>Sales and returns are no steps: each step summarizes the {@link Run} of them that precedes it.
 */
public final class StockHistory {
    /** The value of a minimum without a sample. */
    public static final long NO_MINIMUM = Long.MAX_VALUE;

    public static final StockHistory EMPTY = new StockHistory(new Sums(0, NO_MINIMUM, 0, 0, 0), List.of());

    /** Consecutive changes of the book: their sum, and their lowest prefix sum. */
    public record Run(long change, long lowestChange) {
        Run append(Run later) {
            return new Run(change + later.change, Math.min(lowestChange, change + later.lowestChange));
        }
    }

    public sealed interface Event {}

    /**
     * @param quantity the book that it sets: the counted units less {@code ordered}, so it can be negative
     * @param ordered the units in open orders
     * @param hasVersion5Effects whether it sets {@link Sums#unfilled}, and reports the drawn units that credits have covered
     */
    public record Count(
            long position, Identity identity, long stampMs, long quantity, long ordered, boolean hasVersion5Effects)
            implements Event {
        public Count(long position, Identity identity, long stampMs, long quantity, long ordered) {
            this(position, identity, stampMs, quantity, ordered, true);
        }
    }

    /**
     * A count, and the {@code book} that it has replaced.
     *
     * @param cleared how far the book has been below 0 since the previous count or, before format version 5, was at this one
     * @param unfilled how far that book was below 0 because the previous count had not found the goods of open orders
     */
    public record ReplacedBook(Count count, long book, long cleared, long unfilled) {
        public long getDifference() {
            return Math.subtractExact(count.quantity(), book);
        }
    }

    /** A delivery or a write-off. */
    public record Movement(long position, long change) implements Event {}

    /** @param finalQuantity the units that were beyond both the balance and the record when the store accepted the sale */
    public record Find(long bookedQuantity, long finalQuantity) implements Event {}

    /** The units of the step's run that returns and voids have given to the open orders. Consecutive fills are one step. */
    public record Fill(long quantity) implements Event {}

    public record Step(Run run, Event event) {}

    /**
     * @param lowestBook since the last count
     * @param openFound the units of the finds since that count that were neither final nor covered by the record
     * @param coveredFound the units of all final finds that the record covers, because an earlier step has changed
     * @param unfilled the ordered units that the last count did not find, less the deliveries and fills since
     */
    public record Sums(long book, long lowestBook, long openFound, long coveredFound, long unfilled) {
        private Sums addStep(Step step) {
            long runBook = Math.addExact(book, step.run().change());
            long lowest = Math.min(lowestBook, Math.addExact(book, step.run().lowestChange()));
            return switch (step.event()) {
                case Count count ->
                    new Sums(
                            count.quantity(),
                            NO_MINIMUM,
                            0,
                            coveredFound,
                            count.hasVersion5Effects() ? Math.clamp(-count.quantity(), 0, count.ordered()) : 0);
                case Movement movement ->
                    new Sums(
                            Math.addExact(runBook, movement.change()),
                            lowest,
                            openFound,
                            coveredFound,
                            Math.clamp(unfilled - movement.change(), 0, unfilled));
                case Fill fill ->
                    new Sums(runBook, lowest, openFound, coveredFound, Math.max(0, unfilled - fill.quantity()));
                case Find find -> {
                    long stock = Math.max(0, runBook + openFound);
                    long covered = Math.clamp(stock - find.bookedQuantity(), 0, find.finalQuantity());
                    long opened = Math.max(0, find.bookedQuantity() - stock);
                    long newBook = Math.subtractExact(runBook, find.bookedQuantity() + covered);
                    yield new Sums(newBook, lowest, openFound + opened, coveredFound + covered, unfilled);
                }
            };
        }
    }

    private final Sums start;
    private final List<Step> steps;
    private final Sums end;

    /** @param start the sums before the first of {@code steps} */
    public StockHistory(Sums start, List<Step> steps) {
        this(start, List.copyOf(steps), addSteps(start, steps));
    }

    private StockHistory(Sums start, List<Step> steps, Sums end) {
        this.start = start;
        this.steps = steps;
        this.end = end;
    }

    public Sums getStart() {
        return start;
    }

    public List<Step> getSteps() {
        return steps;
    }

    /** Returns the sums directly after the last event. Their {@code lowestBook} does not include that {@code book}. */
    public Sums getEnd() {
        return end;
    }

    /** Returns the counts, oldest first. */
    public List<Count> listCounts() {
        return steps.stream()
                .map(Step::event)
                .filter(Count.class::isInstance)
                .map(Count.class::cast)
                .toList();
    }

    /** Returns the deliveries and write-offs, oldest first. A voided one has the change 0. */
    public List<Movement> listMovements() {
        return steps.stream()
                .map(Step::event)
                .filter(Movement.class::isInstance)
                .map(Movement.class::cast)
                .toList();
    }

    public boolean hasMovement(long position) {
        return steps.stream()
                .anyMatch(step -> step.event() instanceof Movement movement && movement.position() == position);
    }

    /** Returns the first count after {@code position}, which absorbs a change there, or null if there is none. */
    public @Nullable ReplacedBook findNextCount(long position) {
        List<ReplacedBook> books = new ArrayList<>();
        forEachCount(books::add);
        return books.stream()
                .filter(replaced -> replaced.count().position() > position)
                .findFirst()
                .orElse(null);
    }

    void forEachCount(Consumer<ReplacedBook> consumer) {
        Sums sums = start;
        // After a count that sets no unfilled units, they are what the book has lacked of its orders at every step
        // since.
        long inferred = 0;
        boolean hasMissedOrders = start.unfilled() > 0;
        for (Step step : steps) {
            long book = sums.book() + step.run().change();
            inferred = Math.clamp(-book, 0, inferred);
            if (step.event() instanceof Count count) {
                long unfilled = Math.clamp(-book, 0, Math.min(count.ordered(), Math.max(inferred, sums.unfilled())));
                // A minimum that includes missing ordered goods does not show what was sold.
                long lowestBook = count.hasVersion5Effects()
                                && !hasMissedOrders
                                && !count.identity().till().equals(Identity.IMPORT_TILL)
                        ? Math.min(sums.lowestBook(), sums.book() + step.run().lowestChange())
                        : book;
                long cleared = -Math.min(book, lowestBook);
                consumer.accept(new ReplacedBook(count, book, Math.max(0, cleared), unfilled));
                hasMissedOrders = count.quantity() < 0;
                inferred = count.hasVersion5Effects() ? 0 : count.ordered();
            }
            sums = sums.addStep(step);
            inferred = Math.clamp(-sums.book(), 0, inferred);
        }
    }

    /** Returns the result of {@link #forEachCount} for the last count, which must exist. */
    ReplacedBook getLastReplacedBook() {
        List<ReplacedBook> books = new ArrayList<>();
        forEachCount(books::add);
        return books.getLast();
    }

    StockHistory appendFill(Run run, long quantity) {
        return !steps.isEmpty() && steps.getLast() instanceof Step(Run lastRun, Fill(long lastQuantity))
                ? removeLastSteps(1)
                        .appendSteps(List.of(new Step(lastRun.append(run), new Fill(lastQuantity + quantity))))
                : appendSteps(List.of(new Step(run, new Fill(quantity))));
    }

    StockHistory appendSteps(List<Step> laterSteps) {
        List<Step> newSteps = new ArrayList<>(steps.size() + laterSteps.size());
        newSteps.addAll(steps);
        newSteps.addAll(laterSteps);
        return new StockHistory(start, Collections.unmodifiableList(newSteps), addSteps(end, laterSteps));
    }

    StockHistory removeLastSteps(int stepCount) {
        return stepCount == 0 ? this : new StockHistory(start, steps.subList(0, Math.max(0, steps.size() - stepCount)));
    }

    StockHistory replaceCount(Count original, long quantity) {
        List<Step> newSteps = new ArrayList<>(steps);
        int index = steps.stream().map(Step::event).toList().lastIndexOf(original);
        Count corrected = new Count(
                original.position(),
                original.identity(),
                original.stampMs(),
                quantity,
                original.ordered(),
                original.hasVersion5Effects());
        newSteps.set(index, new Step(steps.get(index).run(), corrected));
        return new StockHistory(start, newSteps);
    }

    /** Adds {@code change} to the movement at {@code position}, or else inserts it after the last event through that position. */
    StockHistory addChange(long position, long change) {
        List<Step> newSteps = new ArrayList<>(steps);
        int index = countStepsThrough(position) - 1;
        if (index >= 0 && steps.get(index).event() instanceof Movement old && old.position() == position) {
            Movement changed = new Movement(position, Math.addExact(old.change(), change));
            newSteps.set(index, new Step(steps.get(index).run(), changed));
        } else {
            newSteps.add(index + 1, new Step(new Run(0, 0), new Movement(position, change)));
        }
        return new StockHistory(start, newSteps);
    }

    /** Returns the same sums without the counts and movements through {@code position}, which can then no longer change. */
    public StockHistory expireSteps(long position) {
        return mergeFirstSteps(countStepsThrough(position));
    }

    /** Returns the same sums with at most the last {@code maxStepCount} steps, and the fills between them. */
    public StockHistory limitSteps(int maxStepCount) {
        if (steps.size() <= maxStepCount) {
            return this;
        }
        int index = steps.size();
        for (int stepCount = 0; index > 0 && stepCount < maxStepCount; index--) {
            stepCount += steps.get(index - 1).event() instanceof Fill ? 0 : 1;
        }
        return mergeFirstSteps(index);
    }

    /** Also merges the finds and fills that follow them, since only an earlier step can change their effect. */
    private StockHistory mergeFirstSteps(int stepCount) {
        int index = stepCount;
        while (index < steps.size()
                && (steps.get(index).event() instanceof Find || steps.get(index).event() instanceof Fill)) {
            index++;
        }
        if (index == steps.size() && !affectsMovements() && end.unfilled() == 0) {
            return EMPTY;
        }
        return index == 0
                ? this
                : new StockHistory(
                        addSteps(start, steps.subList(0, index)), List.copyOf(steps.subList(index, steps.size())), end);
    }

    /** Returns false if a later sale or return has the same effects after {@link #EMPTY}. */
    public boolean affectsMovements() {
        return end.lowestBook() < 0 || end.openFound() > 0;
    }

    private int countStepsThrough(long position) {
        for (int index = steps.size() - 1; index >= 0; index--) {
            boolean isIncluded = switch (steps.get(index).event()) {
                case Count count -> count.position() <= position;
                case Movement movement -> movement.position() <= position;
                case Find _, Fill _ -> false;
            };
            if (isIncluded) {
                return index + 1;
            }
        }
        return 0;
    }

    private static Sums addSteps(Sums first, List<Step> steps) {
        Sums sums = first;
        for (Step step : steps) {
            sums = sums.addStep(step);
        }
        return sums;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof StockHistory history && start.equals(history.start) && steps.equals(history.steps);
    }

    @Override
    public int hashCode() {
        return 31 * start.hashCode() + steps.hashCode();
    }
}
