package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.wire.TransferOperation;
import com.valmere.escrow.hub.wire.TransferPart;
import com.valmere.escrow.hub.wire.TransferSide;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.protocol.TransferLink;
import com.valmere.escrow.protocol.wire.TransferBooking;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/** Derives the index's rows of transfers, and sums consecutive rows into one {@link TransferPart}. Not thread-safe. */
final class TransferSides {
    /** Ends a part at the next transfer, which keeps a message below the network's limit. */
    private static final int MAX_PART_SIZE_BYTES = 256 << 10;

    private static final int MAX_LISTED_OPERATION_COUNT = 20;

    private record SideKey(int store, TransferLink link) {}

    private final Map<SideKey, TransferSide.Builder> sideByKey = new LinkedHashMap<>();
    private final TransferPart.Builder part = TransferPart.newBuilder();
    private long lastHash;
    private long sizeBytes;

    static TransferSide createRow(int store, TransferBooking booking, RecordedOperation recorded) {
        return createPrunedRow(store, booking).toBuilder()
                .setFirstTimeMs(recorded.recordedAtMs())
                .setLastTimeMs(recorded.recordedAtMs())
                .addOperations(TransferOperation.newBuilder()
                        .setStore(store)
                        .setTill(recorded.request().identity().till())
                        .setSequence(recorded.request().identity().sequence())
                        .setType(
                                OperationType.of(recorded.request().operation()).getApiName()))
                .build();
    }

    /** Returns a row without an operation and a time. It replaces the row of a pruned operation. */
    static TransferSide createPrunedRow(int store, TransferBooking booking) {
        TransferSide.Builder side = TransferSide.newBuilder()
                .setTransferHash(
                        computeTransferHash(store, new TransferLink(booking.getOtherStore(), booking.getReference())))
                .setStore(store)
                .setOtherStore(booking.getOtherStore())
                .setReference(booking.getReference());
        for (int index = 0; index < Math.min(booking.getItemKeysCount(), booking.getOutflowsCount()); index++) {
            addOutflow(side, booking.getItemKeys(index), booking.getOutflows(index));
        }
        return side.build();
    }

    /** Takes rows in the order of their keys. Returns false, and ignores {@code row}, if the part is full. */
    boolean tryAddRow(TransferSide row) {
        if (sizeBytes >= MAX_PART_SIZE_BYTES && row.getTransferHash() != lastHash) {
            part.setLastHash(lastHash);
            return false;
        }
        lastHash = row.getTransferHash();
        sizeBytes += row.getSerializedSize();
        SideKey key = new SideKey(row.getStore(), new TransferLink(row.getOtherStore(), row.getReference()));
        TransferSide.Builder side = sideByKey.putIfAbsent(key, row.toBuilder());
        if (side != null) {
            row.getOutflowsMap().forEach((itemKey, quantity) -> addOutflow(side, itemKey, quantity));
            if (side.getOperationsCount() == 0) {
                side.setFirstTimeMs(row.getFirstTimeMs());
            }
            side.setLastTimeMs(Math.max(side.getLastTimeMs(), row.getLastTimeMs()))
                    .addAllOperations(row.getOperationsList());
            if (side.getOperationsCount() > MAX_LISTED_OPERATION_COUNT) {
                side.removeOperations(0);
            }
        }
        return true;
    }

    TransferPart.Builder createPart() {
        sideByKey.values().forEach(part::addSides);
        return part;
    }

    private static void addOutflow(TransferSide.Builder side, long itemKey, long quantity) {
        long sum = side.getOutflowsOrDefault(itemKey, 0) + quantity;
        if (sum == 0) {
            side.removeOutflows(itemKey);
        } else {
            side.putOutflows(itemKey, sum);
        }
    }

    /** Returns a positive value of at most 2^62, which fits a cursor. */
    private static long computeTransferHash(int store, TransferLink link) {
        String name =
                Math.min(store, link.otherStore()) + " " + Math.max(store, link.otherStore()) + " " + link.reference();
        return (ByteBuffer.wrap(Sha256.computeDigest(name)).getLong() >>> 2) + 1;
    }
}
