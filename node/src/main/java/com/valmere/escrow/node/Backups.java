package com.valmere.escrow.node;

import com.valmere.escrow.hub.DeferredFileLoader;
import com.valmere.escrow.hub.HubBackup;
import com.valmere.escrow.hub.HubBackup.ShardSummary;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.LogBackup;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.hub.backup.Version4Log;
import com.valmere.escrow.node.backup.ReadAheadRepository;
import com.valmere.escrow.node.backup.Repositories;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** An operator's work on a backup repository. It needs no running hub. Blocking; an exception's message is for the operator. */
public final class Backups {
    private Backups() {}

    /** Reads all that a restore of {@code shards} needs, and throws if any of it is damaged, missing or of another chain. */
    public static List<ShardSummary> verifyRepository(
            BackupLocation location, byte[] giftCardSecret, int shardCount, List<Integer> shards) throws IOException {
        List<HubBackup> backups = verifyShards(
                location.withChainId(ChainIdFile.computeChainId(giftCardSecret)), shardCount, shards, false);
        requireComplete(location, backups);
        return backups.stream().map(HubBackup::getSummary).toList();
    }

    /**
     * Verifies all of {@code shards}, and then ends the log of each with a new incarnation. Returns their state before that.
     *
     * @param isLossy whether the hubs have answered requests that the repository lacks, because the backup was disabled
     */
    public static List<ShardSummary> sealRepository(
            BackupLocation location, byte[] giftCardSecret, int shardCount, List<Integer> shards, boolean isLossy)
            throws IOException {
        List<HubBackup> backups = verifyShards(
                location.withChainId(ChainIdFile.computeChainId(giftCardSecret)), shardCount, shards, true);
        if (!isLossy) {
            requireComplete(location, backups);
        }
        SecureRandom random = new SecureRandom();
        for (HubBackup backup : backups) {
            backup.seal(isLossy, System.currentTimeMillis(), random);
        }
        return backups.stream().map(HubBackup::getSummary).toList();
    }

    /**
     * Names the current repository in each {@code node.json} that precedes a change of it, as on a host that has survived the loss of
     * the hubs. Throws, and leaves that file, unless the node's data directory is empty and that repository's log is sealed.
     */
    public static void updateMovedRepositories(List<Path> configFiles) throws IOException {
        for (Path file : configFiles) {
            NodeConfig config = NodeConfig.read(file);
            DataDirectories.requireEmpty(config, "restore");
            NodeConfig current = config;
            Set<BackupLocation> visited = new HashSet<>();
            BackupLocation successor;
            while ((successor = LogBackup.findSuccessor(
                                    openRepository(current), config.id().group()))
                            != null
                    && visited.add(successor)) {
                current = config.withBackup(successor);
            }
            if (!current.equals(config)) {
                LogBackup.openSealed(openRepository(current), config.id().group());
                ConfigFiles.writeJson(
                        file, ConfigFiles.readJson(file, NodeConfig.class).withBackup(current.backup()));
            }
        }
    }

    /**
     * Throws if a data directory of the nodes is not empty, or their logs are not sealed. Returns whether {@link #restoreDirectories}
     * needs the ledger of 0.4.0. Writes nothing.
     */
    public static boolean checkRestore(List<Path> configFiles) throws IOException {
        return ReadAheadRepository.mapShards(configFiles, file -> {
                    NodeConfig config = NodeConfig.read(file);
                    DataDirectories.requireEmpty(config, "restore");
                    return LogBackup.openSealed(
                                    openRepository(config), config.id().group())
                            .hasVersion4Commands();
                })
                .contains(true);
    }

    /** Fills the empty data directories of stopped hub nodes from the sealed repository that their configurations name. */
    public static void restoreDirectories(List<Path> configFiles, Function<Path, Version4Log.LedgerOpener> openers)
            throws IOException {
        ReadAheadRepository.mapShards(configFiles, file -> {
            restoreDirectory(file, openers.apply(file));
            return file;
        });
    }

    private static void restoreDirectory(Path configFile, Version4Log.LedgerOpener opener) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        Path directory = Path.of(config.dataDirectory());
        VerifiedRepository repository = openRepository(config);
        try (var _ = new DataDirectoryLock(directory)) {
            DataDirectories.requireEmpty(config, "restore");
            DataFormatFile.markCurrent(directory);
            try {
                Disk disk = LocalDisk.open(directory);
                DeferredFileLoader.writeSource(disk, Objects.requireNonNull(config.backup()));
                HubBackup.restoreNode(repository, disk, config.id(), opener);
            } catch (IOException e) {
                throw new IOException(
                        "cannot restore " + config.id() + ": " + e.getMessage() + ". Empty " + directory
                                + " before the next attempt.",
                        e);
            }
        }
    }

    private static void requireComplete(BackupLocation location, List<HubBackup> backups) throws IOException {
        try {
            for (HubBackup backup : backups) {
                backup.requireComplete();
            }
        } catch (IOException e) {
            throw describeFailure(location, e);
        }
    }

    private static VerifiedRepository openRepository(NodeConfig config) throws IOException {
        BackupLocation location = config.backup();
        if (location == null || config.id().role() != NodeId.Role.HUB) {
            throw new IOException("cannot restore " + config.id() + ": its node.json names no backup repository");
        }
        return openRepository(location, config.settings().shardCount());
    }

    private static VerifiedRepository openRepository(BackupLocation location, int shardCount) throws IOException {
        try {
            return VerifiedRepository.open(
                    new ReadAheadRepository(new Repositories().openRepository(location)),
                    location.chainId(),
                    shardCount);
        } catch (IOException e) {
            throw describeFailure(location, e);
        }
    }

    private static List<HubBackup> verifyShards(
            BackupLocation location, int shardCount, List<Integer> shards, boolean isRestore) throws IOException {
        VerifiedRepository repository = openRepository(location, shardCount);
        try {
            return ReadAheadRepository.mapShards(shards, shard -> new HubBackup(repository, shard, isRestore));
        } catch (IOException e) {
            throw describeFailure(location, e);
        }
    }

    private static IOException describeFailure(BackupLocation location, IOException cause) {
        return new IOException(location.url() + ": " + cause.getMessage(), cause);
    }
}
