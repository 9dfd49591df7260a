package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.salvage.BlockRecovery;
import com.valmere.escrow.admin.salvage.CatalogRecovery;
import com.valmere.escrow.admin.salvage.DeploymentAccess;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.RemovedStores;
import com.valmere.escrow.admin.salvage.RetiredSalvages;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedDirectories;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Diagnoses running stores, prints what it will do, and salvages and restarts some of them. */
abstract class StoreRestartCommand extends BaseCommand {
    private static final int MAX_LISTED_COUNT = 20;

    @Mixin
    private DirectoryOption directory;

    @Mixin
    private SalvageSources sources;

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

    @Option(names = "--dry-run", description = "Print the findings and the plan, and change nothing.")
    private boolean isDryRun;

    @Option(
            names = "--accept-missing",
            description = "Stop reporting the positions that an earlier run found in no log.")
    private boolean acceptsMissingRanges;

    abstract boolean needsRestart(Diagnosis diagnosis);

    /** Returns whether to stop after giving the hubs the stores' items and blocks. */
    boolean isCatalogOnly() {
        return false;
    }

    @Override
    final void execute() throws IOException {
        try (DeploymentClient client = directory.openClient();
                StoppedDirectories stopped =
                        new StoppedDirectories(client.getDeployment().settings().shardCount())) {
            Collection<Integer> openStores = client.getDeployment().getStores();
            Set<Integer> stores = new TreeSet<>(selection == null ? openStores : selection.stores());
            if (!openStores.containsAll(stores)) {
                throw new CommandException("the deployment lacks one of the stores " + formatList(stores) + ".");
            }
            sources.addNamedDirectories(stopped, directory);
            stopped.listStores().stream().filter(openStores::contains).forEach(stores::add);
            Set<Integer> retiredStores = new TreeSet<>(stopped.listStores());
            retiredStores.removeAll(openStores);
            requireRetired(client, retiredStores);
            Salvage salvage =
                    new Salvage(new DeploymentAccess(client), Duration.ofSeconds(timeoutSeconds), getOutput()::println);
            // A retired store keeps its missing ranges, which fail the audit until they are accepted.
            Set<Integer> reportedStores = new TreeSet<>(stores);
            reportedStores.addAll(retiredStores);
            List<Integer> allRetiredStores = selection == null ? listRetiredStores(client) : List.of();
            reportedStores.addAll(allRetiredStores);
            retiredStores.addAll(salvage.selectForkedStores(allRetiredStores));
            RetiredSalvages retiredSalvages = new RetiredSalvages(client, Duration.ofSeconds(timeoutSeconds));
            if (acceptsMissingRanges && !isDryRun) {
                salvage.acceptMissingRanges(reportedStores);
                retiredSalvages.acceptMissingOperations(reportedStores, getOutput()::println);
            }
            List<Diagnosis> diagnoses = salvage.diagnoseStores(stores);
            List<Integer> unreachableStores = new ArrayList<>();
            List<Integer> restartedStores =
                    planRestarts(diagnoses, stopped.listStores(), allRetiredStores, unreachableStores);
            List<String> lostRetirements = new ArrayList<>(
                    selection == null ? RemovedStores.describeIncompleteRetirements(client, retiredStores) : List.of());
            diagnoses.stream()
                    .filter(diagnosis -> diagnosis.needsSalvage() && allRetiredStores.contains(diagnosis.store()))
                    .forEach(
                            diagnosis -> lostRetirements.add(
                                    "store " + diagnosis.store()
                                            + " is retired, so it cannot restart; stop its nodes, and give their data directories to 'escrow store retire --lost --from'"));
            lostRetirements.forEach(finding -> getOutput().println("Found: " + finding + "."));
            printList("Plan: salvage the retired stores", retiredStores);
            if (restartedStores.isEmpty() && retiredStores.isEmpty()) {
                salvage.reportMissingRanges(reportedStores);
                salvage.requireVerifiedLogs();
                requireNoOmissions(diagnoses, lostRetirements);
                requireSalvagedOperations(retiredSalvages);
                getOutput().println("Nothing to salvage.");
            } else if (isDryRun) {
                stopped.getLogs()
                        .forEach(log -> printList(
                                "Damaged in " + log.name() + ":",
                                log.log().readDoubts().damagedParts()));
                requireReachable(unreachableStores);
                requireNoOmissions(diagnoses, lostRetirements);
            } else if (isCatalogOnly()) {
                printList("Recreated without stock:", recoverCatalog(client, restartedStores));
                salvage.openStores(restartedStores);
                salvage.recoverImportDependencies(restartedStores);
                getOutput()
                        .println("Lost import rows and adjustments, as far as the stores know: "
                                + salvage.takeLostHubChangeCount(restartedStores) + ".");
                // Each store's catalog is a prefix of the lost one, so a later run only appends items.
                printList(
                        "Create no new item yet, because the hubs may still lack items of the stores",
                        unreachableStores);
                requireReachable(unreachableStores);
                getOutput()
                        .println("No operation is merged yet. Repeat the changes at the hubs since the backup, in their"
                                + " original order, and then run this command without --catalog-only.");
            } else {
                List<String> createdSkus = recoverCatalog(client, restartedStores);
                salvage.openStores(restartedStores);
                salvage.recoverImportDependencies(restartedStores);
                requireRepeatedChanges(createdSkus, salvage.takeLostHubChangeCount(restartedStores));
                SalvageSources.addLocalDirectories(stopped, directory, restartedStores, false, getOutput());
                salvage.rebuildStores(retiredStores, stopped.getLogs());
                retiredSalvages.recordOperations(retiredStores);
                salvage.restartStores(restartedStores, stopped.getLogs());
                printList(
                        "New signups and items may be refused until a resync reaches these stores, or they are rebuilt or retired:",
                        salvage.listStoresWithUnknownSignups());
                StoreRebuildCommand.recordGapAdjustments(client, getOutput());
                salvage.reportMissingRanges(reportedStores);
                salvage.requireVerifiedLogs();
                requireReachable(unreachableStores);
                requireNoOmissions(diagnoses, lostRetirements);
                requireSalvagedOperations(retiredSalvages);
                getOutput().println("Every operation on these logs is merged, and the open stores are connected.");
            }
        }
    }

