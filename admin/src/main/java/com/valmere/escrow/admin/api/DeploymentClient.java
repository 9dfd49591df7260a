package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.Secrets;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.client.TillClient;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.NodeId.Role;
import com.valmere.escrow.transport.security.RepairSignature;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/** Reaches the nodes of a deployment, local or not, with the addresses and tokens that it had when it was opened. */
public final class DeploymentClient implements AutoCloseable {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final Secrets secrets;
    private final HttpClient httpClient;
    private final Map<Integer, String> repairSignatureByStore = new ConcurrentHashMap<>();

    public DeploymentClient(DeploymentDirectory directory) throws IOException {
        requireDeployment(directory);
        this.directory = directory;
        deployment = directory.readDeployment();
        secrets = directory.readSecrets();
        httpClient = HttpClients.createTrusting(directory.getAuthorityCertificatesFile(), secrets.generations());
    }

    public static void requireDeployment(DeploymentDirectory directory) {
        if (!directory.exists()) {
            throw new CommandException(directory.root() + " holds no cluster. Check --dir, or create one with"
                    + " 'escrow cluster up --dir " + directory.root() + "' or 'escrow init'.");
        }
    }

    public DeploymentDirectory getDirectory() {
        return directory;
    }

    public Deployment getDeployment() {
        return deployment;
    }

    /** Returns the stores that the deployment once had. Their till tokens stay in its secrets. */
    public List<Integer> listRemovedStores() {
        List<Integer> openStores = deployment.getStores();
        return secrets.tokens().keySet().stream()
                .map(name -> TokenName.parse(name).store())
                .filter(store -> store != 0 && !openStores.contains(store))
                .toList();
    }

    public String getAdminToken() {
        return secrets.getToken(TokenName.ADMIN);
    }

    public String getTillToken(int store) {
        return secrets.getToken(TokenName.ofTill(store));
    }

    /** Returns a client of all hub nodes, ordered by shard, so that a failover reaches another hub. */
    public HubClient createHubClient() {
        return new HubClient(createClient(deployment.getNodes(Role.HUB).stream()
                .sorted(Comparator.comparingInt(node -> node.id().group()))
                .toList()));
    }

    /** Returns a client of the nodes of one hub. */
    public HubClient createHubClient(int hub) {
        return new HubClient(createClient(deployment.getNodes(Role.HUB).stream()
                .filter(node -> node.id().replica() == hub)
                .toList()));
    }

    public ApiClient createStoreClient(int store) {
        return createClient(NodeId.ofStore(store, 1).getGroupMembers().stream()
                .map(deployment::getNode)
                .toList());
    }

    public TillClient createTillClient(int store, Duration timeout) {
        return new TillClient(httpClient, createStoreClient(store).getUrls(), getTillToken(store), timeout);
    }

    /** At a store node, the client also has the scope {@code repair}. */
    public ApiClient createNodeClient(NodeId node) {
        return createOperatorClient(deployment.getNode(node));
    }

    private ApiClient createOperatorClient(NodePlacement node) {
        ApiClient client = createClient(List.of(node));
        return node.id().role() == Role.HUB
                ? client
                : client.withRepairSignature(repairSignatureByStore.computeIfAbsent(
                        node.id().group(),
                        store -> RepairSignature.signToken(secrets.createIssuer(), getTillToken(store))));
    }

    /** Returns the body of one GET of {@code path}, or nothing if {@code node} does not answer 2xx in a few seconds. */
    public Optional<ApiResponse> probeNode(NodePlacement node, String path) {
        try {
            return Optional.of(createOperatorClient(node).sendOnce("GET", path, null, PROBE_TIMEOUT))
                    .filter(ApiResponse::isSuccess);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Returns the body of the node's {@code GET /v1/status}, or nothing if the node does not answer. */
    public Optional<JsonNode> probeStatus(NodePlacement node) {
        return probeNode(node, "/v1/status").map(ApiResponse::parseJson);
    }

    /** Returns whether {@code node} is ready and, if it belongs to a store, in the mode "connected". */
    public boolean isConnected(NodePlacement node) {
        if (probeNode(node, "/readyz").isEmpty()) {
            return false;
        }
        return node.id().role() == Role.HUB
                || probeStatus(node)
                        .map(status -> status.path("mode").asString(""))
                        .equals(Optional.of("connected"));
    }

    /** Returns false also if the store node does not answer, or has no quorum. */
    public boolean isSuperseded(NodePlacement node) {
        return probeNode(node, "/internal/log-summary")
                .filter(response ->
                        response.parseJson().required("is_superseded").asBoolean())
                .isPresent();
    }

    private ApiClient createClient(List<NodePlacement> nodes) {
        NodeId first = nodes.getFirst().id();
        return new ApiClient(
                httpClient,
                nodes.stream().map(NodePlacement::getUrl).toList(),
                first.role() == Role.HUB ? getAdminToken() : getTillToken(first.group()));
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
