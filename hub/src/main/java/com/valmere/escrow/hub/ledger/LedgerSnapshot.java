package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.recovery.Version3Images;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.Version3CountsImage;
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
        if (version < FormatVersion.V3 || version > FormatVersion.CURRENT) {
            throw new IOException("the ledger snapshot " + describeUnsupportedVersion(version));
        }
        if (version == FormatVersion.V3) {
            shard.table.readVersion3From(data);
            LedgerImage image = LedgerImage.parseDelimitedFrom(data);
            restoreImage(shard, Version3Images.convertImage(image));
            shard.stock.convertVersion3(
                    Version3CountsImage.parseFrom(image.getUnknownFields().toByteString())
                            .getRecentCountsList());
        } else if (version == FormatVersion.V4) {
            shard.table.readVersion4From(data);
            restoreImage(shard, LedgerImage.parseDelimitedFrom(data));
        } else {
            shard.table.readFrom(data);
            restoreImage(shard, LedgerImage.parseDelimitedFrom(data));
        }
        if (version < FormatVersion.V5) {
            shard.stock.convertVersion4();
        }
    }

    private static void restoreImage(Shard shard, LedgerImage image) throws IOException {
        shard.records.file.restoreImage(image.getRecordFile());
        shard.restoreFrom(image);
    }

    static String describeUnsupportedVersion(int version) {
        return "has format version " + version + ", expected " + FormatVersion.CURRENT + "; "
                + (version < FormatVersion.CURRENT
                        ? "stop the hubs and run 'escrow host migrate', or if its peers are migrated, start this node with an empty data directory"
                        : "upgrade this node");
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        DataOutputStream data = new DataOutputStream(output);
        data.writeInt(FormatVersion.CURRENT);
        frozenTable.writeTo(data);
        image.writeDelimitedTo(data);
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
