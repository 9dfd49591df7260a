package com.valmere.escrow.store.state;

import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.wire.LogSnapshot;
import com.valmere.escrow.store.wire.SessionSnapshot;
import com.valmere.escrow.store.wire.SpendingSnapshot;
import com.valmere.escrow.store.wire.StoreSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;

/** A store's state at one moment. {@link #writeTo} completes {@code head} on the snapshot's thread. */
record CapturedSnapshot(
        StoreSnapshot.Builder head,
        List<Supplier<SessionSnapshot>> sessionEncoders,
        List<Supplier<SpendingSnapshot>> spendingEncoders,
        Supplier<LogSnapshot> logEncoder,
        SnapshotPart body)
        implements Snapshot {
    @Override
    public void writeTo(OutputStream stream) throws IOException {
        sessionEncoders.forEach(encoder -> head.addSessions(encoder.get()));
        spendingEncoders.forEach(encoder -> head.addSpending(encoder.get()));
        CodedOutputStream output = CodedOutputStream.newInstance(stream);
        output.writeMessageNoTag(head.setLog(logEncoder.get()).build());
        body.writeTo(output);
        output.flush();
    }

    @Override
    public List<Snapshot.FilePrefix> getFiles() {
        return EventLog.listFiles(head.getLog());
    }

    @Override
    public void close() {
        body.releasePages();
    }
}
