package com.valmere.escrow.store.salvage;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.replication.log.IntactEntries;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.store.log.IntactRecords;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads all that is left in the data directory of a stopped store node, or in a preserved one: the events in its files, those
 * that a replay recomputes, and the {@link RequestsInDoubt}. It replays on a copy, so it may be repeated. Blocking; used once.
 */
public final class DirectoryReader {
    private static final String REPLAY_DIRECTORY = "replayed";
    private static final String MERGE_DIRECTORY = "merged";
    private static final String STATE_PART = "snapshot or event log";

    private final Disk directory;
    private final StoreStateMachine stateMachine;
    private final Set<String> damagedParts = new TreeSet<>();
    private boolean canReplay;
    private long replayedIndex;
    private int replayedTerm;
    private long lastIndex;

    private DirectoryReader(Disk directory, StoreStateMachine stateMachine) {
        this.directory = directory;
        this.stateMachine = stateMachine;
    }

    /**
     * Includes the entries that the node did not know to be committed, because they may have been acknowledged.
     *
     * @param workDirectory holds the files of the result, until {@link #deleteWorkFiles}
     */
    public static SurvivingLog readDirectory(
            Disk directory, Disk workDirectory, int store, int shardCount, LogSettings settings) throws IOException {
        deleteWorkFiles(workDirectory);
        new SnapshotStore(directory).restoreQuarantinedFiles();
        Disk replayDirectory = workDirectory.openDirectory(REPLAY_DIRECTORY);
        DirectoryReader reader = new DirectoryReader(
                directory, new StoreStateMachine(store, shardCount, new LogFiles(replayDirectory, settings, _ -> {})));
        StoreState state = reader.replayLog(replayDirectory);
        LogReader events = mergeEvents(directory, workDirectory, settings);
        List<StoreCommand> requests = reader.findRequestsInDoubt(events);
        Doubts doubts = new Doubts(requests, List.copyOf(reader.damagedParts));
        return new SurvivingLog(
                store,
                events,
                state,
                state == null
                        ? doubts
                        : doubts.withPendingIntents(state.listSalvagedIntents())
                                .withPendingIntents(state.getIntents().getIntents()));
    }

    /** Returns the intact events of {@code directory}, and those of a replay in {@code workDirectory}, if there was one. */
    static LogReader mergeEvents(Disk directory, Disk workDirectory, LogSettings settings) throws IOException {
        LogReader events = IntactRecords.mergeRecords(
                workDirectory.openDirectory(REPLAY_DIRECTORY),
                directory.openDirectory(Replica.STATE_DIRECTORY),
                new LogFiles(workDirectory.openDirectory(MERGE_DIRECTORY), settings, _ -> {}));
        Directories.deleteDirectory(workDirectory, REPLAY_DIRECTORY);
        return events;
    }

    static void deleteWorkFiles(Disk workDirectory) throws IOException {
        Directories.deleteDirectory(workDirectory, REPLAY_DIRECTORY);
        Directories.deleteDirectory(workDirectory, MERGE_DIRECTORY);
    }

    /** Returns the state after the last entry that could be replayed, or null if the snapshot cannot be restored. */
    private @Nullable StoreState replayLog(Disk replayDirectory) throws IOException {
        SnapshotStore snapshots = new SnapshotStore(directory);
        if (!snapshots.verifySnapshot()) {
            damagedParts.add(STATE_PART);
        }
        if (isRaftLogDamaged()) {
            damagedParts.add("Raft log");
        }
        // A restore truncates the event files to the snapshot, although the replay may not recreate the rest.
        Directories.copyFiles(directory.openDirectory(Replica.STATE_DIRECTORY), replayDirectory);
        runReplayStep(() -> {
            SnapshotManifest manifest = snapshots.loadManifest();
            snapshots.restoreState(stateMachine);
            replayedIndex = manifest.getIndex();
            replayedTerm = manifest.getTerm();
        });
        IntactEntries.scanEntries(directory, this::replayEntry);
        StoreState state = stateMachine.findState();
        if (state != null) {
            state.getLog().flushRecords();
            state.getLog().closeLog();
        }
        return state;
    }

    /** Stops at a missing entry, without which the later ones could get other outcomes than their tills did. */
    private void replayEntry(long index, int previousTerm, Entry entry) throws IOException {
        lastIndex = Math.max(lastIndex, index);
        if (canReplay && index == replayedIndex + 1 && previousTerm == replayedTerm) {
            runReplayStep(() -> {
                entry.getCommandsList().forEach(command -> stateMachine.apply(index, command));
                replayedIndex = index;
                replayedTerm = entry.getTerm();
            });
        }
    }

    /** Any failure but corruption, such as a full disk, must not make a request count as in doubt. */
    private void runReplayStep(IoTask step) throws IOException {
        try {
            step.run();
            canReplay = true;
        } catch (IOException | RuntimeException e) {
            if (CorruptStateException.findCorruption(e) == null) {
                throw e;
            }
            damagedParts.add(STATE_PART);
            canReplay = false;
        }
    }

    private boolean isRaftLogDamaged() throws IOException {
        try {
            RaftLog.open(directory, 0).close();
            return RaftLog.hasQuarantinedFiles(directory);
        } catch (CorruptLogException _) {
            return true;
        }
    }

    private List<StoreCommand> findRequestsInDoubt(LogReader events) throws IOException {
        List<StoreCommand> requests = new ArrayList<>();
        if (!damagedParts.isEmpty() || lastIndex > replayedIndex) {
            requests.addAll(EntryMatcher.findRequestsInDoubt(directory, events, replayedIndex));
        }
        TruncatedEntries truncatedEntries = new TruncatedEntries(directory);
        for (String name : truncatedEntries.listNames()) {
            Doubts doubts = readTruncatedEntries(truncatedEntries, name);
            requests.addAll(doubts.requests());
            damagedParts.addAll(doubts.damagedParts());
        }
        return requests;
    }

    static Doubts readTruncatedEntries(TruncatedEntries entries, String name) throws IOException {
        Optional<List<ByteString>> commands = entries.readCommands(name);
        return commands.isPresent()
                ? new Doubts(RequestsInDoubt.parseAcceptableAttempts(commands.get()), List.of())
                : new Doubts(List.of(), List.of(Doubts.TRUNCATED_FILE_PART));
    }
}
