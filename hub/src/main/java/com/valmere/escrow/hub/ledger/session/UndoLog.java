package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.wire.UnconfirmedReport;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * The sums of a store's latest reports, until the store confirms that their range is archived. If the store is lost before that, a
 * salvage reads from them what the balances include beyond the history. The entries are consecutive, and end at the cursor.
 */
public final class UndoLog {
    private static final int ENTRY_SIZE_BYTES = 256;
    private static final int MAX_PAGE_SIZE_BYTES = 512 << 10;

    private final ArrayDeque<UnconfirmedReport> entries = new ArrayDeque<>();
    private final LongConsumer sizeListener;
    private long sizeBytes;

    /** @param sizeListener gets each change of {@link #getSizeBytes} */
    UndoLog(LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    public OptionalLong findStartPosition() {
        return entries.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(entries.getFirst().getStartPosition());
    }

    public void addReport(Report report) {
        if (report.getEndPosition() > report.getStartPosition()) {
            addEntry(UnconfirmedReport.newBuilder()
                    .setStartPosition(report.getStartPosition())
                    .setEndPosition(report.getEndPosition())
                    .setEndHash(report.getEndHash())
                    .setSums(report.getSums())
                    .addAllRequestHashes(report.getRequestHashesList())
                    .addAllTransferBlocks(report.getTransferBlocksList())
                    .build());
        }
    }

    void addEntry(UnconfirmedReport entry) {
        entries.addLast(entry);
        addSize(entry, 1);
    }

    public boolean hasEntryThrough(long position) {
        return !entries.isEmpty() && entries.getFirst().getEndPosition() <= position;
    }

    public void removeThrough(long position) {
        while (hasEntryThrough(position)) {
            addSize(entries.removeFirst(), -1);
        }
    }

    public void removeAll() {
        removeThrough(Long.MAX_VALUE);
    }

    /** Removes the oldest ranges, each with all its fragments, until at most {@code maxSizeBytes} remain. */
    void truncateTo(long maxSizeBytes) {
        while (sizeBytes > maxSizeBytes && !entries.isEmpty()) {
            removeThrough(entries.getFirst().getEndPosition());
        }
    }

    /** Returns the entries from {@code firstIndex} on, until they reach a size. */
    public List<UnconfirmedReport> listPage(int firstIndex) {
        List<UnconfirmedReport> page = new ArrayList<>();
        Iterator<UnconfirmedReport> iterator =
                entries.stream().skip(Integer.toUnsignedLong(firstIndex)).iterator();
        for (int pageSizeBytes = 0; pageSizeBytes < MAX_PAGE_SIZE_BYTES && iterator.hasNext(); ) {
            page.add(iterator.next());
            pageSizeBytes += page.getLast().getSerializedSize();
        }
        return page;
    }

    public Collection<UnconfirmedReport> getEntries() {
        return entries;
    }

    private void addSize(UnconfirmedReport entry, int sign) {
        long changeBytes = sign * ((long) ENTRY_SIZE_BYTES + entry.getSerializedSize());
        sizeBytes += changeBytes;
        sizeListener.accept(changeBytes);
    }
}
