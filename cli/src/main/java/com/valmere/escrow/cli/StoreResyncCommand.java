package com.valmere.escrow.cli;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.api.DeploymentClient;
import com.valmere.escrow.cluster.restore.BlockRecovery;
import com.valmere.escrow.cluster.restore.CatalogRecovery;
import com.valmere.escrow.cluster.restore.StoreResync;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "resync",
        description = {
            "Completes a restore of the hubs: merges the stores' operations since the backup, and gives the stores new slices.",
            "The stores' nodes keep running, and their tills get 503 for a short time. It is safe to repeat."
        },
        footer = "  escrow store resync --dir chain")
final class StoreResyncCommand extends BaseCommand {
    private static final int MAX_LISTED_COUNT = 20;

    @Mixin
    private DirectoryOption directory;

    @Option(
            names = {"--store", "--stores"},
            paramLabel = "LIST",
            description = "Only these stores, such as 1,4-9. Default: all.")
    private Converters.@Nullable StoreList selection;

    @Option(
            names = "--timeout-s",
            paramLabel = "SECONDS",
            description = "How long one store may take for one step. Default: 600.")
    private int timeoutSeconds = 600;

    @Override
    void execute() throws IOException {
        try (DeploymentClient client = directory.openClient()) {
            Collection<Integer> stores =
                    selection == null ? client.getDeployment().getStores() : selection.stores();
            if (!client.getDeployment().getStores().containsAll(stores)) {
                throw new CommandException("the deployment lacks one of the stores " + formatList(stores) + ".");
            }
            List<Integer> unreachableStores = StoreResync.listUnreachableStores(client, stores);
            if (!unreachableStores.isEmpty()) {
                throw new CommandException("these stores do not answer: " + formatList(unreachableStores)
                        + ". Name the others with --stores, and resync these when they are back.");
            }
            List<String> createdSkus = new CatalogRecovery(client).createMissingItems(stores);
            List<String> blockedSkus = new BlockRecovery(client).recoverBlocks(stores);
            if (!blockedSkus.isEmpty()) {
                getOutput().println("Blocked again, as at the stores: " + formatList(blockedSkus) + ".");
            }
            if (!createdSkus.isEmpty()) {
                throw new CommandException(
                        "the backup lacked these items, which now exist without stock: " + formatList(createdSkus)
                                + ". Repeat the imports and adjustments since the backup, and then this command.");
            }
            new StoreResync(client, stores, Duration.ofSeconds(timeoutSeconds)).resyncStores(getOutput()::println);
            getOutput().println("Every operation is merged, and the stores are connected.");
        }
    }

    private static String formatList(Collection<?> values) {
        String listed = String.join(
                ", ",
                values.stream().limit(MAX_LISTED_COUNT).map(String::valueOf).toList());
        return values.size() > MAX_LISTED_COUNT
                ? listed + " and " + (values.size() - MAX_LISTED_COUNT) + " more"
                : listed;
    }
}
