package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.salvage.DeploymentAccess;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedDirectories;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.node.ChainIdFile;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The data directories that a command salvages, besides those of running nodes. */
final class SalvageSources {
    /** What {@code store rebuild} puts between a local data directory's name and the time when it renames it. */
    static final String DISCARDED_INFIX = ".discarded-";

    @Option(
            names = "--from",
            paramLabel = "DATA_DIR",
            arity = "1..*",
            description = "Data directories of store nodes that do not run, or copies of them. They are only read.")
    private List<Path> dataDirectories = List.of();

    @Option(
            names = "--assume-same-chain",
            description =
                    "Accept a --from directory that has no chain-id file and shares no operation with the history.")
    private boolean assumesSameChain;

    @Option(
            names = "--lost-items",
            paramLabel = "SKU",
            split = ",",
            converter = SkuConverter.class,
            description = "After a restore from an old copy: the items that it has lost and that no log knows,"
                    + " in the order of their creation.")
    private List<String> lostSkus = List.of();

    static final class SkuConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (text.isEmpty() || text.length() > Skus.MAX_LENGTH) {
                throw new TypeConversionException(
                        "expected a sku of 1 to " + Skus.MAX_LENGTH + " characters, got '" + text + "'");
            }
            return text;
        }
    }

    Salvage createSalvage(DeploymentClient client, Duration timeout, PrintWriter output) {
        Salvage salvage = new Salvage(new DeploymentAccess(client), timeout, output::println);
        salvage.setLostSkus(lostSkus);
        return salvage;
    }

    boolean hasNamedDirectories() {
        return !dataDirectories.isEmpty();
    }

    /** Reads the directories of {@code --from}. Unlike a local cluster's own, each must be readable. */
    void addNamedDirectories(StoppedDirectories stopped, DirectoryOption directory) throws IOException {
        addNamedDirectories(stopped, directory, _ -> {});
    }

    private void addNamedDirectories(
            StoppedDirectories stopped, DirectoryOption directory, Consumer<StoppedLog> validator) throws IOException {
        for (Path dataDirectory : dataDirectories) {
            byte[] giftCardSecret = directory.getDirectory().readSecrets().giftCardSecret();
            if (ChainIdFile.isFromOtherChain(dataDirectory, giftCardSecret)) {
                throw new CommandException(dataDirectory + " is from another chain than " + directory.path + ".");
            }
            int firstIndex = stopped.getLogs().size();
            stopped.addDirectory(dataDirectory, false);
            validator.accept(stopped.getLogs().getLast());
            if (assumesSameChain
                    || ChainIdFile.hasChainId(dataDirectory)
                    || stopped.matchesGiftCardSecret(giftCardSecret, firstIndex)) {
                continue;
            }
            try (DeploymentClient client = directory.openClient()) {
                if (!stopped.sharesOperationWithHubs(new DeploymentAccess(client), firstIndex)) {
                    throw new CommandException(
                            dataDirectory + " may be from another chain than " + directory.path
                                    + ": it has no chain-id file, and shares no operation with the history. If it is from this chain, add --assume-same-chain.");
                }
            }
        }
    }

    /** Returns the directories of {@code --from}, each of which must belong to one of {@code stores}. */
    StoppedDirectories readNamedDirectories(DirectoryOption directory, Collection<Integer> stores) throws IOException {
        StoppedDirectories stopped =
                new StoppedDirectories(directory.readDeployment().settings().shardCount());
        try {
            addNamedDirectories(stopped, directory, named -> {
                if (!stores.contains(named.log().getStore())) {
                    throw new CommandException(named.name() + " is a directory of store "
                            + named.log().getStore() + ", expected one of " + stores + ".");
                }
            });
            return stopped;
        } catch (IOException | RuntimeException e) {
            stopped.close();
            throw e;
        }
    }

    /** In a local cluster, reads the renamed directories of {@code stores} and, if {@code areStopped}, their current ones. */
    static void addLocalDirectories(
            StoppedDirectories stopped,
            DirectoryOption directory,
            Collection<Integer> stores,
            boolean areStopped,
            PrintWriter output)
            throws IOException {
        if (!LocalCluster.isLocalCluster(directory.path)) {
            return;
        }
        Set<String> nodeNames = stores.stream()
                .flatMap(store -> NodeId.ofStore(store, 1).getGroupMembers().stream())
                .map(NodeId::toString)
                .collect(Collectors.toSet());
        NodePlacement anyNode = directory.readDeployment().nodes().getFirst();
        try (Stream<Path> entries = Files.list(
                directory.getDirectory().getDataDirectory(anyNode).resolve("..").normalize())) {
            for (Path entry : entries.sorted().toList()) {
                String[] nameParts = entry.getFileName().toString().split(Pattern.quote(DISCARDED_INFIX), -1);
                if (nodeNames.contains(nameParts[0]) && (areStopped || nameParts.length > 1) && hasFiles(entry)) {
                    try {
                        stopped.addDirectory(entry, true);
                    } catch (IOException e) {
                        output.println("Not salvaged, and not deleted: " + e.getMessage());
                    }
                }
            }
        }
    }

    /** Throws if a running node of {@code store} preserves a log, because no audit would find it once the node is gone. */
    static void requireNoPreservedLogs(DeploymentClient client, int store, String remedy) {
        List<NodeId> nodes =
                new Salvage(new DeploymentAccess(client), Duration.ZERO, _ -> {}).listNodesWithPreservedLogs(store);
        if (!nodes.isEmpty()) {
            throw new CommandException(
                    nodes.getFirst() + " preserves a log that may hold operations which the hubs lack. " + remedy);
        }
    }

    static boolean hasFiles(Path dataDirectory) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(dataDirectory)) {
            return entries.findAny().isPresent();
        }
    }

    /** Returns the nodes of {@code store} that answer, with their log's position. */
    static Map<NodeId, Long> probePositions(DeploymentClient client, int store) {
        return new Salvage(new DeploymentAccess(client), Duration.ZERO, _ -> {}).probePositions(store);
    }
}
