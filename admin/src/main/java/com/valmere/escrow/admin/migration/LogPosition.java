package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The end of a stopped hub node's log, before its migration.
 *
 * @param refusal why this release cannot open the node's ledger, if that was checked
 * @param source the node that was chosen as the shard's source, once this node's migration has begun
 */
public record LogPosition(
        NodeId node,
        DiskState diskState,
        int term,
        long index,
        @Nullable String refusal,
        @Nullable NodeId source) {
    public enum DiskState {
        /** Empty, damaged, a copy, or catching up, so it may lack entries that the node had acknowledged. */
        UNTRUSTED,
        INTACT,
        /** An operator has declared it the shard's only disk. */
        PROMOTED
    }

    private record PositionFile(List<LogPosition> positions) {}

    public static List<LogPosition> readFile(Path file) throws IOException {
        return ConfigFiles.readJson(file, PositionFile.class).positions();
    }

    public static void writeFile(Path file, List<LogPosition> positions) throws IOException {
        ConfigFiles.writeJson(file, new PositionFile(positions));
    }

    /**
     * Returns the position of the node that has every committed entry of a shard. As in a Raft election, that is the most
     * current log of a majority.
     */
    static LogPosition selectSource(List<LogPosition> shardPositions) {
        List<NodeId> chosenSources = shardPositions.stream()
                .map(LogPosition::source)
                .filter(Objects::nonNull)
                .toList();
        List<LogPosition> candidates = shardPositions.stream()
                .filter(position -> chosenSources.isEmpty()
                        ? position.diskState != DiskState.UNTRUSTED
                        : chosenSources.contains(position.node))
                .toList();
        if (chosenSources.isEmpty()
                && candidates.size() < 2
                && candidates.stream().noneMatch(position -> position.diskState == DiskState.PROMOTED)) {
            throw new CommandException("shard " + shardPositions.getFirst().node.group() + " has " + candidates.size()
                    + " intact data directories, expected at least 2. If they were moved or restored, run 'escrow host"
                    + " trust' first. If only one has survived, run 'escrow host promote' for it.");
        }
        return candidates.stream()
                .max(Comparator.comparingInt(LogPosition::term)
                        .thenComparingLong(LogPosition::index)
                        .thenComparingInt(position -> -position.node.replica()))
                .orElseThrow();
    }

    boolean hasSameLog(LogPosition other) {
        return diskState == other.diskState && term == other.term && index == other.index;
    }

    LogPosition withRefusal(@Nullable String newRefusal) {
        return new LogPosition(node, diskState, term, index, newRefusal, source);
    }

    LogPosition withSource(NodeId newSource) {
        return new LogPosition(node, diskState, term, index, refusal, newSource);
    }
}
