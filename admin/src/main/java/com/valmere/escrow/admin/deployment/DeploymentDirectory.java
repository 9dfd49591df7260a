package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.security.CertifiedKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a deployment. A host needs only the {@code nodes/<id>} directories of its own nodes.
 *
 * <pre>
 * deployment.json               the {@link Deployment}; written last, so that it marks a complete directory
 * unreported-stores.json        the nodes of the retired stores that may still send their final report
 * backup.json                   the {@link BackupSetting}; absent in a deployment of release 0.3.0 or earlier
 * salvaged-stores/N.json        where the last salvage of the retired store N has ended
 * secrets.json                  the {@link Secrets}
 * ca.pem                        the authorities' certificates, for HTTPS clients
 * nodes/ID/node.json            the {@link NodeConfig}
 * nodes/ID/credentials.json     the node's key and token hashes; a running node reloads it
 * </pre>
 *
 * <p>{@link MoveFiles} has further files. Changes hold a file lock, so that several processes may make them concurrently.
 */
public record DeploymentDirectory(Path root) {
    private static final String CREDENTIALS_FILE = "credentials.json";

    private record UnreportedStores(List<NodePlacement> nodes) {}

    private interface NodeWriter {
        void writeFiles(NodePlacement node) throws IOException;
    }

    public boolean exists() {
        return Files.exists(getDeploymentFile());
    }

    /** Creates a deployment without a backup repository. */
    public void create(Deployment deployment) throws IOException {
        create(deployment, BackupSetting.NONE);
    }

    /** Generates secrets, and writes every node's configuration and credentials. Creates no data directory. */
    public void create(Deployment deployment, BackupSetting backup) throws IOException {
        applyLocked(() -> {
            if (exists()) {
                throw new IOException(root + " already holds a deployment");
            }
            ConfigFiles.writeJson(getBackupFile(), backup);
            return writeNodes(deployment, Secrets.generate(), deployment.nodes());
        });
    }

    /** Adds the three nodes of a new store. No other node's files change. */
    public Deployment addStore(List<NodePlacement> storeNodes) throws IOException {
        return applyLocked(() -> {
            Deployment deployment = readDeployment();
            List<NodePlacement> nodes = new ArrayList<>(deployment.nodes());
            nodes.addAll(storeNodes);
            return writeNodes(new Deployment(deployment.settings(), nodes), readSecrets(), storeNodes);
        });
    }

    /** Removes the nodes of a retired store from the deployment. Their files stay, and follow each rotation if {@code mayReconnect}. */
    public void removeStore(int store, boolean mayReconnect) throws IOException {
        List<NodeId> storeNodes = NodeId.ofStore(store, 1).getGroupMembers();
        applyLocked(() -> {
            Deployment deployment = readDeployment();
            List<NodePlacement> previousNodes = readUnreportedNodes();
            List<NodePlacement> unreportedNodes = Stream.concat(previousNodes.stream(), deployment.nodes().stream())
                    .filter(node -> storeNodes.contains(node.id()) ? mayReconnect : previousNodes.contains(node))
                    .distinct()
                    .toList();
            if (!unreportedNodes.equals(previousNodes)) {
                ConfigFiles.writeJson(getUnreportedStoresFile(), new UnreportedStores(unreportedNodes));
            }
            List<NodePlacement> nodes = new ArrayList<>(deployment.nodes());
            return nodes.removeIf(node -> storeNodes.contains(node.id()))
                    ? writeNodes(new Deployment(deployment.settings(), nodes), readSecrets(), List.of())
                    : deployment;
        });
    }

    /** Adds the retired stores that may reconnect, except those with a host on which a node of the deployment runs. */
    public Deployment readDeploymentWithUnreportedStores() throws IOException {
        Deployment deployment = readDeployment();
        Set<String> usedHosts = deployment.groupNodesByHost().keySet();
        List<NodePlacement> nodes = new ArrayList<>(deployment.nodes());
        readUnreportedNodes().stream()
                .collect(Collectors.groupingBy(node -> node.id().group()))
                .values()
                .stream()
                .filter(storeNodes -> storeNodes.stream().noneMatch(node -> usedHosts.contains(node.advertisedHost())))
                .forEach(nodes::addAll);
        return new Deployment(deployment.settings(), nodes);
    }

