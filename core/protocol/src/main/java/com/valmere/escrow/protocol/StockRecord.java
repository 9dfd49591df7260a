package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockHistory.Count;
import com.valmere.escrow.protocol.StockHistory.Event;
import com.valmere.escrow.protocol.StockHistory.ReplacedBook;
import com.valmere.escrow.protocol.StockHistory.Run;
import com.valmere.escrow.protocol.StockHistory.Step;
import com.valmere.escrow.protocol.StockHistory.Sums;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.wire.BookRevision;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One store's record of one item, which turns that store's operations into sums that a shard only adds. It depends on no other
 * store and on no clock, so a replay of the same operations gives the same sums. docs/stock.md has the rules.
 *
 * <p>Each {@code apply} method passes its effects to a consumer. It omits the change of the book that the operation's lines show.
 */
public final class StockRecord {
    /** The steps of each item's history that a store retains. Bounds the memory, and the work of a correction or a void. */
    public static final int MAX_STEP_COUNT = 256;

    /**
     * The part of a record that a sale without a find does not change. Immutable.
     *
     * @param openFound the sum of the effects so far
     * @param foundSinceCount the units of all finds since the last count
     * @param unfilled the sum of the effects so far
     */
    public record Details(StockHistory history, long openFound, long foundSinceCount, long unfilled) {
        public static final Details EMPTY = new Details(StockHistory.EMPTY, 0, 0, 0);

        public Details withHistory(StockHistory newHistory) {
            return new Details(newHistory, openFound, foundSinceCount, unfilled);
        }
    }

    private final long itemKey;
    private long book;
    private long lowestBook;
    private long drawn;
    private StockHistory history;
    private long openFound;
    private long foundSinceCount;
    private long unfilled;

    /**
     * @param lowestBook since the last step of the history
     * @param drawn the sum of the effects so far, which lags in a record from before version 4
     */
    public StockRecord(long itemKey, long book, long lowestBook, long drawn, Details details) {
        this.itemKey = itemKey;
        this.book = book;
        this.lowestBook = lowestBook;
        this.drawn = drawn;
        this.history = details.history();
        this.openFound = details.openFound();
        this.foundSinceCount = details.foundSinceCount();
        this.unfilled = details.unfilled();
    }

    /** Returns the record without open finds. */
    public long getBook() {
        return book;
    }

    public long getStock() {
        return book + openFound;
    }

    /** Returns the lowest book since the last step of the history. */
    public long getLowestBook() {
        return lowestBook;
    }

    public long getDrawn() {
        return drawn;
    }

    public StockHistory getHistory() {
        return history;
    }

    public Details getDetails() {
        return new Details(history, openFound, foundSinceCount, unfilled);
    }

    /** Returns the book, as it would be if every final find had stayed final. */
    public long getUncoveredBook() {
        return book + history.getEnd().coveredFound();
    }

    public @Nullable Count findCount(Identity identity) {
        return history.listCounts().stream()
                .filter(count -> count.identity().equals(identity))
                .reduce(null, (_, later) -> later);
    }

    /** Applies the signed {@code change} of a sale, a return or a void of a sale. */
    public void applyMovement(long change, Consumer<StockEffect> effects) {
        book = Math.addExact(book, change);
        publishMinima(effects);
    }

    /** Records that {@code quantity} units of the preceding return or void can fill the open orders. */
    public void applyFill(long quantity, Consumer<StockEffect> effects) {
        addEffect(effects, Kind.FILLED, quantity);
        setHistory(history.appendFill(getLastRun(), quantity), new Run(0, 0), effects);
    }

    /** Applies the signed {@code change} of all of the item's lines in a delivery or a write-off. */
    public void applyVoidableMovement(long position, long change, Consumer<StockEffect> effects) {
        appendEvent(new StockHistory.Movement(position, change), effects);
    }

    /** Applies a sale's find of {@code quantity} units, after the movement of its other units. A final unit changes no book. */
    public void applyFind(long quantity, long finalQuantity, Consumer<StockEffect> effects) {
        applyClosedFind(quantity, effects);
        addEffect(effects, Kind.BOOKED_FOUND, quantity - finalQuantity);
        appendEvent(new StockHistory.Find(quantity - finalQuantity, finalQuantity), effects);
    }

