package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistorySearch;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds operations in the extents of one store. Blocking and thread-safe. */
public final class OperationScanner {
    /** Ends a page early, which keeps its JSON below the network's message size. */
    public static final int MAX_PAGE_SIZE_BYTES = 12 << 20;

    /** The length of a JSON escape sequence. */
    private static final int MAX_CHARACTER_SIZE_BYTES = 6;

    private static final int MAX_LINE_SIZE_BYTES = 80 + Skus.MAX_LENGTH * MAX_CHARACTER_SIZE_BYTES;
    private static final int MAX_FIXED_FIELDS_SIZE_BYTES = 600;

    /** Each holds the decompressed columns of one block, a few MB. */
    private static final int MAX_SUSPENDED_SCAN_COUNT = 8;

    /** {@code hasMore} tells whether the extents hold an operation beyond the page. */
    public record OperationPage(List<RecordedOperation> operations, boolean hasMore) {}

    private record ScanKey(Extent extent, long afterPosition) {}

    private record SuspendedScan(
            BlockDecoder decoder, @Nullable RecordedOperation next) {}

    private final ArchiveStorage storage;

    /** A block decodes only from its start, so a page leaves its decoder for the next one. */
    private final SequencedMap<ScanKey, SuspendedScan> suspendedScans = new LinkedHashMap<>();

    public OperationScanner(ArchiveStorage storage) {
        this.storage = storage;
    }

    /** Returns an upper bound of the size of an operation's JSON. */
    public static int estimateSizeBytes(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        String operationText = switch (request.operation()) {
            case Operation.SupplierCharge charge -> charge.supplier();
            case Operation.VoidSale voidSale -> voidSale.original().till();
            case Operation.Return saleReturn
            when saleReturn.original() != null ->
                saleReturn.original().identity().till();
            case Operation.Delivery delivery
            when delivery.original() != null -> delivery.original().till();
            default -> "";
        };
        int characterCount = request.identity().till().length()
                + Objects.requireNonNullElse(request.reference(), "").length()
                + operationText.length();
        int lineCount = recorded.getLines().size()
                + countGiftCards(Objects.requireNonNullElse(recorded.voidedSale(), request.operation()))
                + recorded.foundLines().size()
                + (request.operation() instanceof Operation.Delivery delivery
                        ? delivery.pendingLines().size()
                        : 0);
        return MAX_FIXED_FIELDS_SIZE_BYTES
                + characterCount * MAX_CHARACTER_SIZE_BYTES
                + lineCount * MAX_LINE_SIZE_BYTES;
    }

    private static int countGiftCards(Operation operation) {
        return switch (operation) {
            case Operation.Sale sale -> sale.giftCards().size();
            case Operation.Return saleReturn -> saleReturn.giftCards().size();
            default -> 0;
        };
    }

    /** The page ends at {@code limit} operations, or with the one that reaches {@code maxSizeBytes}. */
    public OperationPage readPage(List<Extent> extents, long afterPosition, int limit, int maxSizeBytes)
            throws IOException {
        List<RecordedOperation> operations = new ArrayList<>();
        int sizeBytes = 0;
        for (Extent extent : extents) {
            SuspendedScan scan = resumeScan(extent, afterPosition);
            for (RecordedOperation recorded = scan.next();
                    recorded != null;
                    recorded = scan.decoder().readNext()) {
                if (operations.size() == limit || sizeBytes >= maxSizeBytes) {
                    long position = operations.isEmpty()
                            ? afterPosition
                            : operations.getLast().position();
                    suspendScan(new ScanKey(extent, position), new SuspendedScan(scan.decoder(), recorded));
                    return new OperationPage(operations, true);
                }
                operations.add(recorded);
                sizeBytes += estimateSizeBytes(recorded);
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

    /**
     * Returns the end of the last pruned extent that starts before {@code lastPosition}, or 0. It need not be the first extent:
     * a node that was behind appends its peer's pruned block to its own files. Call it after the read, which a prune may
     * overtake.
     */
    public long findPrunedPosition(List<Extent> extents, long lastPosition) throws IOException {
        long prunedPosition = 0;
        for (Extent extent : extents) {
            if (extent.afterPosition() >= lastPosition) {
                break;
            }
            if (storage.readHeader(extent).getIsPruned()) {
                prunedPosition = extent.lastPosition();
            }
        }
        return prunedPosition;
    }

    /**
     * Returns the void of {@code sale} as the only element, or an empty list. Recorded times cannot bound the search: a
     * sale's outcome does not age while its store is switched off, and a salvage appends voids of any age.
     */
    List<RecordedOperation> findVoid(List<Extent> extents, RecordedOperation sale) throws IOException {
        Operation expected = new Operation.VoidSale(sale.request().identity());
        HistorySearch search = new HistorySearch(storage, List.of(sale.request().identity()));
        for (Extent extent : extents) {
            if (extent.lastPosition() <= sale.position() || !search.mayHaveVoid(storage.readHeader(extent))) {
                continue;
            }
            BlockDecoder decoder = storage.openExtent(extent, sale.position());
            for (RecordedOperation later = decoder.readNext(); later != null; later = decoder.readNext()) {
                if (later.request().operation().equals(expected)) {
                    return List.of(later);
                }
            }
        }
        return List.of();
    }

    /** Visits the operations of {@link #listExtentsSince}. */
    public void scanSince(List<Extent> extents, long timeMs, Consumer<RecordedOperation> consumer) throws IOException {
        for (Extent extent : listExtentsSince(extents, timeMs)) {
            storage.openExtent(extent, 0).forEachRemaining(consumer);
        }
    }

    /** Returns the extents from the first that reaches {@code timeMs} on. Salvaged operations can make a later block older. */
    public List<Extent> listExtentsSince(List<Extent> extents, long timeMs) throws IOException {
        List<Extent> recentExtents = new ArrayList<>();
        boolean hasReachedTime = false;
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            hasReachedTime = hasReachedTime
                    || LongStream.of(readTimes(storage, extent)).anyMatch(recordedAtMs -> recordedAtMs >= timeMs);
            boolean hasRestart = !Generations.isSameGeneration(header.getAfterPosition(), header.getLastPosition());
            if (hasReachedTime || hasRestart) {
                recentExtents.add(extent);
            }
        }
        return recentExtents;
    }

    /** Decodes the block, because its header has only the first and the last time, and neither need be the latest. */
    public static long[] readTimes(ArchiveStorage storage, Extent extent) throws IOException {
        BlockHeader header = storage.readHeader(extent);
        if (header.getIsPruned()) {
            return new long[] {header.getLastTimeMs()};
        }
        LongStream.Builder timesMs = LongStream.builder();
        storage.openExtent(extent, 0).forEachRemaining(recorded -> timesMs.add(recorded.recordedAtMs()));
        return timesMs.build().toArray();
    }

    /** Returns the operations with these identities.  */
    public List<RecordedOperation> findOperations(List<Extent> extents, Set<Identity> identities) throws IOException {
        Set<Identity> missing = new HashSet<>(identities);
        HistorySearch search = new HistorySearch(storage, identities);
        List<RecordedOperation> found = new ArrayList<>();
        for (Extent extent : extents.reversed()) {
            if (missing.isEmpty()) {
                break;
            }
            if (search.mayHaveOperation(extent, storage.readHeader(extent))) {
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
