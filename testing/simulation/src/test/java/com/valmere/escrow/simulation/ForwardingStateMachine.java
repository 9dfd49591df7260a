package com.valmere.escrow.simulation;

import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;

/** Passes all calls but {@link #apply} to another state machine. */
abstract class ForwardingStateMachine<R> implements StateMachine<R> {
    final StateMachine<R> delegate;

    ForwardingStateMachine(StateMachine<R> delegate) {
        this.delegate = delegate;
    }

    @Override
    public int getMaxFormatVersion() {
        return delegate.getMaxFormatVersion();
    }

    @Override
    public Snapshot captureSnapshot() {
        return delegate.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
        delegate.restoreSnapshot(input);
    }

    @Override
    public void onSnapshotDurable() throws IOException {
        delegate.onSnapshotDurable();
    }

    @Override
    public StateFileVerifier getFileVerifier() {
        return delegate.getFileVerifier();
    }

    @Override
    public void reset() throws IOException {
        delegate.reset();
    }
}