    /** Like {@link #applyFind(long, long, Consumer)}, while open orders hold {@code ordered} units that a customer can have taken. */
    public void applyFind(long quantity, long finalQuantity, long ordered, Consumer<StockEffect> effects) {
        addEffect(effects, Kind.ORDERED, ordered);
        book += ordered;
        applyFind(quantity, finalQuantity, effects);
        applyMovement(-ordered, effects);
    }

    /** Applies a find that never changes the book, such as one from before version 4. */
    public void applyClosedFind(long quantity, Consumer<StockEffect> effects) {
        foundSinceCount = Math.addExact(foundSinceCount, quantity);
        addEffect(effects, Kind.FOUND_SINCE_COUNT, quantity);
    }

    /**
     * Applies a count that corrects no other, and closes the finds.
     *
     * @param laterChange see {@link CountedLine}
     */
    public CountedLine applyCount(Count count, long laterChange, Consumer<StockEffect> effects) {
        StockRecord later = new StockRecord(itemKey, 0, 0, 0, Details.EMPTY);
        return insertCount(count, later, laterChange, effects);
    }

    /**
     * Applies {@code count} before the last operations that this record has applied, as a late import row requires.
     *
     * @param later the result of only those operations, from a book of 0
     * @param laterChange how far they have moved {@link #getUncoveredBook}
     */
    public CountedLine insertCount(Count count, StockRecord later, long laterChange, Consumer<StockEffect> effects) {
        StockHistory earlier = history.removeLastSteps(later.history.getSteps().size());
        Sums sums = earlier.getEnd();
        long replacedBook = getUncoveredBook() - sums.coveredFound() - laterChange;
        long netLaterChange = book - replacedBook;
        boolean isLast = laterChange == 0 && later.history.getSteps().isEmpty() && later.lowestBook == 0;
        Run run = new Run(
                replacedBook - sums.book(), count.hasVersion5Effects() && isLast ? lowestBook - sums.book() : 0);
        StockHistory counted = earlier.appendSteps(List.of(new Step(run, count)));
        addDifference(
                count.ordered() == 0 && drawn == 0 && replacedBook >= 0
                        ? new ReplacedBook(count, replacedBook, 0, 0)
                        : counted.getLastReplacedBook(),
                count.identity().till().equals(Identity.IMPORT_TILL),
                effects);
        addEffect(effects, Kind.COUNT_TOTAL, 1);
        addEffect(effects, Kind.FOUND_SINCE_COUNT, later.foundSinceCount - foundSinceCount);
        foundSinceCount = later.foundSinceCount;
        Run lastRun = later.getLastRun();
        setHistory(
                counted.appendSteps(later.history.getSteps()),
                new Run(lastRun.change() + laterChange - later.getUncoveredBook(), lastRun.lowestChange()),
                effects);
        return new CountedLine(count.quantity() - replacedBook, count.stampMs(), null, netLaterChange)
                .withOrdered(count.ordered());
    }

    /** Changes the quantity of {@code original}, which {@link #findCount} has returned, under its own stamp. */
    public CountedLine applyCorrection(Count original, long quantity, Consumer<StockEffect> effects) {
        long change = quantity - original.quantity();
        addEffect(effects, Kind.WITHDRAWN, Math.max(0, -change));
        reviseHistory(history.replaceCount(original, quantity), effects);
        return new CountedLine(change, original.stampMs(), original.identity(), 0).withOrdered(original.ordered());
    }

    /**
     * Applies a {@code change} of the book that belongs at the earlier {@code position}, as the void of a delivery or a write-off
     * does. The next count absorbs it, or else the book does.
     */
    public void applyEarlierChange(long position, long change, Consumer<StockEffect> effects) {
        reviseHistory(history.addChange(position, change), effects);
    }

