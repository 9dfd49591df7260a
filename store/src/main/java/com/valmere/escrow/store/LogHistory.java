package com.valmere.escrow.store;

import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.history.HistorySource;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Exposes the accepted operations of the event log to the archive uploader, without the codes of gift cards. */
public final class LogHistory implements HistorySource {
    private final StoreStateMachine stateMachine;

    /** Reaches at least as far as any position that {@link #getLastPosition} has returned. */
    private volatile @Nullable LogReader reader;

    public LogHistory(StoreStateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    @Override
    public long getLastPosition() {
        LogReader current = stateMachine.getState().getLog().createReader();
        reader = current;
        return current.getEndPosition();
    }

    @Override
    public long skipGap(long position) {
        RestartPoint restartPoint = stateMachine.getState().getRestartPoint();
        return position >= restartPoint.getArchivedPosition()
                ? Math.max(position, restartPoint.getPosition())
                : position;
    }

    @Override
    public long readChainHash(long position) throws IOException {
        return getReader().readChainHash(position);
    }

    @Override
    public void readOperations(long afterPosition, long lastPosition, Consumer<RecordedOperation> consumer)
            throws IOException {
        getReader().scanRecords(afterPosition, lastPosition, record -> {
            RequestCodec.decodeAccepted(record).ifPresent(consumer);
            return true;
        });
    }

    private LogReader getReader() {
        LogReader current = reader;
        if (current == null) {
            throw new IllegalStateException("getLastPosition must be called before the log is read");
        }
        return current;
    }
}
