package com.valmere.escrow.replication.replica;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.AbandonedBranch;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.gate.RejoinGate;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a node's preserved forks with its group's log. Call it on the event loop; it reads in the background. */
final class AbandonedBranchReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(AbandonedBranchReader.class);

    private final NodeContext context;
    private final RejoinGate gate;

    AbandonedBranchReader(NodeContext context, RejoinGate gate) {
        this.context = context;
        this.gate = gate;
    }

    CompletableFuture<List<AbandonedBranch>> readBranches(Predicate<ByteString> isSelected) {
        boolean hasCaughtUp = gate.getState() == RejoinGate.State.OPEN;
        List<EntryRange> groupRanges = gate.getLog().getLineage().getRangesFrom(0);
        return context.loop().runInBackground(() -> {
            List<AbandonedBranch> branches = readDirectories(groupRanges, isSelected);
            if (!hasCaughtUp && !branches.isEmpty()) {
                throw new UnavailableException("it has a preserved fork, and is still catching up");
            }
            return branches;
        });
    }

    /** Synchronized, because opening a log writes to it. */
    private synchronized List<AbandonedBranch> readDirectories(
            List<EntryRange> groupRanges, Predicate<ByteString> isSelected) throws IOException {
        // Opened for each call, because an operator may have deleted the directory.
        PreservedDirectories directories = new PreservedDirectories(context.disk());
        List<AbandonedBranch> branches = new ArrayList<>();
        for (String name : directories.listNames()) {
            if (!PreservedDirectories.isFork(name)) {
                continue;
            }
            String path = PreservedDirectories.DIRECTORY + "/" + name;
            try (StoppedReplica replica = new StoppedReplica(directories.openDirectory(name))) {
                branches.add(readBranch(path, replica.getLog(), groupRanges, isSelected));
            } catch (IOException | CorruptStateException e) {
                LOGGER.warn("cannot read {}: {}", path, e.toString());
                branches.add(new AbandonedBranch(path, List.of(), false));
            }
        }
        return branches;
    }

    private static AbandonedBranch readBranch(
            String path, RaftLog log, List<EntryRange> groupRanges, Predicate<ByteString> isSelected)
            throws IOException {
        List<ByteString> commands = new ArrayList<>();
        long index = log.getLastIndex();
        for (; index > log.getBaseIndex() && !isCommonEntry(log, index, groupRanges); index--) {
            log.readEntry(index).getCommandsList().reversed().stream()
                    .filter(isSelected)
                    .forEach(commands::add);
        }
        return new AbandonedBranch(path, commands.reversed(), isCommonEntry(log, index, groupRanges));
    }

    private static boolean isCommonEntry(RaftLog log, long index, List<EntryRange> groupRanges) {
        EntryRange range = log.getLineage().findRange(index);
        EntryRange groupRange = Lineage.findRange(groupRanges, index);
        return index == 0
                || (range != null
                        && groupRange != null
                        && range.getId() == groupRange.getId()
                        && range.getTerm() == groupRange.getTerm());
    }
}
