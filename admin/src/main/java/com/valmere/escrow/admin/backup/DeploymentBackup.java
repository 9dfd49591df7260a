package com.valmere.escrow.admin.backup;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.hub.HubBackup;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.node.Backups;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The steps that read a deployment's repository directly, and therefore work while the hubs are down. */
public final class DeploymentBackup {
    public static final String STATUS_PATH = "/v1/backup";
    public static final Duration FIRST_UPLOAD_TIMEOUT = Duration.ofMinutes(30);

    private final DeploymentDirectory directory;
    private final BackupSetting setting;
    private final BackupLocation location;
    private final int shardCount;

    /** @param givenLocation replaces the deployment's repository, unless it is null */
    public DeploymentBackup(DeploymentDirectory directory, @Nullable BackupLocation givenLocation) throws IOException {
        DeploymentClient.requireDeployment(directory);
        this.directory = directory;
        shardCount = directory.readDeployment().settings().shardCount();
        setting = directory.replaceBackupLocation(givenLocation);
        BackupLocation configuredLocation = directory.resolveLocation(setting);
        if (configuredLocation == null) {
            throw new CommandException(
                    setting.location() == null
                            ? directory.root() + " names no backup repository. Give it as --url."
                            : "the repository is the subdirectory backup of the hubs' --dir. Give it as --url, such as file:/var/lib/escrow/backup.");
        }
        location = configuredLocation;
    }

    /** Returns a message if the hubs, by their answer to {@code GET /v1/backup}, use another repository than {@code directory} names. */
    public static Optional<String> findOtherRepository(DeploymentDirectory directory, JsonNode status)
            throws IOException {
        BackupSetting setting = directory.replaceBackupLocation(null);
        BackupLocation location = directory.resolveLocation(setting);
        if (location == null && setting.location() != null) {
            return Optional.empty();
        }
        return status.required("shards")
                .valueStream()
                .filter(shard -> shard.hasNonNull("url"))
                .map(shard -> shard.required("url").asString())
                .filter(url -> location == null || !url.equals(location.url()))
                .findFirst()
                .map(url ->
                        "the hubs back up to " + url + ", which " + directory.root() + " does not name, so a restore"
                                + " would not use it. Run 'escrow backup enable' with that --url.");
    }

    /**
     * Throws if a hub node answers, and the hubs do not back up to the deployment's repository. It waits for the first upload of
     * hubs that have just started, before which the repository is incomplete.
     */
    public void requireCurrentRepository() throws IOException {
        try (DeploymentClient client = new DeploymentClient(directory)) {
            JsonNode status = probeStatus(client).orElse(null);
            if (status == null ? isDisabled() : !status.required("is_enabled").asBoolean()) {
                throw new CommandException(
                        "the backup is disabled, so " + location.url()
                                + " may lack acknowledged writes. Run 'escrow backup enable', or give --url to check it anyway.");
            }
            Optional<String> problem = status == null ? Optional.empty() : findOtherRepository(directory, status);
            if (problem.isPresent()) {
                throw new CommandException(problem.get());
            }
            if (status != null && isFirstUploadRunning(status)) {
                Polling.waitUntil(
                        FIRST_UPLOAD_TIMEOUT,
                        () -> probeStatus(client)
                                .filter(DeploymentBackup::isFirstUploadRunning)
                                .isEmpty());
            }
        }
    }

    private static Optional<JsonNode> probeStatus(DeploymentClient client) {
        List<NodePlacement> nodes = client.getDeployment().getNodes(NodeId.Role.HUB);
        return ParallelTasks.mapAll(nodes, nodes.size(), node -> client.probeNode(node, STATUS_PATH)).stream()
                .flatMap(Optional::stream)
                .findFirst()
                .map(ApiResponse::parseJson);
    }

    private static boolean isFirstUploadRunning(JsonNode status) {
        return status.required("shards")
                .valueStream()
                .anyMatch(shard -> shard.required("is_enabled").asBoolean()
                        && !shard.hasNonNull("error")
                        && !shard.required("is_superseded").asBoolean()
                        && (!shard.required("has_first_upload").asBoolean()
                                || shard.required("backed_up_index").asLong() == 0));
    }

    public BackupLocation getLocation() {
        return location;
    }

    public boolean isDisabled() {
        return setting.isDisabled();
    }

    /** Returns {@code shards}, or every shard if that is empty. */
    public List<Integer> selectShards(List<Integer> shards) {
        for (int shard : shards) {
            if (shard < 1 || shard > shardCount) {
                throw new CommandException("--shard must be 1 to " + shardCount + ", got: " + shard);
            }
        }
        return shards.isEmpty()
                ? IntStream.rangeClosed(1, shardCount).boxed().toList()
                : shards.stream().distinct().sorted().toList();
    }

    public List<HubBackup.ShardSummary> verifyShards(List<Integer> shards) throws IOException {
        return Backups.verifyRepository(location, directory.readSecrets().giftCardSecret(), shardCount, shards);
    }

    /** Ends the logs of {@code shards}, so that only nodes that are restored from them can continue. */
    public void sealShards(List<Integer> shards, boolean isLossy) throws IOException {
        requireStopped(shards);
        Backups.sealRepository(
                location, directory.readSecrets().giftCardSecret(), shardCount, shards, isLossy || isDisabled());
        // A seal enables its shard's backup.
        directory.writeBackupSetting(new BackupSetting(setting.location(), isDisabled() && shards.size() < shardCount));
    }

    private void requireStopped(List<Integer> shards) throws IOException {
        try (DeploymentClient client = new DeploymentClient(directory)) {
            List<NodePlacement> nodes = client.getDeployment().getNodes(NodeId.Role.HUB).stream()
                    .filter(node -> shards.contains(node.id().group()))
                    .toList();
            List<NodeId> runningNodes = ParallelTasks.mapAll(
                            nodes,
                            nodes.size(),
                            node -> client.probeNode(node, "/healthz").map(_ -> node.id()))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
            if (!runningNodes.isEmpty()) {
                throw new CommandException(
                        "a restore replaces all three nodes of a shard, but these still run: " + runningNodes
                                + ". Stop them first, or name the lost shards with --shard. Nothing was changed.");
            }
        }
    }
}
