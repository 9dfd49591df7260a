package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.backup.DeploymentBackup;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.hub.HubBackup;
import com.valmere.escrow.hub.backup.BackupLocation;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
        name = "backup",
        description = "Controls the hubs' continuous backup, and restores lost hubs from it.",
        subcommands = {
            BackupStatusCommand.class,
            BackupCommand.Enable.class,
            BackupCommand.Disable.class,
            BackupCommand.Verify.class,
            BackupCommand.Restore.class,
            BackupCommand.FinishRestore.class
        },
        footer = {
            "  escrow backup enable --dir chain --url file:/mnt/backup/escrow",
            "  escrow backup status --dir chain",
            "  escrow backup verify --dir chain"
        })
final class BackupCommand {
    static final String PATH = DeploymentBackup.STATUS_PATH;

    private BackupCommand() {}

    @Command(
            name = "enable",
            description = {
                "Starts the backup while the chain sells, and returns once the repository can restore every shard.",
                "It changes nothing unless all hub nodes can use the repository."
            },
            footer = "  escrow backup enable --dir chain --url file:/mnt/backup/escrow")
    static final class Enable extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Mixin
        private RepositoryOptions repository;

        @Override
        void execute() throws IOException {
            BackupLocation givenLocation = repository.findLocation();
            DeploymentDirectory files = directory.getDirectory();
            BackupLocation location = new DeploymentBackup(files, givenLocation).getLocation();
            try (DeploymentClient client = directory.openClient()) {
                ApiClient api = client.createHubClient().api();
                Map<String, String> body = new HashMap<>(Map.of(
                        "url", location.url(), "chain_id", files.readSecrets().computeChainId()));
                Optional.ofNullable(location.credentialFile()).ifPresent(file -> body.put("credential_file", file));
                ApiResponse response;
                do {
                    response = api.sendRequest("PUT", PATH, body);
                } while (response.status() == 409
                        && response.parseJson().path("code").asString("").equals("backup_check_running"));
                JsonNode firstStatus = response.requireSuccess();
                files.writeBackupSetting(new BackupSetting(
                        files.replaceBackupLocation(givenLocation).location(), false));
                if (!Polling.waitUntil(
                        DeploymentBackup.FIRST_UPLOAD_TIMEOUT, () -> hasCaughtUp(api.getJson(PATH), firstStatus))) {
                    throw new CommandException("the backup is enabled, but its first upload has not finished after "
                            + DeploymentBackup.FIRST_UPLOAD_TIMEOUT.toMinutes()
                            + " minutes. See 'escrow backup status'.");
                }
            }
            getOutput().println("The hubs back up to " + location.url() + ".");
        }

        private static boolean hasCaughtUp(JsonNode status, JsonNode firstStatus) {
            return IntStream.range(0, firstStatus.required("shards").size()).allMatch(index -> {
                JsonNode shard = status.required("shards").required(index);
                long firstIndex =
                        firstStatus.at("/shards/" + index + "/ledger_index").asLong();
                return shard.required("backed_up_index").asLong() >= firstIndex
                        && shard.required("has_first_upload").asBoolean();
            });
        }
    }

    @Command(
            name = "disable",
            description = {
                "Lets the hubs accept writes without the repository, such as while it is down.",
                "Until 'backup enable', losing all three hubs loses those writes."
            },
            footer = "  escrow backup disable --dir chain")
    static final class Disable extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Override
        void execute() throws IOException {
            try (DeploymentClient client = directory.openClient()) {
                DeploymentDirectory files = directory.getDirectory();
                ApiClient api = client.createHubClient().api();
                // The setting makes a later restore lossy, so it must not change while the hubs are down.
                api.getJson(PATH);
                // This precedes the request, because that may take effect without an answer.
                files.writeBackupSetting(
                        new BackupSetting(files.replaceBackupLocation(null).location(), true));
                try {
                    api.sendRequest("DELETE", PATH, null).requireSuccess();
                } catch (CommandException e) {
                    throw new CommandException(
                            "the backup may be disabled, so a restore is lossy until 'escrow backup enable': "
                                    + e.getMessage(),
                            e);
                }
            }
            getOutput().println("The backup is disabled. Run 'escrow backup enable' when the repository works again.");
        }
    }

    @Command(
            name = "verify",
            description = "Reads and checks all that a restore needs. It changes nothing, and needs no running hub.",
            footer = "  escrow backup verify --dir chain")
    static final class Verify extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Mixin
        private RepositoryOptions repository;

        @Override
        void execute() throws IOException {
            DeploymentBackup backup = new DeploymentBackup(directory.getDirectory(), repository.findLocation());
            if (repository.findLocation() == null) {
                backup.requireCurrentRepository();
            }
            for (HubBackup.ShardSummary shard : backup.verifyShards(backup.selectShards(List.of()))) {
                getOutput()
                        .printf(
                                "Shard %d: the log through index %d, uploaded at %s%s; %d operations; %d bytes.%n",
                                shard.shard(),
                                shard.lastIndex(),
                                Instant.ofEpochMilli(shard.lastUploadTimeMs()),
                                shard.isSealed() ? " and sealed" : "",
                                shard.operationCount(),
                                shard.sizeBytes());
            }
            getOutput().println(backup.getLocation().url() + " can restore every shard.");
        }
    }

    @Command(
            name = "restore",
            description = {
                "Begins the restore of lost hubs: verifies the repository, and seals it against the old nodes.",
                "Then run 'escrow host restore' on the hosts of the hubs. For a local cluster, use 'escrow cluster restore'."
            },
            footer = "  escrow backup restore --dir chain")
    static final class Restore extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Mixin
        private RestoreOptions options;

        @Override
        void execute() throws IOException {
            List<Integer> shards = options.sealRepository(directory.getDirectory(), getErrorOutput());
            getOutput()
                    .printf(
                            "Sealed shards %s. Install the hubs' hosts, run 'escrow host restore' on each, and then start them.%n",
                            shards);
        }
    }

    @Command(
            name = "finish-restore",
            description = {
                "Ends a restore from an old copy, after you have made the lost imports and adjustments again.",
                "The hubs then compensate the overruns that remain."
            },
            footer = "  escrow backup finish-restore --dir chain")
    static final class FinishRestore extends BaseCommand {
        @Mixin
        private HubOptions hubOptions;

        @Override
        void execute() throws IOException {
            HubClient hubs = hubOptions.createClient();
            List<Integer> retiredStores = hubs.listStores().stream()
                    .filter(HubClient.Store::isRetired)
                    .map(HubClient.Store::store)
                    .toList();
            hubs.api().sendRequest("POST", PATH + "/finish-restore", null).requireSuccess();
            getOutput().println("The restore is finished.");
            if (!retiredStores.isEmpty()) {
                getOutput()
                        .println("The retired stores " + retiredStores
                                + " cannot report what the copy lacks. If you salvaged one after the copy was made, give its"
                                + " data directories to 'escrow store salvage --from' again.");
            }
        }
    }
}
