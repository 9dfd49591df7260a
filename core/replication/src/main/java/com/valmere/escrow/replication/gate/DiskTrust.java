package com.valmere.escrow.replication.gate;

import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.wire.TrustRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of the {@link RejoinGate}. A data directory is trusted while its marker file, which is written
 * once, has the change stamp that the trust record holds, and its log has reached the record that its progress file
 * names.
 *
 * <p>A copy over the existing files that keeps their times, as by {@code cp -a}, changes their metadata exactly as
 * {@code chown} does. But it leaves the progress file, whose name no earlier copy holds.
 */
public final class DiskTrust {
    private static final String TRUST_RECORD_FILE = "raft-seal";
    private static final String MARKER_FILE = "raft-marker";
    private static final String PROGRESS_DIRECTORY = "raft-progress";

    private final Disk disk;
    private final Disk progressDirectory;
    private final NodeId id;
    private @Nullable String progressFileName;

    /** Throws if the directory belongs to another node. */
    public DiskTrust(Disk disk, NodeId id) throws IOException {
        this.disk = disk;
        this.id = id;
        TrustRecord trustRecord = MessageFiles.readMessage(disk, TRUST_RECORD_FILE, TrustRecord.parser());
        if (trustRecord != null && !trustRecord.getNodeId().equals(id.toString())) {
            throw new IOException("the data directory belongs to " + trustRecord.getNodeId() + ", not to " + id);
        }
        this.progressDirectory = disk.openDirectory(PROGRESS_DIRECTORY);
    }

    /** Returns the node to which the directory belongs, or null if it has no trust record. */
    public static @Nullable NodeId findOwner(Disk disk) throws IOException {
        TrustRecord trustRecord = MessageFiles.readMessage(disk, TRUST_RECORD_FILE, TrustRecord.parser());
        return trustRecord == null ? null : NodeId.parse(trustRecord.getNodeId());
    }

    /** Returns whether this class writes the file at {@code path}, which is relative to the data directory. */
    public static boolean isOwnPath(String path) {
        return path.equals(TRUST_RECORD_FILE) || path.equals(MARKER_FILE) || path.startsWith(PROGRESS_DIRECTORY);
    }

    public static boolean isFormatted(Disk disk) {
        return disk.exists(TRUST_RECORD_FILE);
    }

    /**
     * Trusts a directory whose log is durable up to {@code recordNumber}. A trusted one changes its role atomically.
     */
    public void markTrusted(TrustRecord.Role role, long recordNumber) throws IOException {
        writeRecord(TrustRecord.newBuilder().setRole(role), recordNumber);
    }

    void markRefilling(int startTerm, long recordNumber) throws IOException {
        writeRecord(
                TrustRecord.newBuilder()
                        .setRole(TrustRecord.Role.ROLE_REFILLING)
                        .setRefillStartTerm(startTerm),
                recordNumber);
    }

    private void writeRecord(TrustRecord.Builder role, long recordNumber) throws IOException {
        recordProgress(recordNumber);
        progressDirectory.syncDirectory();
        if (!disk.exists(MARKER_FILE)) {
            try (DiskFile marker = disk.openFile(MARKER_FILE)) {
                // With content, the file is rewritten by every copy tool, and its metadata is synced.
                marker.write(0, ByteBuffer.wrap(new byte[] {'\n'}));
                marker.sync();
            }
        }
        TrustRecord trustRecord = role.setNodeId(id.toString())
                .setMarkerStamp(disk.getChangeStamp(MARKER_FILE))
                .build();
        MessageFiles.writeMessage(disk, TRUST_RECORD_FILE, trustRecord);
    }

    public void revokeTrust() throws IOException {
        disk.delete(MARKER_FILE);
        disk.syncDirectory();
    }

    /** Returns null unless the directory, whose log ends at {@code recordNumber}, is trusted. */
    public @Nullable TrustRecord findTrustRecord(long recordNumber) throws IOException {
        TrustRecord trustRecord = MessageFiles.readMessage(disk, TRUST_RECORD_FILE, TrustRecord.parser());
        if (trustRecord == null
                || !disk.exists(MARKER_FILE)
                || !trustRecord.getMarkerStamp().equals(disk.getChangeStamp(MARKER_FILE))) {
            return null;
        }
        boolean hasLostRecords = progressDirectory.listFiles().stream()
                .anyMatch(name -> name.matches("\\d{1,18}") && Long.parseLong(name) > recordNumber);
        return hasLostRecords ? null : trustRecord;
    }

    /** Names the progress file after the durable {@code recordNumber}. It is a lower bound, so it needs no sync. */
    void recordProgress(long recordNumber) throws IOException {
        String name = Long.toString(recordNumber);
        if (progressFileName == null) {
            progressDirectory.openFile(name).close();
            Directories.deleteFiles(progressDirectory, otherName -> !otherName.equals(name));
        } else if (!progressFileName.equals(name)) {
            progressDirectory.move(progressFileName, progressDirectory, name);
        }
        progressFileName = name;
    }
}
