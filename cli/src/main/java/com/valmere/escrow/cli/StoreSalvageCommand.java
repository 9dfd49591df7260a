package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.RetiredSalvages;
import com.valmere.escrow.admin.salvage.RetiredStores;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedDirectories;
import com.valmere.escrow.protocol.Identity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "salvage",
        description = {
            "Finds the stores whose disks hold operations that the hubs cannot merge, as those of an old copy or a forked node."
                    + " Merges each such operation once, by its identity, and lists the requests whose outcome no disk has.",
            "All three hubs must run. The tills of those stores get 503 for a short time. It is safe to repeat or interrupt."
        },
        footer = {
            "  escrow store salvage --dir chain --dry-run",
            "  escrow store salvage --dir chain --from /mnt/old/store-4-2",
            "  escrow store salvage --dir chain --store 4 --confirm till-2/1041"
        })
final class StoreSalvageCommand extends BaseCommand {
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
            names = "--confirm",
            paramLabel = "TILL/SEQUENCE",
            converter = IdentityConverter.class,
            description =
                    "Add this unconfirmed operation of --store to the history and the balances. A receipt suffices, unless"
                            + " the balances may already include it. Repeatable.")
    private List<Identity> confirmed = List.of();

    @Option(
            names = "--reject",
            paramLabel = "TILL/SEQUENCE",
            converter = IdentityConverter.class,
            description = "Drop this unconfirmed operation of --store for good. Repeatable.")
    private List<Identity> rejected = List.of();

    @Option(
            names = "--reject-unreadable",
            description = "Stop listing the unreadable files of truncated requests of --store.")
    private boolean rejectsUnreadableFiles;

    static final class IdentityConverter implements ITypeConverter<Identity> {
        private static final Pattern PATTERN = Pattern.compile("(.+)/([0-9]+)");

        @Override
        public Identity convert(String text) {
            Matcher matcher = PATTERN.matcher(text);
            if (!matcher.matches()) {
                throw new TypeConversionException("expected TILL/SEQUENCE, such as till-2/1041, got '" + text + "'");
            }
            return new Identity(matcher.group(1), Long.parseLong(matcher.group(2)));
        }
    }

    /** The stores that a run will change, and what it cannot repair. */
    private record Plan(List<Integer> restartedStores, Set<Integer> retiredStores, List<String> failures) {}

    @Override
    void execute() throws IOException {
        Optional<Decisions> decisions = getDecisions();
        try (DeploymentClient client = directory.openClient();
                StoppedDirectories stopped =
                        new StoppedDirectories(client.getDeployment().settings().shardCount())) {
            sources.addNamedDirectories(stopped, directory);
            Salvage salvage = sources.createSalvage(client, Duration.ofSeconds(timeoutSeconds), getOutput());
            decisions.ifPresent(salvage::setDecisions);
            Set<Integer> namedStores = new TreeSet<>(stopped.listStores());
            decisions.map(Decisions::store).ifPresent(namedStores::add);
            Plan plan = createPlan(client, salvage, namedStores);
            boolean isEmpty =
                    plan.restartedStores().isEmpty() && plan.retiredStores().isEmpty();
            if (isDryRun) {
                stopped.getLogs()
                        .forEach(log -> printList(
                                "Damaged in " + log.name() + ":",
                                log.log().readDoubts().damagedParts()));
            } else if (!isEmpty) {
                SalvageSources.addLocalDirectories(stopped, directory, plan.restartedStores(), false, getOutput());
                salvage.rebuildStores(plan.retiredStores(), stopped.getLogs());
                new RetiredSalvages(client).recordSalvages(plan.retiredStores());
                salvage.restartStores(plan.restartedStores(), stopped.getLogs());
                StoreRebuildCommand.recordGapAdjustments(client, getOutput());
                salvage.requireVerifiedLogs();
            }
            if (!plan.failures().isEmpty()) {
                throw new CommandException(String.join(". ", plan.failures()) + ".");
            }
            if (isEmpty) {
                getOutput().println("Nothing to salvage.");
            } else if (!isDryRun) {
                getOutput()
                        .println(
                                "Every confirmed operation on these logs is merged, and the open stores are connected.");
            }
        }
    }

    private Optional<Decisions> getDecisions() {
        if (confirmed.isEmpty() && rejected.isEmpty() && !rejectsUnreadableFiles) {
            return Optional.empty();
        }
        if (selection == null || selection.stores().size() != 1) {
            throw createUsageError("--confirm, --reject and --reject-unreadable need --store with one store.");
        }
        return Optional.of(
                new Decisions(selection.stores().iterator().next(), confirmed, rejected, rejectsUnreadableFiles));
    }

    /** @param namedStores are salvaged whatever their findings */
    private Plan createPlan(DeploymentClient client, Salvage salvage, Set<Integer> namedStores) {
        Collection<Integer> openStores = client.getDeployment().getStores();
        Set<Integer> retiredStores = new TreeSet<>(namedStores);
        retiredStores.removeAll(openStores);
        Set<Integer> stores = new TreeSet<>(selection == null ? openStores : selection.stores());
        stores.addAll(namedStores);
        stores.removeAll(retiredStores);
        if (!openStores.containsAll(stores)) {
            throw new CommandException("the deployment lacks one of the stores " + formatList(stores) + ".");
        }
        List<Integer> allRetiredStores = client.createHubClient().listStores().stream()
                .filter(HubClient.Store::isRetired)
                .map(HubClient.Store::store)
                .toList();
        for (int store : retiredStores) {
            if (!allRetiredStores.contains(store)) {
                throw new CommandException("--from names a directory of store " + store
                        + ", which the deployment lacks. Give it to 'escrow store retire --lost'.");
            }
        }
        Plan plan = new Plan(new ArrayList<>(), retiredStores, new ArrayList<>());
        if (selection == null) {
            RetiredStores.describeIncompleteRetirements(client, retiredStores)
                    .forEach(finding -> addFailure(plan, finding));
        }
        addDiagnoses(plan, salvage.diagnoseStores(stores), namedStores, allRetiredStores);
        printList("Plan: pause the tills, salvage the logs and restart the stores", plan.restartedStores());
        printList("Plan: salvage the retired stores", retiredStores);
        return plan;
    }

    private void addDiagnoses(
            Plan plan, List<Diagnosis> diagnoses, Set<Integer> namedStores, List<Integer> allRetiredStores) {
        List<Integer> unreachableStores = new ArrayList<>();
        List<Integer> unexaminedStores = new ArrayList<>();
        for (Diagnosis diagnosis : diagnoses) {
            int store = diagnosis.store();
            diagnosis.describeFindings().forEach(finding -> getOutput().println("Found: " + finding + "."));
            Stream.concat(diagnosis.describeSilentNodes(), diagnosis.describeOmissions())
                    .forEach(line -> getOutput().println("Not examined: " + line + "."));
            // A store that was retired through the API is still in the deployment, but takes no new slices.
            if (diagnosis.needsSalvage() && allRetiredStores.contains(store)) {
                addFailure(
                        plan,
                        "store " + store
                                + " is retired, so it cannot restart; stop its nodes, and give their data directories to 'escrow store retire --lost --from'");
            } else if (diagnosis.needsSalvage() || namedStores.contains(store)) {
                (diagnosis.hasQuorum() ? plan.restartedStores() : unreachableStores).add(store);
            } else if (!diagnosis.omissions().isEmpty()) {
                unexaminedStores.add(store);
            }
        }
        if (!unreachableStores.isEmpty()) {
            plan.failures()
                    .add("these stores do not answer: " + formatList(unreachableStores)
                            + ". Start two nodes of each, with this release, or name the others with --stores. A store with one disk left"
                            + " needs 'escrow host promote', and one with none 'escrow store rebuild'");
        }
        if (!unexaminedStores.isEmpty()) {
            plan.failures()
                    .add(
                            "these stores have data that was not examined, and that may hold operations which the hubs lack: "
                                    + formatList(unexaminedStores));
        }
    }

    private void addFailure(Plan plan, String finding) {
        getOutput().println("Found: " + finding + ".");
        plan.failures().add(finding);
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
