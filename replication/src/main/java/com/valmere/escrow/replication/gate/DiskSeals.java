package com.valmere.escrow.replication.gate;

import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.wire.DiskSeal;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The durable state of the {@link RejoinGate}. A data directory is sealed while its marker file, which is written once,
 * has the change stamp that the seal file records. No copy is sealed, not even one written over the existing files.
 */
public final class DiskSeals {
    private static final String SEAL_FILE = "raft-seal";
    private static final String MARKER_FILE = "raft-marker";

    private final Disk disk;
    private final NodeId id;

    /** Throws if the directory belongs to another node. */
    public DiskSeals(Disk disk, NodeId id) throws IOException {
        this.disk = disk;
        this.id = id;
        DiskSeal seal = MessageFiles.readMessage(disk, SEAL_FILE, DiskSeal.parser());
        if (seal != null && !seal.getNodeId().equals(id.toString())) {
            throw new IOException("the data directory belongs to " + seal.getNodeId() + ", not to " + id);
        }
    }

    public static boolean isFormatted(Disk disk) {
        return disk.exists(SEAL_FILE);
    }

    public void createSeal() throws IOException {
        disk.delete(MARKER_FILE);
        try (DiskFile marker = disk.openFile(MARKER_FILE)) {
            // With content, the file is rewritten by every copy tool, and its metadata is synced.
            marker.write(0, ByteBuffer.wrap(new byte[] {'\n'}));
            marker.sync();
        }
        DiskSeal seal = DiskSeal.newBuilder()
                .setNodeId(id.toString())
                .setMarkerStamp(disk.getChangeStamp(MARKER_FILE))
                .build();
        MessageFiles.writeMessage(disk, SEAL_FILE, seal);
    }

    boolean isSealed() throws IOException {
        DiskSeal seal = MessageFiles.readMessage(disk, SEAL_FILE, DiskSeal.parser());
        return seal != null
                && disk.exists(MARKER_FILE)
                && seal.getMarkerStamp().equals(disk.getChangeStamp(MARKER_FILE));
    }

    void breakSeal() throws IOException {
        disk.delete(MARKER_FILE);
        disk.syncDirectory();
    }
}
