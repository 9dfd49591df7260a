package com.valmere.escrow.hub.backup;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.backup.BackupRepository.Results;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.SegmentFiles;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One hub node's log of administrative actions in a repository. An object is a range of whole lines of one segment. Every copy of a
 * segment has the same bytes, so ranges may overlap. Blocking and thread-safe.
 */
public record ActionObjects(VerifiedRepository objects, NodeId origin) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ActionObjects.class);
    private static final Pattern KEY = Pattern.compile(".*/(\\d{18})-(\\d{10})-(\\d{10})");

    record Range(long generation, int startOffset, int endOffset) {}

    private interface RangeVisitor {
        void visitRange(Range range, ByteString lines) throws IOException;
    }

    /** Throws if an object is damaged, or one is missing before another. */
    public void verifyLog() throws IOException {
        visitRanges((_, _) -> {}, false);
    }

    /** Omits a segment's lines from a damaged or missing object on, which must not prevent the restore of the ledger. */
    public void restoreLog(Disk dataDirectory) throws IOException {
        SegmentFiles files = new SegmentFiles(dataDirectory, origin);
        visitRanges((range, lines) -> files.appendLines(range.generation(), range.startOffset(), lines), true);
    }

    /** Returns the ranges by generation, then by start, then by end. */
    List<Range> listRanges() throws IOException {
        return objects.repository().list(getPrefix()).stream()
                .map(KEY::matcher)
                .filter(Matcher::matches)
                .map(key -> new Range(
                        Long.parseLong(key.group(1)), Integer.parseInt(key.group(2)), Integer.parseInt(key.group(3))))
                .toList();
    }

    void createRange(Range range, ByteString lines) throws IOException {
        objects.createObject(getKey(range), lines.toByteArray());
    }

    void deleteRange(Range range) throws IOException {
        objects.repository().delete(getKey(range));
    }

    private void visitRanges(RangeVisitor visitor, boolean skipsDamage) throws IOException {
        visitRangesAfter(new Range(0, 0, 0), visitor, skipsDamage);
    }

    private void visitRangesAfter(Range visited, RangeVisitor visitor, boolean skipsDamage) throws IOException {
        Range previous = visited;
        List<Range> ranges = listRanges().stream()
                .filter(range -> range.generation() >= visited.generation())
                .toList();
        Results<byte[]> contents = objects.repository().readAll(ranges, range -> objects.readObject(getKey(range)));
        for (Range range : ranges) {
            int visitedSizeBytes = range.generation() == previous.generation() ? previous.endOffset() : 0;
            boolean isNeeded = range.endOffset() > visitedSizeBytes;
            ByteString lines;
            try {
                lines = ByteString.copyFrom(contents.takeNext());
                if (range.startOffset() > visitedSizeBytes) {
                    throw new IOException(
                            "the backup repository is incomplete: the lines before " + getKey(range) + " are missing");
                }
            } catch (IOException e) {
                if (!isNeeded) {
                    continue;
                }
                if (!listRanges().contains(range)) {
                    // A running node has merged or pruned the range since the list was made.
                    visitRangesAfter(previous, visitor, skipsDamage);
                    return;
                }
                if (!skipsDamage) {
                    throw e;
                }
                LOGGER.warn("omitting administrative actions of {}: {}", origin, e.getMessage());
                continue;
            }
            if (isNeeded) {
                visitor.visitRange(range, lines);
                previous = range;
            }
        }
    }

    private String getKey(Range range) {
        return getPrefix()
                + String.format(
                        Locale.ROOT, "%018d-%010d-%010d", range.generation(), range.startOffset(), range.endOffset());
    }

    private String getPrefix() {
        return "shard-" + origin.group() + "/actions/" + origin.replica() + "/";
    }
}
