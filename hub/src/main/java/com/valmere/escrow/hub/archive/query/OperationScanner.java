package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds operations in the extents of one store. Blocking and thread-safe. */
public final class OperationScanner {
    /** Ends a page early, which keeps its JSON below the network's message size. */
    static final int MAX_PAGE_LINE_COUNT = 25_000;

    /** Each holds the decompressed columns of one block, a few MB. */
    private static final int MAX_SUSPENDED_SCAN_COUNT = 8;

    /** {@code hasMore} tells whether the extents hold an operation beyond the page. */
    record OperationPage(List<RecordedOperation> operations, boolean hasMore) {}

    private record ScanKey(Extent extent, long afterPosition) {}

    private record SuspendedScan(
            BlockDecoder decoder, @Nullable RecordedOperation next) {}

    private final ArchiveStorage storage;

    /** A block decodes only from its start, so a page leaves its decoder for the next one. */
    private final SequencedMap<ScanKey, SuspendedScan> suspendedScans = new LinkedHashMap<>();

    public OperationScanner(ArchiveStorage storage) {
        this.storage = storage;
    }

    /** Returns the lines of an operation, or of the sale that it voids. */
    public static List<Line> getLines(RecordedOperation recorded) {
        return switch (recorded.request().operation()) {
            case Operation.Sale sale -> sale.lines();
            case Operation.VoidSale _ ->
                recorded.voidedSale() == null
                        ? List.of()
                        : recorded.voidedSale().lines();
            case Operation.Return saleReturn -> saleReturn.lines();
            case Operation.Delivery delivery -> delivery.lines();
            case Operation.WriteOff writeOff -> writeOff.lines();
            case Operation.AccountSignup _, Operation.GiftCardIssue _, Operation.SupplierCharge _ -> List.of();
        };
    }

    OperationPage readPage(List<Extent> extents, long afterPosition, int limit) throws IOException {
        List<RecordedOperation> operations = new ArrayList<>();
        int lineCount = 0;
        for (Extent extent : extents) {
            SuspendedScan scan = resumeScan(extent, afterPosition);
            for (RecordedOperation recorded = scan.next();
                    recorded != null;
                    recorded = scan.decoder().readNext()) {
                if (operations.size() == limit || lineCount >= MAX_PAGE_LINE_COUNT) {
                    long position = operations.isEmpty()
                            ? afterPosition
                            : operations.getLast().position();
                    suspendScan(new ScanKey(extent, position), new SuspendedScan(scan.decoder(), recorded));
                    return new OperationPage(operations, true);
                }
                operations.add(recorded);
                lineCount += getLines(recorded).size();
            }
        }
        return new OperationPage(operations, false);
    }

    private SuspendedScan resumeScan(Extent extent, long afterPosition) throws IOException {
        synchronized (suspendedScans) {
            SuspendedScan scan = suspendedScans.remove(new ScanKey(extent, afterPosition));
            if (scan != null) {
                return scan;
            }
        }
        BlockDecoder decoder = storage.openExtent(extent, afterPosition);
        return new SuspendedScan(decoder, decoder.readNext());
    }

    private void suspendScan(ScanKey key, SuspendedScan scan) {
        synchronized (suspendedScans) {
            suspendedScans.putLast(key, scan);
            if (suspendedScans.size() > MAX_SUSPENDED_SCAN_COUNT) {
                suspendedScans.pollFirstEntry();
            }
        }
    }

    /** Returns the operations with these identities. It decodes only blocks whose header admits one of them. */
    public List<RecordedOperation> findOperations(List<Extent> extents, Set<Identity> identities) throws IOException {
        Set<Identity> missing = new HashSet<>(identities);
        List<RecordedOperation> found = new ArrayList<>();
        for (Extent extent : extents.reversed()) {
            if (missing.isEmpty()) {
                break;
            }
            BlockHeader header = storage.readHeader(extent);
            if (missing.stream().anyMatch(identity -> Block.mayContain(header, identity))) {
                BlockDecoder decoder = storage.openExtent(extent, 0);
                for (RecordedOperation recorded = decoder.readNext();
                        recorded != null && !missing.isEmpty();
                        recorded = decoder.readNext()) {
                    if (missing.remove(recorded.request().identity())) {
                        found.add(recorded);
                    }
                }
            }
        }
        return found;
    }
}
