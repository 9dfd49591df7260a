package com.valmere.escrow.node;

import com.valmere.escrow.hub.HubBackup;
import com.valmere.escrow.hub.HubBackup.ShardSummary;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.hub.backup.Version4Log;
import com.valmere.escrow.node.backup.Repositories;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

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
            backup.getLog().seal(isLossy, System.currentTimeMillis(), random);
        }
        return backups.stream().map(HubBackup::getSummary).toList();
    }

    /** Throws if {@link #restoreDirectory} would refuse, and returns whether it needs the ledger of 0.4.0. Writes nothing. */
    public static boolean checkRestore(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        DataDirectories.requireEmpty(config, "restore");
        return verifySealedShard(config).getLog().hasVersion4Commands();
    }

    /** Fills the empty data directory of a stopped hub node from the sealed repository that its configuration names. */
    public static void restoreDirectory(Path configFile, Version4Log.LedgerOpener opener) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        Path directory = Path.of(config.dataDirectory());
        DataDirectories.requireEmpty(config, "restore");
        HubBackup backup = verifySealedShard(config);
        try (var _ = new DataDirectoryLock(directory)) {
            DataDirectories.requireEmpty(config, "restore");
            DataFormatFile.markCurrent(directory);
            try {
                backup.restoreNode(LocalDisk.open(directory), config.id(), opener);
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
                backup.getLog().requireComplete();
            }
        } catch (IOException e) {
            throw new IOException(location.url() + ": " + e.getMessage(), e);
        }
    }

    private static HubBackup verifySealedShard(NodeConfig config) throws IOException {
        BackupLocation location = config.backup();
        if (location == null || config.id().role() != NodeId.Role.HUB) {
            throw new IOException("cannot restore " + config.id() + ": its node.json names no backup repository");
        }
        HubBackup backup = verifyShards(
                        location,
                        config.settings().shardCount(),
                        List.of(config.id().group()),
                        true)
                .getFirst();
        backup.getLog().requireSeal();
        return backup;
    }

    private static List<HubBackup> verifyShards(
            BackupLocation location, int shardCount, List<Integer> shards, boolean allowsOlderSnapshot)
            throws IOException {
        try {
            VerifiedRepository repository = VerifiedRepository.open(
                    new Repositories().openRepository(location), location.chainId(), shardCount);
            List<HubBackup> backups = new ArrayList<>();
            for (int shard : shards) {
                backups.add(new HubBackup(repository, shard, allowsOlderSnapshot));
            }
            return backups;
        } catch (IOException e) {
            throw new IOException(location.url() + ": " + e.getMessage(), e);
        }
    }
}
