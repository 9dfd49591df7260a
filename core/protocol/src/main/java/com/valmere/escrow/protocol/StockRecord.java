package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import java.util.ArrayList;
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
    /** Bounds the memory and the work of a correction. */
    public static final int MAX_COUNT_TOTAL = 64;

    /** The value of {@link Minima#findBook} without a find. */
    public static final long NO_FIND = Long.MAX_VALUE;

    /** A count that can still be corrected, with its corrections applied. */
    public record Count(long position, Identity identity, long stampMs, long quantity, long difference) {}

    /**
     * The lowest book since the last count, and the lowest at a find. Both are relative to that count's quantity, so they stay
     * valid when it is corrected.
     */
    public record Minima(long lowestBook, long findBook) {}

    /**
     * The part of a record that only counts, finds and voids change. Immutable.
     *
     * @param counts oldest first
     * @param countedQuantity of the last count, or 0
     * @param bookedFound the units of the finds since that count that are not final
     * @param findBook the lowest book at such a find, or {@link #NO_FIND}
     * @param openFound the part of {@code bookedFound} that the record did not cover
     * @param foundSinceCount the units of all finds since that count
     */
    public record Details(
            List<Count> counts,
            long countedQuantity,
            long bookedFound,
            long findBook,
            long openFound,
            long foundSinceCount) {
        public static final Details EMPTY = new Details(List.of(), 0, 0, NO_FIND, 0, 0);

        public Details withCounts(List<Count> newCounts) {
            return new Details(newCounts, countedQuantity, bookedFound, findBook, openFound, foundSinceCount);
        }
    }

    private final long itemKey;
    private long book;
    private long lowestBook;
    private long drawn;
    private List<Count> counts;
    private long countedQuantity;
    private long bookedFound;
    private long findBook;
    private long openFound;
    private long foundSinceCount;

    /** @param drawn the sum of the effects so far, which lags {@code -lowestBook} in a record from before version 4 */
    public StockRecord(long itemKey, long book, long lowestBook, long drawn, Details details) {
        this.itemKey = itemKey;
        this.book = book;
        this.lowestBook = lowestBook;
        this.drawn = drawn;
        this.counts = details.counts();
        this.countedQuantity = details.countedQuantity();
        this.bookedFound = details.bookedFound();
        this.findBook = details.findBook();
        this.openFound = details.openFound();
        this.foundSinceCount = details.foundSinceCount();
    }

    /** Returns the record without open finds. */
    public long getBook() {
        return book;
    }

    public long getStock() {
        return book + openFound;
    }

    public long getLowestBook() {
        return lowestBook;
    }

    public long getDrawn() {
        return drawn;
    }

    public Details getDetails() {
        return new Details(counts, countedQuantity, bookedFound, findBook, openFound, foundSinceCount);
    }

    public Minima getMinima() {
        return new Minima(lowestBook - countedQuantity, findBook == NO_FIND ? NO_FIND : findBook - countedQuantity);
    }

    public @Nullable Count findCount(Identity identity) {
        return counts.stream()
                .filter(count -> count.identity().equals(identity))
                .reduce(null, (_, later) -> later);
    }

    /** Applies the signed {@code change} of a sale, a return, a void of a sale, a delivery or a write-off. */
    public void applyMovement(long change, Consumer<StockEffect> effects) {
        book = Math.addExact(book, change);
        publishMinima(effects);
    }

    /** Applies a sale's find of {@code quantity} units, after the movement of its other units. A final unit changes no book. */
    public void applyFind(long quantity, long finalQuantity, Consumer<StockEffect> effects) {
        long booked = quantity - finalQuantity;
        foundSinceCount = Math.addExact(foundSinceCount, quantity);
        addEffect(effects, Kind.FOUND_SINCE_COUNT, quantity);
        addEffect(effects, Kind.BOOKED_FOUND, booked);
        if (booked > 0) {
            book = Math.subtractExact(book, booked);
            bookedFound = Math.addExact(bookedFound, booked);
            findBook = Math.min(findBook, book);
            publishMinima(effects);
        }
    }

    /**
     * Applies a count that corrects no other, and closes the finds.
     *
     * @param laterChange see {@link CountedLine}
     */
    public CountedLine applyCount(
            long position,
            Identity identity,
            long stampMs,
            long quantity,
            long laterChange,
            Consumer<StockEffect> effects) {
        Count count = new Count(position, identity, stampMs, quantity, quantity + laterChange - book);
        List<Count> newCounts = new ArrayList<>(counts.subList(counts.size() < MAX_COUNT_TOTAL ? 0 : 1, counts.size()));
        newCounts.add(count);
        counts = List.copyOf(newCounts);
        addDifference(count, 1, identity.till().equals(Identity.IMPORT_TILL), effects);
        addEffect(effects, Kind.COUNT_TOTAL, 1);
        addEffect(effects, Kind.FOUND_SINCE_COUNT, -foundSinceCount);
        book = quantity + laterChange;
        countedQuantity = quantity;
        lowestBook = quantity;
        findBook = NO_FIND;
        bookedFound = 0;
        foundSinceCount = 0;
        publishMinima(effects);
        return new CountedLine(count.difference(), stampMs, null, laterChange);
    }

    /**
     * Continues the count that was just applied with the minima and finds of the operations that follow its position.
     *
     * @param later the result of those operations after a count of 0
     */
    public void applyLaterOperations(StockRecord later, Consumer<StockEffect> effects) {
        lowestBook = countedQuantity + later.lowestBook;
        findBook = later.findBook == NO_FIND ? NO_FIND : countedQuantity + later.findBook;
        bookedFound = later.bookedFound;
        foundSinceCount = later.foundSinceCount;
        addEffect(effects, Kind.FOUND_SINCE_COUNT, foundSinceCount);
        publishMinima(effects);
    }

    /** Changes the quantity of {@code original}, which {@link #findCount} has returned, under its own stamp. */
    public CountedLine applyCorrection(Count original, long quantity, Consumer<StockEffect> effects) {
        long change = quantity - original.quantity();
        int index = counts.lastIndexOf(original);
        reviseCount(index, change, change, effects);
        addEffect(effects, Kind.WITHDRAWN, Math.max(0, -change));
        if (index + 1 < counts.size()) {
            reviseCount(index + 1, 0, -change, effects);
        } else {
            book = Math.addExact(book, change);
            countedQuantity += change;
            lowestBook += change;
            findBook = findBook == NO_FIND ? NO_FIND : findBook + change;
            publishMinima(effects);
        }
        return new CountedLine(change, original.stampMs(), original.identity(), 0);
    }

    /**
     * Applies a {@code change} of the book that belongs at the earlier {@code position}, as the void of a delivery or a write-off
     * does. The next count absorbs it, or else the book does.
     *
     * @param before the minima at that position
     */
    public void applyEarlierChange(long position, long change, Minima before, Consumer<StockEffect> effects) {
        for (int index = 0; index < counts.size(); index++) {
            if (counts.get(index).position() > position) {
                reviseCount(index, 0, -change, effects);
                return;
            }
        }
        Minima now = getMinima();
        book = Math.addExact(book, change);
        lowestBook = shiftMinimum(now.lowestBook(), before.lowestBook(), change) + countedQuantity;
        if (findBook != NO_FIND) {
            findBook = shiftMinimum(now.findBook(), before.findBook(), change) + countedQuantity;
        }
        publishMinima(effects);
    }

    /** A minimum that has fallen since {@code before} was reached after the change. */
    private static long shiftMinimum(long now, long before, long change) {
        return now < before ? Math.min(before, now + change) : now;
    }

    private void reviseCount(int index, long quantityChange, long differenceChange, Consumer<StockEffect> effects) {
        Count old = counts.get(index);
        Count revised = new Count(
                old.position(),
                old.identity(),
                old.stampMs(),
                old.quantity() + quantityChange,
                Math.addExact(old.difference(), differenceChange));
        List<Count> newCounts = new ArrayList<>(counts);
        newCounts.set(index, revised);
        counts = List.copyOf(newCounts);
        addDifference(old, -1, false, effects);
        addDifference(revised, 1, false, effects);
    }

    private void addDifference(Count count, int sign, boolean isRow, Consumer<StockEffect> effects) {
        long difference = count.difference();
        if (difference != 0) {
            Kind kind = difference > 0 ? Kind.GAIN : Kind.LOSS;
            effects.accept(new StockEffect(itemKey, kind, count.stampMs(), isRow, sign * Math.abs(difference)));
        }
        if (difference > count.quantity()) {
            long cleared = difference - count.quantity();
            effects.accept(new StockEffect(itemKey, Kind.CLEARED, count.stampMs(), isRow, sign * cleared));
        }
    }

    private void publishMinima(Consumer<StockEffect> effects) {
        lowestBook = Math.min(lowestBook, book);
        long newDrawn = Math.max(0, -lowestBook);
        long newOpenFound = Math.clamp(-findBook, 0, bookedFound);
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