    /**
     * Returns how a {@code change} of the movement or the count at {@code position} revises the history: the next count, if there is
     * one, absorbs it.
     */
    public List<BookRevision> listRevisions(long position, long change, boolean isCount) {
        BookRevision.Builder revision = BookRevision.newBuilder().setKey(itemKey);
        BookRevision first = revision.setPosition(position)
                .setChange(change)
                .setIsCount(isCount)
                .build();
        return history.listCounts().stream()
                .filter(count -> count.position() > position)
                .findFirst()
                .map(next -> List.of(
                        first,
                        revision.setPosition(next.position())
                                .setChange(-change)
                                .setIsCount(true)
                                .build()))
                .orElse(List.of(first));
    }

    /** Adds a shard's sums of the operations that precede this record's. The next operation reports what that changes. */
    public void addOpeningSums(
            long openingBook, long openingDrawn, long openingOpenFound, long openingFound, long openingUnfilled) {
        if (history.listCounts().isEmpty()) {
            Sums start = new Sums(
                    history.getStart().book() + openingBook,
                    openingDrawn > 0 ? -openingDrawn : StockHistory.NO_MINIMUM,
                    openingOpenFound,
                    0,
                    openingUnfilled);
            history = new StockHistory(start, history.getSteps()).expireSteps(0);
            lowestBook += openingBook;
        } else {
            // An import row has closed those finds, and has subtracted openingBook as its laterChange.
            lowestBook = book + openingBook;
        }
        book += openingBook;
        drawn += openingDrawn;
        openFound += openingOpenFound;
        foundSinceCount += openingFound;
        unfilled += openingUnfilled;
    }

    private Run getLastRun() {
        long startBook = history.getEnd().book();
        return new Run(book - startBook, lowestBook - startBook);
    }

    private void appendEvent(Event event, Consumer<StockEffect> effects) {
        setHistory(history.appendSteps(List.of(new Step(getLastRun(), event))), new Run(0, 0), effects);
    }

    private void reviseHistory(StockHistory revised, Consumer<StockEffect> effects) {
        StockTotals changes = new StockTotals();
        history.forEachCount(replaced -> addDifference(replaced, false, changes::subtractEffect));
        revised.forEachCount(replaced -> addDifference(replaced, false, changes));
        changes.listEffects().forEach(effects);
        setHistory(revised, getLastRun(), effects);
    }

    private void setHistory(StockHistory newHistory, Run lastRun, Consumer<StockEffect> effects) {
        Sums end = newHistory.getEnd();
        addEffect(
                effects,
                Kind.COVERED_FOUND,
                end.coveredFound() - history.getEnd().coveredFound());
        addEffect(effects, Kind.OPEN_UNFILLED, end.unfilled() - unfilled);
        unfilled = end.unfilled();
        history = newHistory;
        book = Math.addExact(end.book(), lastRun.change());
        lowestBook = Math.addExact(end.book(), lastRun.lowestChange());
        publishMinima(effects);
    }

    private void addDifference(ReplacedBook replaced, boolean isRow, Consumer<StockEffect> effects) {
        Count count = replaced.count();
        long difference = replaced.getDifference();
        if (difference != 0) {
            Kind kind = difference > 0 ? Kind.GAIN : Kind.LOSS;
            effects.accept(new StockEffect(itemKey, kind, count.stampMs(), isRow, Math.abs(difference)));
        }
        if (replaced.cleared() > 0) {
            effects.accept(new StockEffect(itemKey, Kind.CLEARED, count.stampMs(), isRow, replaced.cleared()));
        }
        if (replaced.unfilled() > 0) {
            effects.accept(new StockEffect(itemKey, Kind.UNFILLED, count.stampMs(), isRow, replaced.unfilled()));
        }
    }

    private void publishMinima(Consumer<StockEffect> effects) {
        lowestBook = Math.min(lowestBook, book);
        long newDrawn = Math.max(0, -Math.min(lowestBook, history.getEnd().lowestBook()));
        long newOpenFound = history.getEnd().openFound();
        addEffect(effects, Kind.DRAWN, newDrawn - drawn);
        addEffect(effects, Kind.OPEN_FOUND, newOpenFound - openFound);
        drawn = newDrawn;
        openFound = newOpenFound;
    }

    private void addEffect(Consumer<StockEffect> effects, Kind kind, long quantity) {
        if (quantity != 0) {
            effects.accept(new StockEffect(itemKey, kind, quantity));
        }
    }
}
