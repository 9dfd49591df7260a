package com.valmere.escrow.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.StockEffect.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Stores an operation's effects as unsigned numbers, in event logs and history blocks. Nearly all effects repeat the item and
 * the quantity of a line, and take one small number. The layout is one number for each line, which is 0 or the kind of such an
 * effect plus 1; the number of remaining effects; and those in full.
 */
public final class StockEffectCodec {
    /** Supplies the stored numbers. */
    public interface NumberSource<E extends Exception> {
        long readNumber() throws E;
    }

    private static final List<Kind> KINDS = List.of(Kind.values());

    private StockEffectCodec() {}

    @SuppressWarnings("EnumOrdinal") // Kind documents that its order is a stored format.
    public static void writeEffects(List<Line> lines, List<StockEffect> effects, LongConsumer output) {
        int index = 0;
        for (Line line : lines) {
            boolean isRepeated = index < effects.size() && repeatsLine(effects.get(index), line);
            output.accept(isRepeated ? effects.get(index++).kind().ordinal() + 1 : 0);
        }
        output.accept(effects.size() - index);
        for (StockEffect effect : effects.subList(index, effects.size())) {
            output.accept(effect.kind().ordinal());
            output.accept(effect.itemKey());
            output.accept(CodedOutputStream.encodeZigZag64(effect.quantity()));
            if (effect.kind().hasStamp()) {
                output.accept(effect.stampMs() << 1 | (effect.isRow() ? 1 : 0));
            }
        }
    }

    /** @throws IllegalArgumentException if a number is no kind */
    public static <E extends Exception> List<StockEffect> readEffects(List<Line> lines, NumberSource<E> input)
            throws E {
        List<StockEffect> effects = new ArrayList<>();
        for (Line line : lines) {
            long code = input.readNumber();
            if (code != 0) {
                effects.add(new StockEffect(line.itemKey(), getKind(code - 1), line.quantity()));
            }
        }
        for (long remaining = input.readNumber(); remaining > 0; remaining--) {
            Kind kind = getKind(input.readNumber());
            long itemKey = input.readNumber();
            long quantity = CodedInputStream.decodeZigZag64(input.readNumber());
            long stamp = kind.hasStamp() ? input.readNumber() : 0;
            effects.add(new StockEffect(itemKey, kind, stamp >> 1, (stamp & 1) != 0, quantity));
        }
        return effects;
    }

    private static boolean repeatsLine(StockEffect effect, Line line) {
        return effect.itemKey() == line.itemKey()
                && effect.quantity() == line.quantity()
                && !effect.kind().hasStamp();
    }

    private static Kind getKind(long ordinal) {
        if (ordinal < 0 || ordinal >= KINDS.size()) {
            throw new IllegalArgumentException("unknown kind of stock effect: " + ordinal);
        }
        return KINDS.get((int) ordinal);
    }
}
