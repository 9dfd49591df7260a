package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.store.link.ReportSettings;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sums of one session's events that its shard has not merged. It replaces a real store's scans of its log. */
final class UnmergedSums {
    private static final int MAX_KEY_COUNT = ReportSettings.DEFAULT.maxKeyCount();

    /** A real store sends a longer range as its summary, and does not encode that again. */
    private static final int MAX_JOINED_EVENT_COUNT = ReportSettings.DEFAULT.maxUnstagedEventCount();

    private static final int MAX_REQUEST_HASH_COUNT = 1_024;

    private record Range(long endPosition, KeyRangeSums sums, IntList requestHashes) {}

    private final NavigableMap<Long, Range> rangeByStartPosition = new TreeMap<>();
    private KeySumsBuilder openSums = new KeySumsBuilder();
    private KeyRangeSums encodedSums = KeyRangeSums.EMPTY;
    private IntList openRequestHashes = new IntArrayList();
    private long openPosition;
    private boolean hasChangedSums;

    /** Returns the sums to which the next event is added. */
    KeySumsBuilder getOpenSums() {
        hasChangedSums = true;
        return openSums;
    }

    /** Adds a request hash if the operation at {@code position} concerns this shard, and bounds the memory of a long backlog. */
    void finishOperation(long position) {
        // One hash beyond the limit shows that a report must omit them.
        if (hasChangedSums && openRequestHashes.size() <= MAX_REQUEST_HASH_COUNT) {
            openRequestHashes.add((int) computeHash(position));
        }
        hasChangedSums = false;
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
            rangeByStartPosition.put(openPosition, new Range(position, encodedSums, openRequestHashes));
            openRequestHashes = new IntArrayList();
            encodedSums = KeyRangeSums.EMPTY;
            openPosition = position;
        }
    }

    /** Extends the empty {@code report} over as many closed ranges as it can hold. */
    void fillReport(Report.Builder report, Fragment staged) {
        addRanges(report.setStartHash(computeHash(report.getStartPosition())), staged);
        if (report.getRequestHashesCount() > MAX_REQUEST_HASH_COUNT) {
            report.clearRequestHashes().addRequestHashes(0);
        }
    }

    private void addRanges(Report.Builder report, Fragment staged) {
        for (Range range :
                rangeByStartPosition.tailMap(report.getStartPosition()).values()) {
            int keyCount = report.getSums().getKeyCount();
            if (keyCount > 0 && range.endPosition() - report.getStartPosition() > MAX_JOINED_EVENT_COUNT) {
                return;
            }
            long endHash = computeHash(range.endPosition());
            report.setEndPosition(range.endPosition()).setEndHash(endHash).setEndFingerprint((int) endHash);
            if (range.sums().ranges().size() > 1) {
                List<Report> fragments = range.sums()
                        .createReports(Report.newBuilder()
                                .addAllRequestHashes(range.requestHashes())
                                .build());
                report.mergeFrom(fragments.get(
                        KeyRangeSums.getNextFragmentIndex(fragments.getFirst().getFragment(), staged)));
                return;
            }
            KeySums sums = range.sums().ranges().getFirst();
            report.setSums(keyCount == 0 ? sums : addSums(report.getSums(), sums))
                    .addAllRequestHashes(range.requestHashes());
        }
    }

    void discardRanges(long mergedPosition) {
        rangeByStartPosition.headMap(mergedPosition).clear();
    }

    /** An emulated log has one branch, so its position determines its hash. */
    private static long computeHash(long position) {
        return HashCommon.mix(position);
    }

    private static KeySums addSums(KeySums earlier, KeySums later) {
        KeySumsBuilder sums = new KeySumsBuilder();
        sums.addAll(earlier);
        sums.addAll(later);
        return sums.build();
    }
}