    private List<NodePlacement> readUnreportedNodes() throws IOException {
        return Files.exists(getUnreportedStoresFile())
                ? ConfigFiles.readJson(getUnreportedStoresFile(), UnreportedStores.class)
                        .nodes()
                : List.of();
    }

    private Path getUnreportedStoresFile() {
        return root.resolve("unreported-stores.json");
    }

    /**
     * Replaces the deployment, and rewrites the files of its nodes. Tokens and data stay. A running node uses its new
     * configuration after a restart.
     */
    public void update(Deployment deployment) throws IOException {
        applyLocked(() -> {
            ChainSettings previous = readDeployment().settings();
            if (previous.shardCount() != deployment.settings().shardCount()
                    || previous.initialStoreCount() != deployment.settings().initialStoreCount()) {
                throw new IllegalArgumentException("shard_count must stay " + previous.shardCount()
                        + ", and initial_store_count must stay " + previous.initialStoreCount());
            }
            return writeNodes(deployment, readSecrets(), deployment.nodes());
        });
    }

    public Optional<BackupSetting> findBackupSetting() throws IOException {
        return Files.exists(getBackupFile())
                ? Optional.of(ConfigFiles.readJson(getBackupFile(), BackupSetting.class))
                : Optional.empty();
    }

    /** Returns the saved setting, with {@code location} unless that is null or names the same repository. Writes nothing. */
    public BackupSetting replaceBackupLocation(@Nullable BackupLocation location) throws IOException {
        BackupSetting saved = findBackupSetting().orElse(BackupSetting.NONE);
        return location == null || location.equals(resolveLocation(saved))
                ? saved
                : new BackupSetting(location, saved.isDisabled());
    }

    /** Returns null if there is no repository, or if its path is relative and the hubs run from another directory. */
    public @Nullable BackupLocation resolveLocation(BackupSetting setting) throws IOException {
        BackupLocation location = setting.location();
        if (location == null || (location.hasRelativePath() && Files.notExists(root.resolve("data")))) {
            return null;
        }
        Path configFile = new DeploymentDirectory(root.toRealPath()).getConfigFile(NodeId.ofHub(1, 1));
        return location.resolvePaths(configFile.resolveSibling("."));
    }

    /** Saves {@code setting}, also in the hubs' configurations, from which {@code escrow host restore} reads it. */
    public void writeBackupSetting(BackupSetting setting) throws IOException {
        applyLocked(() -> {
            BackupLocation location = addChainId(setting.location(), readSecrets());
            MoveFiles moves = new MoveFiles(this);
            List<Path> configFiles = Stream.concat(
                            readDeployment().getNodes(NodeId.Role.HUB).stream().map(node -> getConfigFile(node.id())),
                            moves.listStandbys().stream().map(node -> moves.getStandbyConfigFile(node.id())))
                    .toList();
            for (Path configFile : configFiles) {
                ConfigFiles.writeJson(
                        configFile,
                        ConfigFiles.readJson(configFile, NodeConfig.class).withBackup(location));
            }
            ConfigFiles.writeJson(getBackupFile(), setting);
            return true;
        });
    }

    private static @Nullable BackupLocation addChainId(@Nullable BackupLocation location, Secrets secrets) {
        return location == null ? null : location.withChainId(secrets.computeChainId());
    }

    private Path getBackupFile() {
        return root.resolve("backup.json");
    }

    public Deployment readDeployment() throws IOException {
        return ConfigFiles.readJson(getDeploymentFile(), Deployment.class);
    }

    public Secrets readSecrets() throws IOException {
        if (!Files.exists(getSecretsFile())) {
            throw new IOException(getSecretsFile() + " does not exist. This command needs the directory that"
                    + " 'escrow init' wrote, and not a host's part of it.");
        }
        return ConfigFiles.readJson(getSecretsFile(), Secrets.class);
    }

