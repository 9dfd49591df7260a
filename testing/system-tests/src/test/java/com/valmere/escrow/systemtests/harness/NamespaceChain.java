package com.valmere.escrow.systemtests.harness;

import static com.valmere.escrow.systemtests.harness.CommandResult.runEscrow;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * One store and three hubs, deployed on six hosts of a {@link NamespaceNetwork} by the commands of a real deployment.
 * Each request is sent by curl, over HTTPS, from the host of the node that it is for, so no cut affects it.
 */
public final class NamespaceChain implements AutoCloseable {
    public static final List<Integer> HUB_HOSTS = List.of(1, 2, 3);
    public static final List<Integer> STORE_HOSTS = List.of(4, 5, 6);

    private static final List<Integer> ALL_HOSTS =
            Stream.concat(HUB_HOSTS.stream(), STORE_HOSTS.stream()).toList();
    private static final int REQUEST_TIMEOUT_SECONDS = 10;

    /** {@code status} is 0 if there was no response. */
    public record Answer(int status, JsonNode body) {}

    private final NamespaceNetwork network;
    private final DeploymentDirectory directory;
    private final DeploymentClient client;

    public NamespaceChain(NamespaceNetwork network, Path parentDirectory) throws IOException {
        this.network = network;
        directory = new DeploymentDirectory(parentDirectory.resolve("operator"));
        runEscrow(
                        "init",
                        "--no-backup",
                        "--dir",
                        directory.root(),
                        "--stores",
                        1,
                        "--shards",
                        1,
                        "--hub-hosts",
                        joinAddresses(HUB_HOSTS),
                        "--store-hosts",
                        joinAddresses(STORE_HOSTS))
                .requireSuccess();
        client = new DeploymentClient(directory);
        ParallelTasks.runAll(ALL_HOSTS, ALL_HOSTS.size(), host -> {
            String address = NamespaceNetwork.getAddress(host);
            Path hostDirectory = parentDirectory.resolve(address);
            runEscrow("host", "export", "--dir", directory.root(), "--host", address, "--to", hostDirectory)
                    .requireSuccess();
            runEscrow("host", "format", "--dir", hostDirectory, "--host", address)
                    .requireSuccess();
            network.runOnHost(
                            host, Distribution.buildCommand("host", "start", "--dir", hostDirectory, "--host", address))
                    .requireSuccess();
        });
    }

    /** Runs {@code escrow} on the first hub's host, with the operator's directory. */
    public CommandResult runCommand(Object... arguments) {
        ProcessBuilder command = Distribution.buildCommand(arguments);
        command.command().addAll(List.of("--dir", directory.root().toString()));
        return network.runOnHost(HUB_HOSTS.getFirst(), command);
    }

    /** Makes one attempt at the node of {@code host}: a POST of {@code body}, or a GET if it is null. */
    public Answer sendRequest(int host, String path, @Nullable Object body) {
        boolean isHub = HUB_HOSTS.contains(host);
        NodeId node = isHub ? NodeId.ofHub(host, 1) : NodeId.ofStore(1, STORE_HOSTS.indexOf(host) + 1);
        List<String> command = new ArrayList<>(List.of("curl", "--silent", "--noproxy", "*"));
        command.addAll(List.of("--max-time", "" + REQUEST_TIMEOUT_SECONDS, "--write-out", "%{stderr}%{http_code}"));
        command.addAll(
                List.of("--cacert", directory.getAuthorityCertificatesFile().toString()));
        command.addAll(List.of("--oauth2-bearer", isHub ? client.getAdminToken() : client.getTillToken(1)));
        if (body != null) {
            command.addAll(List.of(
                    "--header", "Content-Type: application/json", "--data", Json.MAPPER.writeValueAsString(body)));
        }
        command.add(client.getDeployment().getNode(node).getUrl() + path);
        CommandResult result = network.runOnHost(host, new ProcessBuilder(command));
        return result.exitCode() == 0
                ? new Answer(Integer.parseInt(result.errorOutput()), Json.MAPPER.readTree(result.output()))
                : new Answer(0, MissingNode.getInstance());
    }

    private static String joinAddresses(List<Integer> hosts) {
        return hosts.stream().map(NamespaceNetwork::getAddress).collect(Collectors.joining(","));
    }

    @Override
    public void close() {
        client.close();
    }
}
