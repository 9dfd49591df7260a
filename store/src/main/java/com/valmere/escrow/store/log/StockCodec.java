package com.valmere.escrow.store.log;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockEffectCodec;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.store.wire.CountResult;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.OutcomeOrBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps between a {@link StockOutcome} and the fields of an outcome in the event log. */
public final class StockCodec {
    private StockCodec() {}

    public static StockOutcome decodeStockOutcome(OutcomeOrBuilder outcome) {
        if (outcome.getCountResultsCount() == 0 && !outcome.hasVoidedMovement() && !outcome.hasReplacedMovement()) {
            return StockOutcome.ofEffects(decodeEffects(outcome));
        }
        return new StockOutcome(
                outcome.getCountResultsList().stream()
                        .map(StockCodec::decodeCountedLine)
                        .toList(),
                outcome.hasVoidedMovement() ? RequestCodec.decodeOperation(outcome.getVoidedMovement()) : null,
                decodeEffects(outcome),
                findReplacedMovement(outcome));
    }

    /** Returns null unless {@code outcome} is a rebooking. */
    public static @Nullable Identity findReplacedMovement(OutcomeOrBuilder outcome) {
        return outcome.hasReplacedMovement()
                ? RequestCodec.decodeIdentity(outcome.getReplacedMovement().getIdentity())
                : null;
    }

    public static List<StockEffect> decodeEffects(OutcomeOrBuilder outcome) {
        return outcome.getStockEffects().isEmpty()
                ? List.of()
                : StockEffectCodec.readEffects(decodeLines(outcome), new Column(outcome.getStockEffects())::readValue);
    }

    public static ByteString encodeEffects(OutcomeOrBuilder outcome, List<StockEffect> effects) {
        if (effects.isEmpty()) {
            return ByteString.EMPTY;
        }
        LongArrayList numbers = new LongArrayList();
        StockEffectCodec.writeEffects(decodeLines(outcome), effects, numbers::add);
        return Column.encodeValues(numbers);
    }

    public static CountResult encodeCountedLine(CountedLine line) {
        CountResult.Builder result = CountResult.newBuilder()
                .setDifference(line.difference())
                .setEffectiveAtMs(line.effectiveAtMs())
                .setLaterChange(line.laterChange())
                .setOrdered(line.ordered());
        if (line.corrects() != null) {
            result.setCorrects(RequestCodec.encodeOriginal(0, line.corrects()));
        }
        if (line.precedes() != null) {
            result.setPrecedes(RequestCodec.encodeOriginal(0, line.precedes()));
        }
        return result.build();
    }

    /** Returns the request whose lines the outcome moves: its own, or the one that it voids. */
    public static EncodedRequest getMovedRequest(OutcomeOrBuilder outcome) {
        if (outcome.hasVoidedSale()) {
            return outcome.getVoidedSale();
        }
        return outcome.hasVoidedMovement() ? outcome.getVoidedMovement() : outcome.getRequest();
    }

    private static List<Line> decodeLines(OutcomeOrBuilder outcome) {
        return RequestCodec.decodeLines(getMovedRequest(outcome));
    }

    private static CountedLine decodeCountedLine(CountResult result) {
        return new CountedLine(
                result.getDifference(),
                result.getEffectiveAtMs(),
                result.hasCorrects() ? RequestCodec.decodeIdentity(result.getCorrects()) : null,
                result.getLaterChange(),
                result.hasPrecedes() ? RequestCodec.decodeIdentity(result.getPrecedes()) : null,
                result.getOrdered());
    }
}
