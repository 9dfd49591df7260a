package com.valmere.escrow.runtime.actions;

import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.actions.OriginLines.Chunk;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.wire.ActionRange;
import com.valmere.escrow.runtime.wire.ActionReply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves a page of the logs of all hub nodes, or of one store's nodes, from the longest copy of each segment. Confined to the event loop. */
final class ActionReader implements Routes.Handler {
    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 10_000;
    private static final int MAX_RUNNING_READ_COUNT = 8;
    private static final int MAX_SEGMENTS_PER_ORIGIN = 32;
    private static final int READ_BYTES_PER_ENTRY = 512;

    record Page(
            List<JsonNode> entries,
            String cursor,
            @Nullable String next,
            boolean isComplete,
            List<String> missingNodes,
            boolean hasGap) {}

    private record Copy(NodeId holder, ActionRange segment) {}

    private final NodeContext context;
    private final ActionReplica replica;
    private final List<NodeId> nodes;
    private int runningReadCount;

    ActionReader(NodeContext context, ActionReplica replica) {
        this.context = context;
        this.replica = replica;
        nodes = context.id().role() == NodeId.Role.STORE
                ? context.id().getGroupMembers()
                : IntStream.rangeClosed(1, context.shardCount())
                        .boxed()
                        .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
                        .toList();
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        int limit = (int) request.getIntegerParameter("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        String after = request.getQueryParameter("after");
        Map<String, ActionRange> positions = CursorCodec.decodeCursor(after, nodes);
        if (runningReadCount >= MAX_RUNNING_READ_COUNT) {
            throw new OverloadedException(runningReadCount + " reads of administrative actions are running");
        }
        runningReadCount++;
        // A segment is final only in lists that were made after a later one existed. So the first round of lists limits
        // the
        // generations, and the second gives the sizes.
        return listSegments(nodes)
                .thenCompose(firstLists -> listSegments(
                                nodes.stream().filter(firstLists::containsKey).toList())
                        .thenCompose(lists -> readPage(firstLists, lists, positions, after != null, limit)))
                .whenComplete((_, _) -> runningReadCount--);
    }

    /** Omits the nodes that do not answer. */
    private CompletableFuture<Map<NodeId, ActionReply>> listSegments(List<NodeId> recipients) {
        Map<NodeId, ActionReply> lists = new HashMap<>();
        return Futures.awaitAll(recipients.stream()
                        .map(node -> replica.listSegments(node).thenAccept(list -> lists.put(node, list))))
                .handle((_, _) -> lists);
    }

    private CompletableFuture<HttpResponse> readPage(
            Map<NodeId, ActionReply> firstLists,
            Map<NodeId, ActionReply> lists,
            Map<String, ActionRange> positions,
            boolean hasCursor,
            int limit) {
        List<NodeId> origins =
                nodes.stream().filter(origin -> isReadable(origin, lists)).toList();
        boolean hasGap = false;
        List<CompletableFuture<OriginLines>> fetches = new ArrayList<>();
        for (NodeId origin : origins) {
            NavigableMap<Long, Copy> copies = findLongestCopies(origin, lists);
            ActionRange position = positions.getOrDefault(origin.toString(), ActionRange.getDefaultInstance());
            boolean namesSegment = position.getOffset() > 0 || position.getSizeBytes() > 0;
            if (!namesSegment || !copies.containsKey(position.getGeneration())) {
                hasGap |= namesSegment || (hasCursor && mayHavePruned(copies));
                position = selectNextSegment(copies, position.getGeneration() + (namesSegment ? 1 : 0));
                positions.put(origin.toString(), position);
            }
            NavigableMap<Long, Copy> firstCopies = findLongestCopies(origin, firstLists);
            copies.tailMap(firstCopies.isEmpty() ? 0 : firstCopies.lastKey(), false)
                    .clear();
            fetches.add(
                    fetchLines(origin, copies.tailMap(position.getGeneration()).values(), position, limit));
        }
        List<String> missingNodes = nodes.stream()
                .filter(node -> !lists.containsKey(node))
                .map(NodeId::toString)
                .toList();
        boolean pageHasGap = hasGap;
        return Futures.awaitAll(fetches.stream())
                .thenCompose(fetched -> context.loop().runInBackground(() -> {
                    List<JsonNode> entries = new ArrayList<>();
                    boolean hasMore = OriginLines.mergeByTime(fetched, limit, entries, positions);
                    String cursor = CursorCodec.encodeCursor(positions);
                    return HttpResponse.ofJson(
                            200,
                            new Page(
                                    entries,
                                    cursor,
                                    hasMore ? cursor : null,
                                    origins.size() == nodes.size(),
                                    missingNodes,
                                    pageHasGap));
                }));
    }

    /** Returns the start of the first segment from {@code minGeneration} on. Its size tells a later page that the segment has existed. */
    private static ActionRange selectNextSegment(NavigableMap<Long, Copy> copies, long minGeneration) {
        Map.Entry<Long, Copy> next = copies.ceilingEntry(minGeneration);
        return ActionRange.newBuilder()
                .setGeneration(next == null ? minGeneration : next.getKey())
                .setSizeBytes(next == null ? 0 : next.getValue().segment().getSizeBytes())
                .build();
    }

    private boolean mayHavePruned(NavigableMap<Long, Copy> copies) {
        return replica.getFiles(context.id().replica())
                .mayBeFull(copies.values().stream()
                        .map(copy -> copy.segment().getSizeBytes())
                        .toList());
    }

    /** An acknowledged entry is on two disks, so two lists of a group include it, unless a node may have returned with an old disk. */
    private static boolean isReadable(NodeId origin, Map<NodeId, ActionReply> lists) {
        List<ActionReply> replies = origin.getGroupMembers().stream()
                .map(lists::get)
                .filter(Objects::nonNull)
                .toList();
        return replies.size() == NodeId.REPLICA_COUNT
                || replies.stream().filter(ActionReply::getIsSynchronized).count() == 2;
    }

    private static NavigableMap<Long, Copy> findLongestCopies(NodeId origin, Map<NodeId, ActionReply> lists) {
        NavigableMap<Long, Copy> copies = new TreeMap<>();
        for (NodeId holder : origin.getGroupMembers()) {
            for (ActionRange segment :
                    lists.getOrDefault(holder, ActionReply.getDefaultInstance()).getSegmentsList()) {
                if (segment.getOriginReplica() == origin.replica()) {
                    copies.merge(
                            segment.getGeneration(),
                            new Copy(holder, segment),
                            (first, second) -> second.segment().getSizeBytes()
                                            > first.segment().getSizeBytes()
                                    ? second
                                    : first);
                }
            }
        }
        return copies;
    }

    private CompletableFuture<OriginLines> fetchLines(
            NodeId origin, Collection<Copy> copies, ActionRange position, int limit) {
        int budgetBytes = Math.clamp(
                (long) limit * READ_BYTES_PER_ENTRY,
                ActionReplica.MIN_READ_SIZE_BYTES,
                ActionReplica.MAX_READ_SIZE_BYTES);
        List<CompletableFuture<Chunk>> chunks = new ArrayList<>();
        for (Copy copy : copies) {
            ActionRange segment = copy.segment();
            int offset = segment.getGeneration() == position.getGeneration() ? position.getOffset() : 0;
            if (offset < segment.getSizeBytes()) {
                if (budgetBytes <= 0 || chunks.size() == MAX_SEGMENTS_PER_ORIGIN) {
                    return Futures.awaitAll(chunks.stream())
                            .thenApply(fetched -> new OriginLines(origin, fetched, true));
                }
                chunks.add(replica.fetchLines(copy.holder(), segment, offset, budgetBytes)
                        .thenApply(lines -> new Chunk(segment, offset, lines)));
                budgetBytes -= segment.getSizeBytes() - offset;
            }
        }
        return Futures.awaitAll(chunks.stream()).thenApply(fetched -> new OriginLines(origin, fetched, false));
    }
}
