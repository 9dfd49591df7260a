package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
        PROMOTED,
        /** It has copied the migrated ledger from a peer. */
        REFILLED
    }

    /** @param targetFormatVersion keeps a file of an earlier migration out, whose positions would make each host its own source */
    private record PositionFile(int targetFormatVersion, List<LogPosition> positions) {}

    public static List<LogPosition> readFile(Path file) throws IOException {
        try {
            PositionFile content = ConfigFiles.readJson(file, PositionFile.class);
            if (content.targetFormatVersion != FormatVersion.CURRENT) {
                throw new IOException(file + " is for format version " + content.targetFormatVersion);
            }
            return content.positions;
        } catch (IOException e) {
            throw new IOException(e.getMessage() + ". Write it with this release's --save-positions.", e);
        }
    }

    public static void writeFile(Path file, List<LogPosition> positions) throws IOException {
        ConfigFiles.writeJson(file, new PositionFile(FormatVersion.CURRENT, positions));
    }

    /**
     * Returns the position of the node that has every committed entry of a shard. As in a Raft election, that is the most
     * current log of a majority.
     */
    static LogPosition selectSource(List<LogPosition> shardPositions) {
        Optional<LogPosition> earlierSource = findEarlierSource(shardPositions);
        if (earlierSource.isPresent()) {
            return earlierSource.get();
        }
        List<LogPosition> candidates = shardPositions.stream()
                .filter(position -> position.diskState == DiskState.INTACT || position.diskState == DiskState.PROMOTED)
                .toList();
        if (candidates.size() < 2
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

    /** Returns the node that an earlier run has chosen, or if that is lost, one that has copied its ledger. */
    private static Optional<LogPosition> findEarlierSource(List<LogPosition> shardPositions) {
        List<NodeId> chosenSources = shardPositions.stream()
                .map(LogPosition::source)
                .filter(Objects::nonNull)
                .toList();
        return Stream.<Predicate<LogPosition>>of(
                        position -> position.node.equals(position.source),
                        position -> position.diskState != DiskState.UNTRUSTED && chosenSources.contains(position.node),
                        position -> position.diskState == DiskState.REFILLED && !chosenSources.isEmpty())
                .flatMap(condition -> shardPositions.stream().filter(condition))
                .findFirst();
    }

    /** A node may have refilled since {@code saved}, which does not change where its old log ended. */
    boolean hasSameLog(LogPosition saved) {
        return (diskState == saved.diskState || diskState == DiskState.REFILLED)
                && term == saved.term
                && index == saved.index;
    }

    /** Returns whether the node has moved its old ledger away, or begun to, and has no migrated one yet. */
    boolean awaitsRefill() {
        return source != null && !source.equals(node) && diskState != DiskState.REFILLED;
    }

    boolean isFormattedOnly() {
        return diskState == DiskState.INTACT && index == 0;
    }

    LogPosition withDiskState(DiskState newState) {
        return new LogPosition(node, newState, term, index, refusal, source);
    }

    LogPosition withRefusal(@Nullable String newRefusal) {
        return new LogPosition(node, diskState, term, index, newRefusal, source);
    }

    LogPosition withSource(NodeId newSource) {
        return new LogPosition(node, diskState, term, index, refusal, newSource);
    }
}
