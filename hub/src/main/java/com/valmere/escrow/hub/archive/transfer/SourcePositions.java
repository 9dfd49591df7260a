package com.valmere.escrow.hub.archive.transfer;

import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far other nodes have announced each store's history: the two peer hubs, and the store's leader. Soft state,
 * confined to the event loop.
 */
public final class SourcePositions {
    /** A node, and the position that it announced last. */
    public record Source(NodeId node, long position) {}

    /** Peers come first, in a stable order, because their links are faster and their block boundaries differ. */
    private final Int2ObjectOpenHashMap<List<Source>> sourcesByStore = new Int2ObjectOpenHashMap<>();

    void putSource(int store, NodeId node, long position) {
        List<Source> sources = sourcesByStore.computeIfAbsent(store, _ -> new ArrayList<>());
        Source source = new Source(node, position);
        if (node.role() == NodeId.Role.STORE) {
            sources.removeIf(other -> other.node().role() == NodeId.Role.STORE);
            sources.addLast(source);
            return;
        }
        int index = 0;
        for (; index < sources.size() && sources.get(index).node().role() == NodeId.Role.HUB; index++) {
            if (sources.get(index).node().equals(node)) {
                sources.set(index, source);
                return;
            }
        }
        sources.add(index, source);
    }

    /** Forgets a node that failed to serve {@code store}. Its next announcement puts it behind the other peer. */
    void removeSource(int store, NodeId node) {
        if (sourcesByStore.containsKey(store)) {
            sourcesByStore.get(store).removeIf(source -> source.node().equals(node));
        }
    }

    /** Returns the nodes that have history beyond {@code afterPosition}, in order of preference. */
    List<Source> getSources(int store, long afterPosition) {
        return sourcesByStore.getOrDefault(store, List.of()).stream()
                .filter(source -> source.position() > afterPosition)
                .toList();
    }

    /** Returns the peer with the highest position, if that is beyond {@code afterPosition}. */
    @Nullable
    public Source findLeadingPeer(int store, long afterPosition) {
        return getSources(store, afterPosition).stream()
                .filter(source -> source.node().role() == NodeId.Role.HUB)
                .max(Comparator.comparingLong(Source::position))
                .orElse(null);
    }

    /** Returns a new map of the highest position that a peer has, by store. */
    public Map<Integer, Long> getPeerPositions() {
        Map<Integer, Long> positions = new TreeMap<>();
        for (int store : sourcesByStore.keySet()) {
            Source peer = findLeadingPeer(store, 0);
            if (peer != null) {
                positions.put(store, peer.position());
            }
        }
        return positions;
    }

    /** Returns the highest position that two hubs have fsynced, when this one has {@code localPosition}. */
    public long getReplicatedPosition(int store, long localPosition) {
        long highest = localPosition;
        long secondHighest = 0;
        for (Source source : sourcesByStore.getOrDefault(store, List.of())) {
            if (source.node().role() == NodeId.Role.HUB) {
                secondHighest = Math.max(secondHighest, Math.min(highest, source.position()));
                highest = Math.max(highest, source.position());
            }
        }
        return secondHighest;
    }
}
