package com.valmere.escrow.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.simulation.model.LedgerStep;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.ObjIntConsumer;

/** Reports a ledger replica's state after each command, with the command's index in its Raft entry. */
final class ObservedLedger<R> extends ForwardingStateMachine<R> {
    private final ObjIntConsumer<LedgerStep> observer;
    private long lastIndex;
    private int indexInBatch;
    private long feedCursor;

    ObservedLedger(StateMachine<R> ledger, ObjIntConsumer<LedgerStep> observer) {
        super(ledger);
        this.observer = observer;
    }

    @Override
    public R apply(long index, ByteString command) {
        LedgerStep.listFeedEntries((Ledger) delegate, feedCursor).forEach(entry -> feedCursor = entry.getId());
        R result = delegate.apply(index, command);
        indexInBatch = index == lastIndex ? indexInBatch + 1 : 0;
        lastIndex = index;
        observer.accept(
                LedgerStep.capture((Ledger) delegate, parseCommand(command), (CommandResult) result, feedCursor),
                indexInBatch);
        return result;
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
        lastIndex = 0;
        feedCursor = 0;
        delegate.restoreSnapshot(input);
    }

    @Override
    public void reset() throws IOException {
        lastIndex = 0;
        feedCursor = 0;
        delegate.reset();
    }

    private static LedgerCommand parseCommand(ByteString command) {
        try {
            return LedgerCommand.parseFrom(command);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
