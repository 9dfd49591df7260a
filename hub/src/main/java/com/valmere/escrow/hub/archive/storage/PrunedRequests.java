package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.RequestHashes;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What one pruned block shows of its deleted requests: all identities, and hashes of the latest requests. Immutable. */
public final class PrunedRequests {
    /** Bounds the hashes of a pruned block to about 130,000. */
    static final int MAX_HASHES_SIZE_BYTES = 512 << 10;

    private final IdentitySet identities = new IdentitySet();
    private final List<IdentitySet> hashedIdentities = new ArrayList<>();
    private final IntSet hashes = new IntOpenHashSet();
    private final Set<Identity> undoneSales = new HashSet<>();
    private final Set<Identity> openOrders = new HashSet<>();
    private final boolean hasAllUndoneSales;

    public PrunedRequests(BlockHeader prunedHeader) throws IOException {
        ArchivedOrders.parsePrunedOrders(prunedHeader).forEach(order -> openOrders.add(OpenOrders.getIdentity(order)));
        identities.addHeader(prunedHeader);
        prunedHeader
                .getUndoneSalesList()
                .forEach(sale -> undoneSales.add(new Identity(sale.getTill(), sale.getSequence())));
        hasAllUndoneSales = prunedHeader.getUndoneSalesCount() < BlockEncoder.MAX_UNDONE_SALE_COUNT;
        for (RequestHashes block : prunedHeader.getPrunedRequestsList()) {
            hashedIdentities.add(IdentitySet.parse(block.getFirstIdentities()));
            hashes.addAll(block.getHashesList());
        }
    }

    /** Returns the {@code BlockHeader.pruned_requests} of the block that replaces {@code extents}. Blocking. */
    static List<RequestHashes> readHashes(ArchiveStorage storage, List<Extent> extents) throws IOException {
        IdentitySet earlierIdentities = new IdentitySet();
        List<RequestHashes> blocks = new ArrayList<>();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            List<TillRequest> requests = new ArrayList<>();
            if (ArchivedIdentities.tryReadRequests(storage, extent, header, requests::add)) {
                blocks.add(hashRequests(requests, earlierIdentities));
            } else {
                // This block may have further requests under the identities of the earlier ones, and the reverse.
                blocks.clear();
                if (extent.equals(extents.getFirst())
                        || (header.hasHashedAfterPosition()
                                && header.getHashedAfterPosition()
                                        <= extents.getFirst().afterPosition())) {
                    blocks.addAll(header.getPrunedRequestsList());
                }
                earlierIdentities.addHeader(header);
            }
            while (blocks.stream().mapToInt(RequestHashes::getSerializedSize).sum() > MAX_HASHES_SIZE_BYTES) {
                blocks.removeFirst();
            }
        }
        return blocks;
    }

    private static RequestHashes hashRequests(List<TillRequest> requests, IdentitySet earlierIdentities) {
        RequestHashes.Builder block = RequestHashes.newBuilder();
        IdentitySet firstIdentities = new IdentitySet();
        for (TillRequest request : requests) {
            if (!earlierIdentities.mayContain(request.identity())) {
                earlierIdentities.addIdentity(request.identity());
                firstIdentities.addIdentity(request.identity());
            }
            block.addHashes(computeHash(request));
        }
        return block.setFirstIdentities(firstIdentities.toByteString()).build();
    }

    /**
     * Returns false only if none of {@code blocks} ever had {@code request}. The sequences of replacements' voids are hashes, of which a long
     * history keeps only a superset, so such a void also needs its order to be pruned and closed.
     */
    public static boolean mayContain(List<PrunedRequests> blocks, TillRequest request) {
        if (request.identity().till().equals(Identity.REPLACEMENT_TILL)
                && request.operation() instanceof Operation.VoidSale(Identity order)
                && blocks.stream()
                        .noneMatch(block -> block.identities.mayContain(order) && !block.openOrders.contains(order))) {
            return false;
        }
        return blocks.stream().anyMatch(block -> block.mayContain(request));
    }

    /** Returns false only if the block never had {@code request}. */
    public boolean mayContain(TillRequest request) {
        return lacksHash(request.identity())
                || (identities.mayContain(request.identity()) && hashes.contains(computeHash(request)));
    }

    /** Returns whether the block may have had a request under {@code identity} of which it has no hash. */
    public boolean lacksHash(Identity identity) {
        return identities.mayContain(identity)
                && hashedIdentities.stream().noneMatch(hashed -> hashed.mayContain(identity));
    }

    /**
     * Returns whether the effect of a salvaged void of {@code original} needs deleted operations: another void of it, or its lines.
     *
     * @param hasLines whether the void found its original, and so has those lines
     */
    public boolean isVoidUndecidable(Identity original, boolean hasLines) {
        return identities.mayContain(original)
                && !undoneSales.contains(original)
                && (!hasLines || (!openOrders.contains(original) && (!hasAllUndoneSales || lacksHash(original))));
    }

    private static int computeHash(TillRequest request) {
        return (int) OperationFingerprints.computeRequestHash(request);
    }
}
