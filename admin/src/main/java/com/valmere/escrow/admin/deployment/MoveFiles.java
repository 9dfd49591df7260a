package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.ExtendedCertificate;
import com.valmere.escrow.node.config.MoveTable;
import com.valmere.escrow.node.config.Predecessor;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The files that the moves of hub nodes add to a {@link DeploymentDirectory}. An interrupted change is completed by making it again.
 *
 * <pre>
 * moves/ID.json        the node's {@link MovePlan}
 * nodes/ID.standby/    the configuration and credentials of its new process, until the commit
 * moves.json           the {@link MoveTable}
 * </pre>
 */
public record MoveFiles(DeploymentDirectory directory) {
    public List<MovePlan> listPlans() throws IOException {
        List<MovePlan> plans = new ArrayList<>();
        if (Files.isDirectory(getPlanDirectory())) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(getPlanDirectory(), "hub-*.json")) {
                for (Path file : files) {
                    plans.add(ConfigFiles.readJson(file, MovePlan.class));
                }
            }
        }
        return plans;
    }

    public Optional<MovePlan> findPlan(NodeId node) throws IOException {
        return listPlans().stream().filter(plan -> plan.getNode().equals(node)).findFirst();
    }

    /** Returns the placements of the new processes that the deployment does not name yet. */
    public List<NodePlacement> listStandbys() throws IOException {
        return listPlans().stream()
                .filter(MovePlan::hasStandby)
                .map(MovePlan::target)
                .toList();
    }

    /** Returns {@code deployment}'s nodes, and the standbys. */
    public List<NodePlacement> listProcesses(Deployment deployment) throws IOException {
        return appendStandbys(deployment.nodes());
    }

    /** Returns {@code nodes}, and the standbys of those that move, whose hosts need every change of their credentials too. */
    public List<NodePlacement> appendStandbys(List<NodePlacement> nodes) throws IOException {
        return Stream.concat(
                        nodes.stream(),
                        listStandbys().stream()
                                .filter(standby -> nodes.stream()
                                        .anyMatch(node -> node.id().equals(standby.id()))))
                .distinct()
                .toList();
    }

    public Path getStandbyConfigFile(NodeId node) {
        return directory.root().resolve("nodes", node + ".standby", "node.json");
    }

    public MoveTable readTable() throws IOException {
        return MoveTable.readIfExists(getTableFile());
    }

    /**
     * Replaces the plan of {@code node} with a new one, and writes the files of its standby.
     *
     * @param placer returns the target, given every process of the deployment
     */
    public MovePlan createPlan(NodeId node, Function<List<NodePlacement>, NodePlacement> placer) throws IOException {
        return directory.applyLocked(() -> {
            Deployment deployment = directory.readDeployment();
            Secrets secrets = directory.readSecrets();
            MovePlan plan = new MovePlan(
                    deployment.getNode(node),
                    secrets.getGeneration(node),
                    placer.apply(listProcesses(deployment)),
                    findLastGeneration(node, secrets) + 1,
                    MovePlan.State.PLANNED);
            Optional<MovePlan> previous = findPlan(node).filter(MovePlan::hasStandby);
            if (previous.isPresent()) {
                // A plan must never have the files of another one.
                writePlan(previous.get().withState(MovePlan.State.CANCELLING));
            }
            ConfigFiles.writeJson(
                    Predecessor.getFile(getStandbyCredentialsFile(node)),
                    new Predecessor(plan.generation(), plan.source().getPeerAddress()));
            secrets.writeCredentials(plan.target(), plan.generation(), getStandbyCredentialsFile(node));
            ConfigFiles.writeJson(
                    getStandbyConfigFile(node),
                    directory
                            .createConfigs(deployment.withNode(plan.target()), secrets)
                            .apply(plan.target()));
            return writePlan(plan);
        });
    }

    public MovePlan writePlan(MovePlan plan) throws IOException {
        ConfigFiles.writeJson(getPlanFile(plan.getNode()), plan);
        return plan;
    }

    /** Makes the target the deployment's node, revokes the source's certificate, and adds the move to the table. */
    public MovePlan commitPlan(MovePlan plan) throws IOException {
        NodeId node = plan.getNode();
        return directory.applyLocked(() -> {
            writePlan(plan.withState(MovePlan.State.COMMITTING));
            // This comes first, so that no export gives the new key to the old host.
            Deployment deployment = directory.readDeployment().withNode(plan.target());
            ConfigFiles.writeJson(directory.getDeploymentFile(), deployment);
            Secrets secrets = directory.readSecrets();
            secrets.generations().put(node, plan.generation());
            ConfigFiles.writeJson(directory.getSecretsFile(), secrets);
            ConfigFiles.writeText(
                    directory.getCredentialsFile(node), Files.readString(getStandbyCredentialsFile(node)));
            Files.deleteIfExists(ExtendedCertificate.getFile(directory.getCredentialsFile(node)));
            Deployment withUnreportedStores = directory.readDeploymentWithUnreportedStores();
            directory.writeConfigs(
                    withUnreportedStores,
                    secrets,
                    withUnreportedStores.nodes().stream()
                            .filter(other -> other.id().equals(node)
                                    || Deployment.listDialTargets(
                                                    other.id(),
                                                    deployment.settings().shardCount())
                                            .contains(node))
                            .toList());
            MoveTable table = readTable();
            if (table.findGeneration(node) < plan.generation()) {
                List<MoveTable.Move> moves = new ArrayList<>(table.moves());
                moves.add(new MoveTable.Move(
                        node.toString(),
                        plan.generation(),
                        plan.source().getPeerAddress(),
                        plan.target().getPeerAddress()));
                writeTable(moves, secrets);
            }
            return writePlan(plan.withState(MovePlan.State.COMMITTED));
        });
    }

    /** Ends a plan that is committed, or whose source runs again. */
    public void finishPlan(MovePlan plan) throws IOException {
        directory.applyLocked(() -> {
            Path standbyDirectory =
                    Objects.requireNonNull(getStandbyConfigFile(plan.getNode()).getParent());
            if (Files.exists(standbyDirectory)) {
                FileTrees.deleteRecursively(standbyDirectory);
            }
            return plan.state() == MovePlan.State.COMMITTED
                    ? Files.deleteIfExists(getPlanFile(plan.getNode()))
                    : writePlan(plan.withState(MovePlan.State.CANCELLED));
        });
    }

    /** Returns the highest generation of any certificate of {@code node}, including a cancelled standby's. */
    int findLastGeneration(NodeId node, Secrets secrets) throws IOException {
        return Math.max(
                secrets.getGeneration(node),
                findPlan(node).map(MovePlan::generation).orElse(0));
    }

    /** Signs the table with the current authority, and issues new credentials to the standbys of {@code nodes}. */
    void applySecrets(Secrets secrets, List<NodePlacement> nodes) throws IOException {
        for (MovePlan plan : listPlans()) {
            if (plan.hasStandby() && nodes.stream().anyMatch(node -> node.id().equals(plan.getNode()))) {
                secrets.writeCredentials(plan.target(), plan.generation(), getStandbyCredentialsFile(plan.getNode()));
            }
        }
        if (Files.exists(getTableFile())) {
            writeTable(readTable().moves(), secrets);
        }
    }

    /** Forgets all moves. Every one of {@code nodes} must be stopped, and have files that were written after the last move. */
    public void deleteTables(List<NodePlacement> nodes) throws IOException {
        for (NodePlacement node : nodes) {
            Files.deleteIfExists(MoveTable.getLearnedFile(directory.getCredentialsFile(node.id())));
        }
        Files.deleteIfExists(getTableFile());
    }

    Path getStandbyCredentialsFile(NodeId node) {
        return getStandbyConfigFile(node)
                .resolveSibling(directory.getCredentialsFile(node).getFileName());
    }

    Path getTableFile() {
        return MoveTable.getFile(directory.getDeploymentFile());
    }

    private void writeTable(List<MoveTable.Move> moves, Secrets secrets) throws IOException {
        ConfigFiles.writeJson(
                getTableFile(),
                new MoveTable(moves, secrets.createIssuer().signText(MoveTable.formatSignedText(moves))));
    }

    private Path getPlanDirectory() {
        return directory.root().resolve("moves");
    }

    private Path getPlanFile(NodeId node) {
        return getPlanDirectory().resolve(node + ".json");
    }
}
