package com.valmere.escrow.hub.archive.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PrunedVoid;
import com.valmere.escrow.protocol.wire.TransferBooking;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the identities of archived operations, which outlast the operations themselves. Blocking and thread-safe. */
public final class ArchivedIdentities {
    private ArchivedIdentities() {}

    public static IdentitySet readIdentities(ArchiveStorage storage, List<Extent> extents) throws IOException {
        IdentitySet identities = new IdentitySet();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            if (!tryReadRequests(storage, extent, header, request -> identities.addIdentity(request.identity()))) {
                identities.addHeader(header);
            }
        }
        return identities;
    }

    /** Returns the voids of {@code extent} that found no sale, also after a prune. */
    public static List<PrunedVoid> readUnmatchedVoids(ArchiveStorage storage, Extent extent) throws IOException {
        BlockHeader header = storage.readHeader(extent);
        if (header.hasIndex() && !header.getIndex().getHasUnmatchedVoid()) {
            return header.getPrunedVoidsList();
        }
        Block block = storage.readBlock(extent);
        List<PrunedVoid> voids = new ArrayList<>(block.getHeader().getPrunedVoidsList());
        if (BlockDecoder.hasUnmatchedVoid(block)) {
            new BlockDecoder(block, extent.afterPosition(), extent.lastPosition()).forEachRemaining(recorded -> {
                if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                        && recorded.isUnmatchedVoid()) {
                    voids.add(createPrunedVoid(original)
                            .setRecordedAtMs(recorded.recordedAtMs())
                            .build());
                }
            });
        }
        return voids;
    }

    private static List<PrunedVoid> readUndoneSales(ArchiveStorage storage, Extent extent, BlockHeader header)
            throws IOException {
        List<PrunedVoid> sales = new ArrayList<>();
        if (header.getReversalCount() > 0) {
            storage.openExtent(extent, 0).forEachRemaining(recorded -> {
                if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                        && !recorded.isUnmatchedVoid()) {
                    sales.add(createPrunedVoid(original).build());
                }
            });
        }
        return sales;
    }

    private static List<TransferBooking> readTransfers(ArchiveStorage storage, Extent extent, BlockHeader header)
            throws IOException {
        List<TransferBooking> bookings = new ArrayList<>();
        tryReadOperations(
                storage,
                extent,
                header,
                recorded -> TransferLink.findBooking(recorded).ifPresent(bookings::add));
        return bookings;
    }

    private static PrunedVoid.Builder createPrunedVoid(Identity original) {
        return PrunedVoid.newBuilder().setTill(original.till()).setSequence(original.sequence());
    }

    /** Returns the header of {@code extent}, with the {@code undone_sales}, {@code pruned_voids} and {@code pruned_transfers} that a prune keeps. */
    static BlockHeader readHeaderForPrune(ArchiveStorage storage, Extent extent) throws IOException {
        BlockHeader header = storage.readHeader(extent);
        try {
            return header.toBuilder()
                    .clearIndex()
                    .clearOpenOrders()
                    .clearPrunedVoids()
                    .addAllPrunedVoids(readUnmatchedVoids(storage, extent))
                    .addAllUndoneSales(readUndoneSales(storage, extent, header))
                    .addAllPrunedTransfers(readTransfers(storage, extent, header))
                    .build();
        } catch (MalformedBlockException | InvalidProtocolBufferException _) {
            // As in tryReadRequests, a malformed block with valid checksums must not prevent the prune.
            return header;
        }
    }

    /** Returns false if the block of {@code extent} is pruned or malformed, so that {@code visitor} has not received every request. */
    static boolean tryReadRequests(
            ArchiveStorage storage, Extent extent, BlockHeader header, Consumer<TillRequest> visitor)
            throws IOException {
        return tryReadOperations(storage, extent, header, recorded -> visitor.accept(recorded.request()));
    }

    static boolean tryReadOperations(
            ArchiveStorage storage, Extent extent, BlockHeader header, Consumer<RecordedOperation> visitor)
            throws IOException {
        if (header.getIsPruned()) {
            return false;
        }
        try {
            storage.openExtent(extent, 0).forEachRemaining(visitor);
            return true;
        } catch (MalformedBlockException _) {
            // The block's checksums are valid, so no repair will replace it, and every retry would fail.
            return false;
        }
    }
}
