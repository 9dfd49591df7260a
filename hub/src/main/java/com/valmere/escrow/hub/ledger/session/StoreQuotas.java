package com.valmere.escrow.hub.ledger.session;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the memory that one store can make a shard use: its staged reports, the accounts and gift cards that it has
 * created or parked, its unfinished external actions, and its unacknowledged directives. A report beyond the limit is
 * refused whole, so the store keeps its operations until an operator raises the limit. All sizes are estimates.
 */
public record StoreQuotas(EscrowTable table, Settings settings) {
    public static final int BALANCE_SIZE_BYTES = 128;
    static final int DIRECTIVE_SIZE_BYTES = 256;

    private static final int MESSAGE_SIZE_BYTES = 512;
    private static final int BORROW_SIZE_BYTES = 80;

    public static long getSizeBytes(ExternalAction action) {
        return getSizeBytes(action.getSupplierCharge());
    }

    /** Returns what the well-formed {@code reports} add to their store's usage, at most. */
    public long estimateGrowthBytes(List<Report> reports, Session session) {
        long sizeBytes = 0;
        long keyCount = 0;
        for (Report report : reports) {
            sizeBytes += getSizeBytes(report);
            keyCount += report.getSums().getKeyCount();
        }
        // Far from the limit, every key is counted as unknown, so that an ordinary report needs no lookups.
        long maxSizeBytes = sizeBytes + keyCount * BALANCE_SIZE_BYTES;
        return session.getMemory().getUsageBytes() + maxSizeBytes <= settings.getStoreMemoryLimitBytes() / 4
                ? maxSizeBytes
                : sizeBytes + reports.stream().mapToLong(this::countUnknownKeys).sum() * BALANCE_SIZE_BYTES;
    }

    private static long getSizeBytes(Report report) {
        long sizeBytes = (long) report.getIntentsCount() * (BALANCE_SIZE_BYTES + DIRECTIVE_SIZE_BYTES);
        for (SupplierCharge charge : report.getSupplierChargesList()) {
            sizeBytes += getSizeBytes(charge);
        }
        if (report.getIsPartial()) {
            sizeBytes += report.getTransferBlocksList().stream()
                    .mapToLong(ByteString::size)
                    .sum();
            sizeBytes += MESSAGE_SIZE_BYTES
                    + report.getSums().getSerializedSize()
                    + (long) report.getRequestHashesCount() * Integer.BYTES
                    + (long) report.getBorrowsCount() * BORROW_SIZE_BYTES;
        }
        return sizeBytes;
    }

    /** Returns why the store may not use {@code growthBytes} more, if that exceeds its limit. */
    public Optional<String> findExcess(Session session, long growthBytes) {
        long usageBytes = session.getMemory().getUsageBytes() + growthBytes;
        return growthBytes == 0 || usageBytes <= settings.getStoreMemoryLimitBytes()
                ? Optional.empty()
                : Optional.of(
                        "the store would use " + usageBytes + " bytes of this shard, and store_memory_limit_bytes is "
                                + settings.getStoreMemoryLimitBytes());
    }

    long countUnknownKeys(Report report) {
        long[] count = {0};
        KeySumsReader.forEach(report.getSums(), sum -> count[0] += table.find(sum.key) == null ? 1 : 0);
        return count[0];
    }

    static long getSizeBytes(SupplierCharge charge) {
        return MESSAGE_SIZE_BYTES + 2L * charge.getSerializedSize();
    }
}
