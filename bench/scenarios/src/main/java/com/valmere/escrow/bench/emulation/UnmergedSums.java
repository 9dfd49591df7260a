package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.store.link.ReportSettings;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sums of one session's events that its shard has not merged. It replaces a real store's scans of its log. */
final class UnmergedSums {
    private static final int MAX_KEY_COUNT = ReportSettings.DEFAULT.maxKeyCount();

    /** A real store sends a longer range as its summary, and does not encode that again. */
    private static final int MAX_JOINED_EVENT_COUNT = ReportSettings.DEFAULT.maxUnstagedEventCount();

    private record Range(long endPosition, KeyRangeSums sums) {}

    private final NavigableMap<Long, Range> rangeByStartPosition = new TreeMap<>();
    private KeySumsBuilder openSums = new KeySumsBuilder();
    private KeyRangeSums encodedSums = KeyRangeSums.EMPTY;
    private long openPosition;

    /** Returns the sums to which the next event is added. */
    KeySumsBuilder getOpenSums() {
        return openSums;
    }

    /** Bounds the memory of a long backlog. */
    void encodeSumsIfFull() {
        if (openSums.getKeyCount() >= MAX_KEY_COUNT) {
            encodeSums();
        }
    }

    private void encodeSums() {
        KeySums sums = openSums.build();
        boolean isWhole = encodedSums.getKeyCount() == 0 && sums.getKeyCount() <= MAX_KEY_COUNT;
        encodedSums = isWhole ? new KeyRangeSums(List.of(sums)) : encodedSums.add(sums, MAX_KEY_COUNT);
        openSums = new KeySumsBuilder();
    }

    void closeRange(long position) {
        if (position > openPosition) {
            encodeSums();
            rangeByStartPosition.put(openPosition, new Range(position, encodedSums));
            encodedSums = KeyRangeSums.EMPTY;
            openPosition = position;
        }
    }

    /** Extends the empty {@code report} over as many closed ranges as it can hold. */
    void fillReport(Report.Builder report, Fragment staged) {
        for (Range range :
                rangeByStartPosition.tailMap(report.getStartPosition()).values()) {
            int keyCount = report.getSums().getKeyCount();
            if (keyCount > 0 && range.endPosition() - report.getStartPosition() > MAX_JOINED_EVENT_COUNT) {
                return;
            }
            report.setEndPosition(range.endPosition());
            if (range.sums().ranges().size() > 1) {
                List<Report> fragments = range.sums().createReports(Report.getDefaultInstance());
                report.mergeFrom(fragments.get(
                        KeyRangeSums.getNextFragmentIndex(fragments.getFirst().getFragment(), staged)));
                return;
            }
            KeySums sums = range.sums().ranges().getFirst();
            report.setSums(keyCount == 0 ? sums : addSums(report.getSums(), sums));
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
