package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.Snapshot;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** A shard at one index. The format is the version, the table's pages, then a length-prefixed {@link LedgerImage}. */
final class LedgerSnapshot implements Snapshot {

    private final EscrowTable table;
    private final EscrowTable frozenTable;
    private final LedgerImage image;

    LedgerSnapshot(Shard shard) {
        table = shard.table;
        frozenTable = table.freeze();
        image = shard.toImage();
    }

    /** Fills {@code shard}, which must be new. */
    static void restore(Shard shard, InputStream input) throws IOException {
        DataInputStream data = new DataInputStream(input);
        int version = data.readInt();
        switch (version) {
            case FormatVersion.V1 -> shard.table.readVersion1From(data);
            case FormatVersion.V2, FormatVersion.V3 -> shard.table.readFrom(data);
            default ->
                throw new IOException(
                        "the ledger snapshot has version " + version + ", expected 1 to " + FormatVersion.CURRENT);
        }
        LedgerImage image = LedgerImage.parseDelimitedFrom(data);
        shard.records.file.restoreImage(image.getRecordFile());
        shard.restoreFrom(image);
    }

    /** Fills {@code target}, which must be new, as if it restored a snapshot of {@code source}, which has version 1. */
    static void copyVersion1(Shard source, Shard target) {
        target.table.copyVersion1From(source.table);
        target.restoreFrom(Version1Image.convertImage(source.toImage()));
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        DataOutputStream data = new DataOutputStream(output);
        if (image.getFormatVersion() == FormatVersion.V1) {
            // A node of release 0.1.0 may fetch it.
            data.writeInt(FormatVersion.V1);
            frozenTable.writeVersion1To(data);
            Version1Image.convertImage(image).writeDelimitedTo(data);
        } else {
            data.writeInt(Math.max(FormatVersion.V2, image.getFormatVersion()));
            frozenTable.writeTo(data);
            image.writeDelimitedTo(data);
        }
    }

    @Override
    public List<FilePrefix> getFiles() {
        return RecordFile.listFiles(image.getRecordFile());
    }

    @Override
    public void close() {
        table.releaseFrozenCopy();
    }
}