    public Path getConfigFile(NodeId node) {
        return root.resolve("nodes", node.toString(), "node.json");
    }

    public Path getCredentialsFile(NodeId node) {
        return getConfigFile(node).resolveSibling(CREDENTIALS_FILE);
    }

    public Path getDataDirectory(NodePlacement node) {
        return root.resolve(node.dataDirectory());
    }

    public Path getAuthorityCertificatesFile() {
        return root.resolve("ca.pem");
    }

    <T> T applyLocked(LockFile.Change<T> change) throws IOException {
        return new LockFile(Files.createDirectories(root), "deployment.lock").applyLocked(change);
    }

    /** Saves {@code secrets}, then issues new credentials to {@code nodes}. */
    void writeCredentials(Secrets secrets, List<NodePlacement> nodes) throws IOException {
        ConfigFiles.writeJson(getSecretsFile(), secrets);
        ConfigFiles.writeText(
                getAuthorityCertificatesFile(),
                secrets.authorities().stream()
                        .map(DeploymentDirectory::formatPem)
                        .collect(Collectors.joining()));
        writeInParallel(
                nodes,
                node -> secrets.writeCredentials(
                        node, secrets.getGeneration(node.id()), getCredentialsFile(node.id())));
        new MoveFiles(this).applySecrets(secrets, nodes);
    }

    private Deployment writeNodes(Deployment deployment, Secrets secrets, List<NodePlacement> nodes)
            throws IOException {
        nodes.forEach(node -> secrets.generateMissingTokens(node.id()));
        writeCredentials(secrets, nodes);
        writeConfigs(deployment, secrets, nodes);
        ConfigFiles.writeJson(getDeploymentFile(), deployment);
        return deployment;
    }

    void writeConfigs(Deployment deployment, Secrets secrets, List<NodePlacement> nodes) throws IOException {
        Function<NodePlacement, NodeConfig> configs = createConfigs(deployment, secrets);
        writeInParallel(nodes, node -> ConfigFiles.writeJson(getConfigFile(node.id()), configs.apply(node)));
    }

    Function<NodePlacement, NodeConfig> createConfigs(Deployment deployment, Secrets secrets) throws IOException {
        Map<NodeId, NodePlacement> placements =
                deployment.nodes().stream().collect(Collectors.toMap(NodePlacement::id, Function.identity()));
        BackupLocation backup =
                addChainId(findBackupSetting().orElse(BackupSetting.NONE).location(), secrets);
        return node -> createConfig(node, placements, deployment.settings())
                .withBackup(node.id().role() == NodeId.Role.HUB ? backup : null);
    }

    private static NodeConfig createConfig(
            NodePlacement node, Map<NodeId, NodePlacement> placements, ChainSettings settings) {
        Map<NodeId, Address> peers = new LinkedHashMap<>();
        for (NodeId peer : Deployment.listDialTargets(node.id(), settings.shardCount())) {
            Address advertisedAddress =
                    Objects.requireNonNull(placements.get(peer)).getPeerAddress();
            peers.put(peer, node.dialOverrides().getOrDefault(peer, advertisedAddress));
        }
        return new NodeConfig(
                node.id(),
                node.region(),
                node.peerListenAddress(),
                node.httpListenAddress(),
                Path.of("..", "..").resolve(node.dataDirectory()).toString(),
                CREDENTIALS_FILE,
                peers,
                node.id().role() == NodeId.Role.HUB ? settings : settings.withoutReceivers());
    }

    private static void writeInParallel(List<NodePlacement> nodes, NodeWriter writer) throws IOException {
        try {
            nodes.parallelStream().forEach(node -> {
                try {
                    writer.writeFiles(node);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static String formatPem(CertifiedKey key) {
        return "-----BEGIN CERTIFICATE-----\n"
                + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(key.certificate())
                + "\n-----END CERTIFICATE-----\n";
    }

    Path getDeploymentFile() {
        return root.resolve("deployment.json");
    }

    Path getSecretsFile() {
        return root.resolve("secrets.json");
    }
}