    private void requireSalvagedOperations(RetiredSalvages retiredSalvages) {
        List<String> findings = selection == null ? retiredSalvages.describeMissingOperations() : List.of();
        if (!findings.isEmpty()) {
            throw new CommandException(String.join(". ", findings) + ".");
        }
    }

    private void requireNoOmissions(List<Diagnosis> diagnoses, List<String> lostRetirements) {
        diagnoses.stream()
                .flatMap(Diagnosis::describeOmissions)
                .forEach(omission -> getOutput().println("Not examined: " + omission + "."));
        List<Integer> stores = diagnoses.stream()
                .filter(diagnosis -> !diagnosis.omissions().isEmpty())
                .map(Diagnosis::store)
                .toList();
        if (!stores.isEmpty()) {
            throw new CommandException(
                    "these stores have data that was not examined, and that may hold operations which the hubs lack: "
                            + formatList(stores) + ".");
        }
        if (!lostRetirements.isEmpty()) {
            throw new CommandException(String.join(". ", lostRetirements) + ".");
        }
    }

    private static List<Integer> listRetiredStores(DeploymentClient client) {
        return client.createHubClient().listStores().stream()
                .filter(HubClient.Store::isRetired)
                .map(HubClient.Store::store)
                .toList();
    }

    private static void requireRetired(DeploymentClient client, Collection<Integer> stores) {
        for (int store : stores) {
            if (!client.createHubClient().getStore(store).isRetired()) {
                throw new CommandException("--from names a directory of store " + store
                        + ", which the deployment lacks. Give it to 'escrow store retire --lost'.");
            }
        }
    }

