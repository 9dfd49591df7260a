package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.store.link.ReportSettings;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sums of one session's events that its shard has not merged. It replaces a real store's scans of its log. */
final class UnmergedSums {
    private static final int MAX_KEY_COUNT = ReportSettings.DEFAULT.maxKeyCount();

    private record Range(long endPosition, KeySums sums) {}

    private final NavigableMap<Long, Range> rangeByStartPosition = new TreeMap<>();
    private KeySumsBuilder openSums = new KeySumsBuilder();
    private long openPosition;

    /** Returns the sums to which the next event is added. */
    KeySumsBuilder getOpenSums() {
        return openSums;
    }

    void closeRangeIfFull(long position) {
        if (openSums.getKeyCount() >= MAX_KEY_COUNT) {
            closeRange(position);
        }
    }

    void closeRange(long position) {
        if (position > openPosition) {
            rangeByStartPosition.put(openPosition, new Range(position, openSums.build()));
            openSums = new KeySumsBuilder();
            openPosition = position;
        }
    }

    /** Extends the empty {@code report} over as many closed ranges as it can hold. */
    void fillReport(Report.Builder report) {
        for (Range range :
                rangeByStartPosition.tailMap(report.getStartPosition()).values()) {
            int keyCount = report.getSums().getKeyCount();
            if (keyCount >= MAX_KEY_COUNT) {
                return;
            }
            report.setEndPosition(range.endPosition())
                    .setSums(keyCount == 0 ? range.sums() : addSums(report.getSums(), range.sums()));
        }
    }

    void discardRanges(long mergedPosition) {
        rangeByStartPosition.headMap(mergedPosition).clear();
    }

    private static KeySums addSums(KeySums earlier, KeySums later) {
        KeySumsBuilder sums = new KeySumsBuilder();
        sums.addAll(earlier);
        sums.addAll(later);
        return sums.build();
    }
}
