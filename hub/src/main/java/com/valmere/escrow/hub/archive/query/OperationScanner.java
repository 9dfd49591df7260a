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
import java.util.List;
import java.util.Set;

/** Finds operations in the extents of one store. Blocking and thread-safe. */
public final class OperationScanner {
    /** Ends a page early, which keeps its JSON below the network's message size. */
    static final int MAX_PAGE_LINE_COUNT = 25_000;

    /** {@code hasMore} tells whether the extents hold an operation beyond the page. */
    record OperationPage(List<RecordedOperation> operations, boolean hasMore) {}

    private final ArchiveStorage storage;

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
            BlockDecoder decoder = storage.openExtent(extent, afterPosition);
            for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                if (operations.size() == limit || lineCount >= MAX_PAGE_LINE_COUNT) {
                    return new OperationPage(operations, true);
                }
                operations.add(recorded);
                lineCount += getLines(recorded).size();
            }
        }
        return new OperationPage(operations, false);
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
                storage.openExtent(extent, 0).forEachRemaining(recorded -> {
                    if (missing.remove(recorded.request().identity())) {
                        found.add(recorded);
                    }
                });
            }
        }
        return found;
    }
}