    private static void requireReachable(List<Integer> unreachableStores) {
        if (!unreachableStores.isEmpty()) {
            throw new CommandException("these stores do not answer: " + formatList(unreachableStores)
                    + ". Start two nodes of each, with this release, or name the others with --stores. A store with one disk left"
                    + " needs 'escrow host promote', and one with none 'escrow store rebuild'.");
        }
    }

    /** Returns the stores to restart, and adds to {@code unreachableStores} those that need it but have no quorum. */
    private List<Integer> planRestarts(
            List<Diagnosis> diagnoses,
            List<Integer> namedStores,
            List<Integer> retiredStores,
            List<Integer> unreachableStores) {
        List<Integer> restartedStores = new ArrayList<>();
        for (Diagnosis diagnosis : diagnoses) {
            diagnosis.describeFindings().forEach(finding -> getOutput().println("Found: " + finding + "."));
            diagnosis.describeSilentNodes().forEach(line -> getOutput().println("Not examined: " + line + "."));
            // A store that was retired through the API is still in the deployment, but takes no new slices.
            if ((needsRestart(diagnosis) && !retiredStores.contains(diagnosis.store()))
                    || namedStores.contains(diagnosis.store())) {
                (diagnosis.hasQuorum() ? restartedStores : unreachableStores).add(diagnosis.store());
            }
        }
        if (restartedStores.isEmpty()) {
            requireReachable(unreachableStores);
        }
        if (!isCatalogOnly()) {
            printList("Plan: pause the tills, salvage the logs and restart the stores", restartedStores);
        }
        return restartedStores;
    }

    /** A restart replaces a store's catalog and blocks with the hubs', so restored hubs must get them first. Returns the new skus. */
    private List<String> recoverCatalog(DeploymentClient client, List<Integer> stores) {
        reopenLostStores(client);
        List<String> createdSkus = new CatalogRecovery(client).createMissingItems(stores);
        printList("Blocked again, as at the stores:", new BlockRecovery(client).recoverBlocks(stores));
        return createdSkus;
    }

    /** Includes the stores that this command leaves out: the hubs defer compensations only for stores that they know. */
    private static void reopenLostStores(DeploymentClient client) {
        HubClient hubs = client.createHubClient();
        Set<Integer> stores = new TreeSet<>(client.getDeployment().getStores());
        stores.addAll(client.listRemovedStores());
        // A store that only some shards lack has the merged position 0.
        hubs.listStores().stream()
                .filter(known ->
                        known.mergedPosition() > 0 || known.isRetiring() || known.isRetired() || !known.isReplaying())
                .forEach(known -> stores.remove(known.store()));
        stores.forEach(hubs::reopenStore);
    }

    private static void requireRepeatedChanges(List<String> createdSkus, long lostChangeCount) {
        if (!createdSkus.isEmpty()) {
            throw new CommandException(
                    "the backup lacked these items, which now exist without stock: " + formatList(createdSkus)
                            + ". Repeat the imports and adjustments since the backup, and then this command.");
        }
        if (lostChangeCount > 0) {
            throw new CommandException(
                    "the backup lacks at least " + lostChangeCount
                            + " import rows and adjustments, on which the stores' operations may depend,"
                            + " so nothing is merged yet. Repeat the imports and adjustments since the backup, and then this command.");
        }
    }

    private void printList(String introduction, Collection<?> values) {
        if (!values.isEmpty()) {
            getOutput().println(introduction + " " + formatList(values) + ".");
        }
    }

    private static String formatList(Collection<?> values) {
        String listed =
                values.stream().limit(MAX_LISTED_COUNT).map(String::valueOf).collect(Collectors.joining(", "));
        return values.size() > MAX_LISTED_COUNT
                ? listed + " and " + (values.size() - MAX_LISTED_COUNT) + " more"
                : listed;
    }
}
