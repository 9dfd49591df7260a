package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The sums of a long range of events, split into consecutive key ranges of bounded size, so that each key occurs once
 * however long the range is. Only one key range at a time is decoded. Immutable.
 */
public record KeyRangeSums(List<KeySums> ranges) {
    public static final KeyRangeSums EMPTY = new KeyRangeSums(List.of(KeySums.getDefaultInstance()));

    public int getKeyCount() {
        return ranges.stream().mapToInt(KeySums::getKeyCount).sum();
    }

    public int getObservationCount() {
        return ranges.stream()
                .mapToInt(range -> range.getObservationsCount()
                        + (int) range.getEarlierVoidedList().stream()
                                .filter(voided -> !KeySumsBuilder.isKeptSum(voided))
                                .count()
                        + range.getDifferencesCount()
                        + range.getRevisionsCount())
                .sum();
    }

    /** Returns these sums followed by {@code later}, in ranges of at most {@code maxKeyCount} keys. */
    public KeyRangeSums add(KeySums later, int maxKeyCount) {
        List<KeySums> result = new ArrayList<>();
        for (int i = 0; i < ranges.size(); i++) {
            long firstKey = i == 0 ? 0 : KeySumsReader.getFirstKey(ranges.get(i));
            long lastKey = i == ranges.size() - 1 ? -1 : KeySumsReader.getFirstKey(ranges.get(i + 1)) - 1;
            KeySumsBuilder sums = new KeySumsBuilder();
            sums.addAll(ranges.get(i));
            KeySumsReader.forEach(later, sum -> {
                if (Long.compareUnsigned(sum.key - firstKey, lastKey - firstKey) <= 0) {
                    sums.addSum(sum);
                }
            });
            result.addAll(sums.buildRanges(Math.max(1, Math.ceilDiv(sums.getKeyCount(), maxKeyCount))));
        }
        return new KeyRangeSums(List.copyOf(result));
    }

    /** Returns one copy of {@code report} for each range. Only the last keeps its intents and charges. */
    public List<Report> createReports(Report report) {
        if (ranges.size() == 1) {
            return List.of(report.toBuilder().setSums(ranges.getFirst()).build());
        }
        CRC32C checksum = new CRC32C();
        checksum.update(report.toByteArray());
        ranges.forEach(range -> checksum.update(range.toByteArray()));
        List<Report> reports = new ArrayList<>();
        for (KeySums range : ranges) {
            Report.Builder fragment = report.toBuilder().setSums(range).setIsPartial(true);
            fragment.getFragmentBuilder()
                    .setIndex(reports.size())
                    .setCount(ranges.size())
                    .setChecksum((int) checksum.getValue());
            reports.add((reports.size() == ranges.size() - 1
                            ? fragment
                            : fragment.clearIntents()
                                    .clearSupplierCharges()
                                    .clearTills()
                                    .clearRequestHashes()
                                    .clearTransferBlocks())
                    .build());
        }
        return reports;
    }

    /** Returns whether the cursor stays at the report's start, because more fragments must follow. */
    public static boolean hasNextFragment(Report report) {
        return report.getFragment().getIndex() + 1 < report.getFragment().getCount();
    }

    /** Returns the index of the fragment that follows {@code staged}, among those that begin with {@code first}. */
    public static int getNextFragmentIndex(Fragment first, Fragment staged) {
        return staged.getChecksum() == first.getChecksum()
                        && staged.getIndex() + 1 < first.getCount()
                        && staged.getCount() == first.getCount()
                ? staged.getIndex() + 1
                : 0;
    }
}
