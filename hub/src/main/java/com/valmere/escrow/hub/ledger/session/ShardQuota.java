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

    /** A parsed message takes several times its encoded size. Only the sums and the request hashes keep theirs. */
    private static final int PARSED_SIZE_FACTOR = 8;

    /** A key, borrow or intent of a report causes up to about four directives for its store. */
    private static final int DIRECTIVE_BYTES_PER_ENTRY = 4 * StoreQuotas.DIRECTIVE_SIZE_BYTES;

    static long getStagedSizeBytes(List<Report> reports) {
        long sizeBytes = 0;
        for (Report report : reports) {
            long sumsSizeBytes =
                    report.getSums().getSerializedSize() + (long) report.getRequestHashesCount() * Integer.BYTES;
            sizeBytes += REPORT_SIZE_BYTES
                    + sumsSizeBytes
                    + PARSED_SIZE_FACTOR * (report.getSerializedSize() - sumsSizeBytes);
        }
        return sizeBytes;
    }

    /** Returns why the shard cannot take {@code report}, if it exceeds the limit. */
    public Optional<String> findExcess(Session session, Report report) {

        if (addsExcessDirectives(session, report)) {
            return Optional.of("the store's unacknowledged directives use "
                    + session.getDirectives().getSizeBytes()
                    + " bytes, which store_memory_limit_bytes or its share of shard_memory_limit_bytes does not allow");
        }
        long limitBytes = settings.getValues().getShardMemoryLimitBytes();
        long freeBytes = computeFreeBytes(session);
        boolean fits = report.getIsPartial()
                ? getStagedSizeBytes(List.of(report)) <= freeBytes
                : canMerge(session, report, freeBytes);
        return fits
                ? Optional.empty()
                : Optional.of(
                        "all stores use " + sessions.getRetainedSizeBytes() + " bytes of this shard, this one uses "
                                + session.getMemory().getRetainedSizeBytes() + ", and shard_memory_limit_bytes is "
                                + limitBytes);
    }

    /** Returns whether further accounts and gift cards, which stay for ever, would soon make the shard refuse the store's reports. */
    public boolean isMemoryLow(Session session) {
        long storeLimitBytes = settings.getStoreMemoryLimitBytes();
        return session.getMemory().getRetainedSizeBytes() > storeLimitBytes - storeLimitBytes / 8
                || computeFreeBytes(session) < settings.getValues().getShardMemoryLimitBytes() / 16;
    }

    private long computeFreeBytes(Session session) {
        long limitBytes = settings.getValues().getShardMemoryLimitBytes();
        // The last quarter is reserved for stores below an equal share, so that faulty stores cannot cut off the
        // others.
        boolean exceedsShare =
                session.getMemory().getRetainedSizeBytes() > limitBytes / Math.max(1, sessions.getOpenStoreCount());
        // Directives count only against large stores, so that those of faulty stores cannot take that quarter either.
        long unavailableBytes = limitBytes / 4 + sessions.getDirectiveSizeBytes();
        return Math.max(0, limitBytes - (exceedsShare ? unavailableBytes : 0) - sessions.getRetainedSizeBytes());
    }

    /** Call it before the merge of a report that {@link #findExcess} has accepted. */
    public void recordReport(Session session, Report report) {
        session.getMemory().setDirectiveGrowthBytes(estimateDirectiveGrowthBytes(session, report));
    }

    /**
     * Bounds the store's undo log by a quarter of its memory limit. Once all undo logs together exceed a quarter of the shard's limit,
     * the bound is an equal share of that. Refusing the report instead would stop a store whenever the archive is down.
     */
    public void truncateUndoLog(Session session) {
        long maxSizeBytes = settings.getStoreMemoryLimitBytes() / 4;
        long maxTotalBytes = settings.getValues().getShardMemoryLimitBytes() / 4;
        if (sessions.getUndoLogSizeBytes() > maxTotalBytes) {
            maxSizeBytes = Math.min(maxSizeBytes, maxTotalBytes / sessions.getOpenStoreCount());
        }
        session.getReportCursor().getUndoLog().truncateTo(maxSizeBytes);
    }

    /** An import can leave a store too many directives, so the store is refused only once its own reports keep adding more. */
    private boolean addsExcessDirectives(Session session, Report report) {
        long shareBytes = settings.getValues().getShardMemoryLimitBytes() / sessions.getOpenStoreCount();
        return estimateDirectiveGrowthBytes(session, report)
                > Math.max(
                        session.getMemory().getDirectiveGrowthBytes(),
                        Math.min(shareBytes, settings.getStoreMemoryLimitBytes()));
    }

    /** Returns {@link SessionMemory#getDirectiveGrowthBytes} after {@code report}: 0 if that leaves the directives within their limit. */
    private long estimateDirectiveGrowthBytes(Session session, Report report) {
        if (report.getIsPartial()) {
            return session.getMemory().getDirectiveGrowthBytes();
        }
        DirectiveQueue directives = session.getDirectives();
        if (!isExcessive(directives.getSizeBytes())) {
            return 0;
        }
        long freedBytes =
                directives.getFreedSizeBytes(report.getAppliedDirective(), report.getEpoch() > session.getEpoch());
        long entryCount = (long) session.getReportCursor().getStagedEntryCount()
                + report.getSums().getKeyCount()
                + report.getSums().getObservationsCount()
                + report.getIntentsCount()
                + report.getBorrowsCount();
        return isExcessive(directives.getSizeBytes() - freedBytes)
                ? Math.max(
                        0,
                        session.getMemory().getDirectiveGrowthBytes()
                                + entryCount * DIRECTIVE_BYTES_PER_ENTRY
                                - freedBytes)
                : 0;
    }

    private boolean isExcessive(long directiveSizeBytes) {
        long limitBytes = settings.getValues().getShardMemoryLimitBytes();
        return directiveSizeBytes > settings.getStoreMemoryLimitBytes()
                || (directiveSizeBytes > limitBytes / sessions.getOpenStoreCount()
                        && sessions.getRetainedSizeBytes() + sessions.getDirectiveSizeBytes()
                                > limitBytes - limitBytes / 4);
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
