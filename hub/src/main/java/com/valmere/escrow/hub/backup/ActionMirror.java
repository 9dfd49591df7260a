package com.valmere.escrow.hub.backup;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.backup.ActionObjects.Range;
import com.valmere.escrow.runtime.actions.SegmentFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Makes a repository's copy of a node's own log equal to its files, one object at a time. Blocking; its calls must not overlap. */
final class ActionMirror {
    /** A segment with this many objects is uploaded again as one, which bounds the reads of a restore. */
    static final int MAX_RANGE_COUNT = 64;

    private final ActionObjects objects;
    private final SegmentFiles files;
    private final NavigableMap<Long, List<Range>> rangesByGeneration = new TreeMap<>();
    private long lastGeneration;

    ActionMirror(ActionObjects objects, SegmentFiles files) throws IOException {
        this.objects = objects;
        this.files = files;
        objects.listRanges().forEach(this::addRange);
    }

    /** Returns the size of each segment's prefix that the repository has. */
    Map<Long, Integer> getUploadedSizes() {
        Map<Long, Integer> sizes = new TreeMap<>();
        rangesByGeneration.keySet().forEach(generation -> sizes.put(generation, getUploadedSize(generation)));
        return sizes;
    }

    /**
     * Creates one object, and returns false if none was due. Answers wait for the newest lines, but those may never end, so every
     * second object is of the latest segment before them that has a backlog.
     */
    boolean uploadRange() throws IOException {
        List<Long> dueGenerations = files.loadSizes().reversed().entrySet().stream()
                .filter(segment -> getUploadedSize(segment.getKey()) < segment.getValue())
                .map(Map.Entry::getKey)
                .limit(2)
                .toList();
        if (dueGenerations.isEmpty()) {
            return false;
        }
        long generation =
                dueGenerations.getFirst() == lastGeneration ? dueGenerations.getLast() : dueGenerations.getFirst();
        lastGeneration = generation;
        int uploadedSize = getUploadedSize(generation);
        ByteString prefix = listNeededRanges(generation).size() < MAX_RANGE_COUNT
                ? ByteString.EMPTY
                : files.readLines(generation, 0, Integer.MAX_VALUE);
        // The prefix also ends early at a damaged line.
        int offset = prefix.size() > uploadedSize ? 0 : uploadedSize;
        ByteString lines =
                offset == 0 && !prefix.isEmpty() ? prefix : files.readLines(generation, offset, Integer.MAX_VALUE);
        Range range = new Range(generation, offset, offset + lines.size());
        objects.createRange(range, lines);
        addRange(range);
        return true;
    }

    /**
     * Forgets the objects that no restore needs, and returns them in the order of their deletion: from the end of a segment, so that the
     * remaining ones have no gap. Unless its segment is pruned, ranges that sort before such an object cover it. So the mirrors of
     * several nodes never delete each other's replacements.
     */
    List<Range> removeObsoleteRanges() {
        List<Range> removed = new ArrayList<>();
        for (Map.Entry<Long, List<Range>> segment : rangesByGeneration.entrySet()) {
            List<Range> obsolete = new ArrayList<>(segment.getValue());
            if (!files.isPruned(segment.getKey())) {
                int uploadedSize = getUploadedSize(segment.getKey());
                obsolete.removeIf(range -> range.endOffset() > uploadedSize);
                obsolete.removeAll(listNeededRanges(segment.getKey()));
            }
            segment.getValue().removeAll(obsolete);
            removed.addAll(obsolete.reversed());
        }
        rangesByGeneration.values().removeIf(List::isEmpty);
        return removed;
    }

    /** May overlap the other calls, so that no answer waits for it. */
    void deleteRanges(List<Range> ranges) throws IOException {
        for (Range range : ranges) {
            objects.deleteRange(range);
        }
    }

    private int getUploadedSize(long generation) {
        List<Range> ranges = listNeededRanges(generation);
        return ranges.isEmpty() ? 0 : ranges.getLast().endOffset();
    }

    /** Returns the ranges that each extend the segment's prefix without a gap. */
    private List<Range> listNeededRanges(long generation) {
        List<Range> needed = new ArrayList<>();
        int size = 0;
        for (Range range : rangesByGeneration.getOrDefault(generation, List.of())) {
            if (range.startOffset() <= size && range.endOffset() > size) {
                needed.add(range);
                size = range.endOffset();
            }
        }
        return needed;
    }

    private void addRange(Range range) {
        List<Range> ranges = rangesByGeneration.computeIfAbsent(range.generation(), _ -> new ArrayList<>());
        ranges.remove(range);
        ranges.add(range);
        ranges.sort(
                Comparator.comparingInt(Range::startOffset).thenComparing(Range::endOffset, Comparator.reverseOrder()));
    }
}
