package com.valmere.escrow.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a store recorded about an operation's effect on its stock records. Below format version 4 that is nothing.
 *
 * @param countedLines parallel to the lines of a count
 * @param voidedMovement the delivery or write-off that a void undid
 */
public record StockOutcome(
        List<CountedLine> countedLines, @Nullable Operation voidedMovement, List<StockEffect> effects) {
    public static final StockOutcome NONE = new StockOutcome(List.of(), null, List.of());

    /**
     * @param difference the counted quantity less the book or, in a correction, less the corrected quantity
     * @param effectiveAtMs the stamp of the count, or of the count that the line corrects
     * @param laterChange of an import row: how far the book had moved since the import, without the voids that the row absorbs
     * @param precedes of an import row: the first operation on its item after the import, if the store logged that before the row
     */
    public record CountedLine(
            long difference,
            long effectiveAtMs,
            @Nullable Identity corrects,
            long laterChange,
            @Nullable Identity precedes) {
        public CountedLine(long difference, long effectiveAtMs, @Nullable Identity corrects, long laterChange) {
            this(difference, effectiveAtMs, corrects, laterChange, null);
        }

        public CountedLine withPrecedes(@Nullable Identity identity) {
            return new CountedLine(difference, effectiveAtMs, corrects, laterChange, identity);
        }
    }

    public static StockOutcome ofEffects(List<StockEffect> effects) {
        return effects.isEmpty() ? NONE : new StockOutcome(List.of(), null, effects);
    }

    public boolean isEmpty() {
        return countedLines.isEmpty() && voidedMovement == null && effects.isEmpty();
    }
}
