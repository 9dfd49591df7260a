package com.valmere.escrow.simulation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.simulation.model.RunObserver;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.wire.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Reports what no answer shows: how many units of each find a store has made final, and which attempts had no effect. */
final class ObservedStore<R> extends ForwardingStateMachine<R> {
    private final int store;
    private final RunObserver observer;

    ObservedStore(StateMachine<R> stateMachine, int store, RunObserver observer) {
        super(stateMachine);
        this.store = store;
        this.observer = observer;
    }

    @Override
    public R apply(long index, ByteString command) {
        R result = delegate.apply(index, command);
        if (result instanceof Result.Recorded recorded
                && recorded.record().getOutcome().hasFound()) {
            Outcome outcome = recorded.record().getOutcome();
            List<StockEffect> effects = StockCodec.decodeEffects(outcome);
            List<Long> bookedQuantities = outcome.getFound().getKeysList().stream()
                    .map(key -> effects.stream()
                            .filter(effect -> effect.itemKey() == key && effect.kind() == StockEffect.Kind.BOOKED_FOUND)
                            .mapToLong(StockEffect::quantity)
                            .sum())
                    .toList();
            observer.recordBookedFinds(store, recorded.record().getPosition(), bookedQuantities);
        }
        if (result instanceof Result.NeedsBorrow
                || result instanceof Result.NeedsPartition
                || result instanceof Result.NeedsUnlocatedStock) {
            DiskInventory.streamReferencedIds(command.toString(StandardCharsets.ISO_8859_1))
                    .forEach(id -> observer.recordAttemptWithoutEffect(id, index));
        }
        return result;
    }
}
