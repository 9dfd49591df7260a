package com.valmere.escrow.hub.discrepancy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link FinderCheckpoint} on disk: a version byte, the message's CRC-32C, and the message. Blocking. */
record CheckpointFile(Disk directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointFile.class);
    private static final String FILE_NAME = "reversals.checkpoint";
    private static final int PREFIX_SIZE_BYTES = 1 + Integer.BYTES;

    /** Returns the empty checkpoint if the file is absent or corrupt, lacks evicted entries, or covers history that {@code storage} lacks. */
    FinderCheckpoint readCheckpoint(ArchiveStorage storage) {
        if (!directory.exists(FILE_NAME)) {
            return FinderCheckpoint.getDefaultInstance();
        }
        try (DiskFile file = directory.openFile(FILE_NAME)) {
            FinderCheckpoint checkpoint = parseCheckpoint(ByteBuffer.wrap(DiskFiles.readAllBytes(file)));
            if (checkpoint.getExcessReturnsList().stream().anyMatch(excess -> excess.getIncompleteStore() != 0)) {
                throw new IOException("an earlier release discarded some of its reversals");
            }
            if (OverflowReversals.hasPages(checkpoint) && !checkpoint.getHasPageLevels()) {
                throw new IOException("an earlier release moved the reversals of full pages to the overflow");
            }
            for (FinderCheckpoint.Backlog backlog : checkpoint.getBacklogsList()) {
                if (backlog.getSearchedPosition() > storage.getPosition(backlog.getStore())) {
                    throw new IOException("the archive lacks position " + backlog.getSearchedPosition() + " of store "
                            + backlog.getStore());
                }
            }
            return checkpoint;
        } catch (IOException e) {
            LOGGER.warn("Ignoring {}, so the archive will be scanned again: {}", FILE_NAME, e.getMessage());
            return FinderCheckpoint.getDefaultInstance();
        }
    }

    /** Returns once {@code checkpoint} is durable. */
    void writeCheckpoint(FinderCheckpoint checkpoint) throws IOException {
        ByteString message = checkpoint.toByteString();
        ByteBuffer content = ByteBuffer.allocate(PREFIX_SIZE_BYTES + message.size())
                .put((byte) FormatVersion.V2)
                .putInt(Checksums.computeChecksum(message));
        message.copyTo(content);
        DiskFiles.replaceFile(directory, FILE_NAME, FILE_NAME + ".tmp", file -> file.write(0, content.flip()));
    }

    private static FinderCheckpoint parseCheckpoint(ByteBuffer content) throws IOException {
        if (content.remaining() < PREFIX_SIZE_BYTES || content.get() != FormatVersion.V2) {
            throw new IOException("the file has no prefix of version " + FormatVersion.V2);
        }
        int expectedChecksum = content.getInt();
        if (Checksums.computeChecksum(content) != expectedChecksum) {
            throw new IOException("checksum mismatch");
        }
        return FinderCheckpoint.parseFrom(content);
    }
}
