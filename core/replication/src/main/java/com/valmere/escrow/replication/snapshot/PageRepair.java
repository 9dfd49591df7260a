package com.valmere.escrow.replication.snapshot;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines two copies of a state file that are damaged in different pages. The file's own checksums decide, so a wrong
 * combination is never accepted. Blocking.
 */
final class PageRepair {
    /** Each combination of the differing pages costs one verification of the file. */
    private static final int MAX_DIFFERING_PAGE_COUNT = 6;

    private record Page(long offset, byte[] ownBytes, byte[] otherBytes) {}

    private PageRepair() {}

    /** Returns the description of the repaired and synced {@code file}, or null after leaving it as it was. */
    static @Nullable SnapshotFile repairFile(
            SnapshotFile description, DiskFile file, DiskFile otherCopy, StateFileVerifier verifier)
            throws IOException {
        long sizeBytes = description.getSizeBytes();
        List<Page> pages = listDifferingPages(file, otherCopy, Math.min(sizeBytes, otherCopy.getSize()));
        if (pages.size() > MAX_DIFFERING_PAGE_COUNT) {
            return null;
        }
        for (int selection = 1; selection < 1 << pages.size(); selection++) {
            writePages(file, pages, selection);
            try {
                verifier.verifyFile(description.getName(), file, 0, sizeBytes);
            } catch (CorruptStateException _) {
                continue;
            }
            file.sync();
            SnapshotFile empty =
                    SnapshotFile.newBuilder().setName(description.getName()).build();
            return Blocks.extendDescription(file, empty, sizeBytes, Blocks.allocateBuffer(sizeBytes));
        }
        writePages(file, pages, 0);
        file.sync();
        return null;
    }

    private static List<Page> listDifferingPages(DiskFile file, DiskFile otherCopy, long endOffset) throws IOException {
        List<Page> pages = new ArrayList<>();
        for (long offset = 0;
                offset < endOffset && pages.size() <= MAX_DIFFERING_PAGE_COUNT;
                offset += DiskFiles.PAGE_SIZE_BYTES) {
            int sizeBytes = (int) Math.min(DiskFiles.PAGE_SIZE_BYTES, endOffset - offset);
            byte[] ownBytes = DiskFiles.readIntactBytes(file, offset, sizeBytes);
            byte[] otherBytes = DiskFiles.readIntactBytes(otherCopy, offset, sizeBytes);
            if (!Arrays.equals(ownBytes, otherBytes)) {
                pages.add(new Page(offset, ownBytes, otherBytes));
            }
        }
        return pages;
    }

    /** @param selection has a bit for each page that is taken from the other copy */
    private static void writePages(DiskFile file, List<Page> pages, int selection) throws IOException {
        for (int i = 0; i < pages.size(); i++) {
            Page page = pages.get(i);
            file.write(page.offset(), ByteBuffer.wrap((selection >> i & 1) == 1 ? page.otherBytes() : page.ownBytes()));
        }
    }
}
