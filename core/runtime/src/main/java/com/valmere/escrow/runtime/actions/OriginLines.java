package com.valmere.escrow.runtime.actions;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.wire.ActionRange;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import tools.jackson.databind.JsonNode;

/** An iterator over the fetched lines of one origin's log. */
final class OriginLines {
    /** Lines of one segment, from {@code offset}. */
    record Chunk(ActionRange segment, int offset, ByteString lines) {
        boolean reachesEnd() {
            return offset + lines.size() >= segment.getSizeBytes();
        }
    }

    private final NodeId origin;
    private final List<Chunk> chunks;
    private boolean hasUnfetchedLines;
    private int chunkIndex;

    /** The end of the current line in its chunk. */
    private int lineEnd;

    private JsonNode entry = Json.MAPPER.missingNode();
    private Instant time = Instant.EPOCH;

    OriginLines(NodeId origin, List<Chunk> chunks, boolean hasUnfetchedLines) {
        this.origin = origin;
        this.chunks = chunks;
        this.hasUnfetchedLines = hasUnfetchedLines;
    }

    /** Adds up to {@code limit} entries to {@code entries}, and advances {@code positions} past them. Returns whether more exist. */
    static boolean mergeByTime(
            List<OriginLines> origins, int limit, List<JsonNode> entries, Map<String, ActionRange> positions) {
        Queue<OriginLines> queue = new PriorityQueue<>(Comparator.comparing(lines -> lines.time));
        for (OriginLines lines : origins) {
            if (lines.parseNextLine()) {
                queue.add(lines);
            }
        }
        while (!queue.isEmpty() && entries.size() < limit) {
            OriginLines earliest = queue.remove();
            entries.add(earliest.entry);
            positions.put(earliest.origin.toString(), earliest.getPosition());
            if (earliest.parseNextLine()) {
                queue.add(earliest);
            } else if (earliest.hasUnfetchedLines) {
                return true;
            }
        }
        return !queue.isEmpty();
    }

    private ActionRange getPosition() {
        Chunk chunk = chunks.get(chunkIndex);
        return ActionRange.newBuilder()
                .setGeneration(chunk.segment().getGeneration())
                .setOffset(chunk.offset() + lineEnd)
                .build();
    }

    /** Returns false after the last line that follows without a gap. */
    private boolean parseNextLine() {
        for (; chunkIndex < chunks.size(); chunkIndex++, lineEnd = 0) {
            Chunk chunk = chunks.get(chunkIndex);
            ByteString line = Lines.findLine(chunk.lines(), lineEnd);
            if (line != null) {
                lineEnd += line.size();
                entry = Json.MAPPER.readTree(Lines.getPayload(line).toByteArray());
                time = Instant.parse(entry.required("time").asString());
                return true;
            }
            if (!chunk.reachesEnd()) {
                hasUnfetchedLines = true;
                return false;
            }
        }
        return false;
    }
}
