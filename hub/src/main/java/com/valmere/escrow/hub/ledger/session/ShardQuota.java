package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the memory that all stores together make a shard use. Unlike {@link StoreQuotas}, it counts a staged key at its
 * encoded size until the merge, because in a storm hundreds of stores stage keys that the shard knows already.
 */
public record ShardQuota(Sessions sessions, Settings settings, StoreQuotas storeQuotas) {
    private static final int REPORT_SIZE_BYTES = 512;

    /** A parsed message takes several times its encoded size. Only the sums stay encoded. */
    private static final int PARSED_SIZE_FACTOR = 8;

    static long getStagedSizeBytes(List<Report> reports) {
        long sizeBytes = 0;
        for (Report report : reports) {
            long sumsSizeBytes = report.getSums().getSerializedSize();
            sizeBytes += REPORT_SIZE_BYTES
                    + sumsSizeBytes
                    + PARSED_SIZE_FACTOR * (report.getSerializedSize() - sumsSizeBytes);
        }
        return sizeBytes;
    }

    /** Returns why the shard cannot take {@code report}, if it exceeds the limit. */
    public Optional<String> findExcess(Session session, Report report) {
        if (settings.isVersion1()) {
            return Optional.empty();
        }
        long limitBytes = settings.getValues().getShardMemoryLimitBytes();
        // The last quarter is reserved for stores below an equal share, so that faulty stores cannot cut off the
        // others.
        boolean exceedsShare = session.getRetainedSizeBytes() > limitBytes / sessions.getOpenStoreCount();
        long freeBytes =
                Math.max(0, limitBytes - (exceedsShare ? limitBytes / 4 : 0) - sessions.getRetainedSizeBytes());
        boolean fits = report.getIsPartial()
                ? getStagedSizeBytes(List.of(report)) <= freeBytes
                : canMerge(session, report, freeBytes);
        return fits
                ? Optional.empty()
                : Optional.of(
                        "all stores use " + sessions.getRetainedSizeBytes() + " bytes of this shard, this one uses "
                                + session.getRetainedSizeBytes() + ", and shard_memory_limit_bytes is " + limitBytes);
    }

    private boolean canMerge(Session session, Report finalReport, long freeBytes) {
        List<Report> reports = new ArrayList<>(session.getReportCursor().getStagedReports());
        long availableBytes = freeBytes + getStagedSizeBytes(reports);
        reports.add(finalReport);
        long keyCount = 0;
        for (Report report : reports) {
            keyCount += report.getSums().getKeyCount();
            availableBytes -= (long) report.getIntentsCount() * StoreQuotas.BALANCE_SIZE_BYTES;
            for (SupplierCharge charge : report.getSupplierChargesList()) {
                availableBytes -= StoreQuotas.getSizeBytes(charge);
            }
        }
        // Keys are looked up only near the limit.
        return keyCount * StoreQuotas.BALANCE_SIZE_BYTES <= availableBytes
                || reports.stream().mapToLong(storeQuotas::countUnknownKeys).sum() * StoreQuotas.BALANCE_SIZE_BYTES
                        <= availableBytes;
    }
}
