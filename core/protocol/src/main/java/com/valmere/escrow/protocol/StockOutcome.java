package com.valmere.escrow.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a store recorded about an operation's effect on its stock records. Below format version 4 that is nothing.
 *
 * @param countedLines parallel to the lines of a count
 * @param voidedMovement the delivery or write-off that a void undid
 * @param replaces of a rebooking: the voided delivery or write-off at whose position it applies
 */
public record StockOutcome(
        List<CountedLine> countedLines,
        @Nullable Operation voidedMovement,
        List<StockEffect> effects,
        @Nullable Identity replaces) {
    public static final StockOutcome NONE = new StockOutcome(List.of(), null, List.of());

    public StockOutcome(List<CountedLine> countedLines, @Nullable Operation voidedMovement, List<StockEffect> effects) {
        this(countedLines, voidedMovement, effects, null);
    }

    /**
     * @param difference the counted quantity less the book or, in a correction, less the corrected quantity
     * @param effectiveAtMs the stamp of the count, or of the count that the line corrects
     * @param laterChange of an import row: how far the book had moved since the import, without the voids that the row absorbs
     * @param precedes of an import row: the first operation on its item after the import, if the store logged that before the row
     * @param ordered the counted units that belong to open orders, which the book excludes. A correction has that of its count.
     */
    public record CountedLine(
            long difference,
            long effectiveAtMs,
            @Nullable Identity corrects,
            long laterChange,
            @Nullable Identity precedes,
            long ordered) {
        public CountedLine(long difference, long effectiveAtMs, @Nullable Identity corrects, long laterChange) {
            this(difference, effectiveAtMs, corrects, laterChange, null, 0);
        }

        public CountedLine withPrecedes(@Nullable Identity identity) {
            return new CountedLine(difference, effectiveAtMs, corrects, laterChange, identity, ordered);
        }

        public CountedLine withOrdered(long quantity) {
            return new CountedLine(difference, effectiveAtMs, corrects, laterChange, precedes, quantity);
        }
    }

    public static StockOutcome ofEffects(List<StockEffect> effects) {
        return effects.isEmpty() ? NONE : new StockOutcome(List.of(), null, effects);
    }

    public StockOutcome withReplaces(@Nullable Identity identity) {
        return new StockOutcome(countedLines, voidedMovement, effects, identity);
    }

    public boolean isEmpty() {
        return countedLines.isEmpty() && voidedMovement == null && effects.isEmpty() && replaces == null;
    }
}
