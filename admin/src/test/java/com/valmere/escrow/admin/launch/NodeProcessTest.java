package com.valmere.escrow.admin.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.deployment.CredentialRotation;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NamedTokens;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.node.CredentialsFile;
import com.valmere.escrow.node.DataDirectories;
import com.valmere.escrow.node.NodeProcess;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.ExtendedCertificate;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.config.TokenFile;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.security.CertificateAuthority;
import com.valmere.escrow.transport.security.NodeCredentials;
import com.valmere.escrow.transport.security.TokenRole;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeProcessTest {
    private static final NodeId NODE = NodeId.ofHub(1, 1);

    /** An accepted token gets 400 for this limit, without a call to another node. */
    private static final String AUDIT_PATH = "/v1/admin-actions?limit=0";

    private final HttpClient client = HttpClient.newHttpClient();
    private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> handoverStart = new CompletableFuture<>();

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(2);

    private DeploymentDirectory directory;
    private NodeConfig config;
    private NodeProcess process;

    @BeforeEach
    void startProcess(@TempDir Path root) throws IOException {
        int port = ports.getBasePort();
        directory = new DeploymentDirectory(root);
        directory.create(new Deployment(
                new ChainSettings(1, 0, Timeouts.DEFAULT, null, null),
                NODE.getGroupMembers().stream()
                        .map(id -> NodePlacement.ofHost(id, id.replica(), Address.LOOPBACK_HOST, port, port + 1))
                        .toList()));
        config = NodeConfig.read(directory.getConfigFile(NODE));
        process = new NodeProcess(config, (_, cause) -> haltCauses.add(cause));
        process.start(_ -> new IdleNode());
    }

    @AfterEach
    void closeProcess() throws IOException {
        client.close();
        process.close();
        assertThat(haltCauses).isEmpty();
    }

    @Test
    void servesTheSystemEndpoints() throws IOException {
        String token = directory.readSecrets().getToken(TokenName.METRICS);

        assertThat(sendGet("/healthz", "").statusCode()).isEqualTo(200);
        assertThat(sendGet("/openapi.yaml", "").body()).contains("openapi: 3.1");
        assertThat(sendGet("/metrics", "").statusCode()).isEqualTo(401);
        assertThat(sendGet("/metrics", token).body())
                .contains("escrow_node_ready 1")
                .contains("escrow_http_responses_total{status=\"401\"} 1");
    }

    @Test
    void handsLeadershipOverAndReportsNotReadyAtShutdown() {
        assertThat(sendGet("/readyz", "").statusCode()).isEqualTo(200);

        process.prepareShutdown();

        assertThat(handoverStart).isDone();
        assertThat(sendGet("/readyz", "").statusCode()).isEqualTo(503);
    }

    @Test
    void refusesTheCredentialsOfAnotherNode() {
        assertThatThrownBy(() -> new CredentialsFile(NODE, directory.getCredentialsFile(NodeId.ofHub(2, 1))))
                .hasMessageEndingWith("the certificate belongs to hub-2-1, not to hub-1-1");
    }

    @Test
    void keepsItsCredentialsWhileTheirFileIsInvalid() throws IOException {
        String token = directory.readSecrets().getToken(TokenName.METRICS);

        Files.writeString(directory.getCredentialsFile(NODE), "{");

        waitForSample(token, "escrow_credentials_current 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{\"version\": 1, \"tokens\": [{\"name\"", "null"})
    void acceptsNoNamedTokenWhileTheTokenFileIsInvalid(String invalidContent) throws IOException {
        String namedToken = addAuditToken();
        Path credentialsFile = directory.getCredentialsFile(NODE);
        Path tokenFile = TokenFile.getFile(credentialsFile);
        String content = Files.readString(tokenFile);

        Files.writeString(tokenFile, invalidContent);

        waitForSample(directory.readSecrets().getToken(TokenName.METRICS), "escrow_credentials_current 0");
        assertThat(sendGet(AUDIT_PATH, namedToken).statusCode()).isEqualTo(401);
        assertThat(new CredentialsFile(NODE, credentialsFile).getAuthenticator())
                .as("the credentials of a node that starts")
                .isNotNull();

        Files.writeString(tokenFile, content);

        waitForAuditStatus(namedToken, 400);
    }

    @Test
    void revokesANamedTokenWhileTheCredentialsFileIsInvalid() throws IOException {
        String namedToken = addAuditToken();
        Files.writeString(directory.getCredentialsFile(NODE), "{");

        Files.delete(TokenFile.getFile(directory.getCredentialsFile(NODE)));

        waitForAuditStatus(namedToken, 401);
    }

    @Test
    void reloadsAFileThatIsRepairedWithoutANewSizeOrModificationTime() throws IOException {
        String token = directory.readSecrets().getToken(TokenName.METRICS);
        Path file = directory.getCredentialsFile(NODE);
        String content = Files.readString(file);
        FileTime modificationTime = FileTime.fromMillis(0);
        Path replacement = Files.writeString(file.resolveSibling("replacement"), "[" + content.substring(1));
        Files.setLastModifiedTime(replacement, modificationTime);
        Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
        waitForSample(token, "escrow_credentials_current 0");

        Files.writeString(file, content);
        Files.setLastModifiedTime(file, modificationTime);

        waitForSample(token, "escrow_credentials_current 1");
    }

    @ParameterizedTest
    @CsvSource({"METRICS, 0, 403", "READ, 0, 403", "ADMIN, 1000, 400"})
    void savesNoCertificateFromAReadOnlyTokenOrWithTrailingBytes(TokenRole role, int paddingBytes, int expectedStatus)
            throws IOException {
        Path file = directory.getCredentialsFile(NODE);
        byte[] certificate =
                ConfigFiles.readJson(file, NodeCredentials.class).key().certificate();
        ApiClient api = new ApiClient(
                client,
                List.of(URI.create("http://" + config.httpListenAddress())),
                directory.readSecrets().getToken(new TokenName(role, 0)));

        ExtendedCertificate body =
                new ExtendedCertificate(Arrays.copyOf(certificate, certificate.length + paddingBytes));

        assertThat(api.sendRequest("PUT", "/v1/certificate", body).status()).isEqualTo(expectedStatus);
        assertThat(ExtendedCertificate.getFile(file)).doesNotExist();
    }

    @Test
    void usesAnExtendedCertificateAlsoAfterARestartUntilItsKeyIsReplaced() throws Exception {
        Path file = directory.getCredentialsFile(NODE);
        Instant originalExpiryTime = readExpiryTime(file);
        Instant issueTime = Instant.now().plus(Duration.ofDays(365));
        byte[] certificate = new CertificateAuthority(
                        directory.readSecrets().authorities().getFirst(), () -> issueTime)
                .extendCertificate(
                        ConfigFiles.readJson(file, NodeCredentials.class).key(), Address.LOOPBACK_HOST);
        String token = directory.readSecrets().getToken(TokenName.ADMIN);
        String originalSample = readExpirySample(token);

        new ApiClient(client, List.of(URI.create("http://" + config.httpListenAddress())), token)
                .sendRequest("PUT", "/v1/certificate", new ExtendedCertificate(certificate))
                .requireSuccess();

        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1), () -> !readExpirySample(token).equals(originalSample)))
                .isTrue();
        Instant extendedExpiryTime = readExpiryTime(file);
        assertThat(extendedExpiryTime).isAfterOrEqualTo(originalExpiryTime.plus(Duration.ofDays(365)));

        new CredentialRotation(directory).revokeNode(NODE);

        assertThat(readExpiryTime(file)).isBefore(extendedExpiryTime);
    }

    @Test
    void formatsOnlyAnEmptyDataDirectoryThatIsNotInUse() throws IOException {
        Path stoppedNode = directory.getConfigFile(NodeId.ofHub(2, 1));
        DataDirectories.formatDirectory(stoppedNode);

        assertThatThrownBy(() -> DataDirectories.formatDirectory(stoppedNode)).hasMessageEndingWith("is not empty");
        assertThatThrownBy(() -> DataDirectories.formatDirectory(directory.getConfigFile(NODE)))
                .hasMessageContaining("is in use");
    }

    @Test
    void trustsOnlyADataDirectoryThatHasBelongedToTheNode() throws IOException {
        Path stoppedNode = directory.getConfigFile(NodeId.ofHub(2, 1));

        assertThatThrownBy(() -> DataDirectories.trustDirectory(stoppedNode, false))
                .hasMessageContaining("holds no data");
        DataDirectories.formatDirectory(stoppedNode);
        DataDirectories.trustDirectory(stoppedNode, false);
    }

    @Test
    void trustingAHubNodeDeletesItsAllowances() throws IOException {
        Path stoppedNode = directory.getConfigFile(NodeId.ofHub(2, 1));
        DataDirectories.formatDirectory(stoppedNode);
        Path allowances = Path.of(NodeConfig.read(stoppedNode).dataDirectory(), "allowances", "shard-1");
        Files.createFile(Files.createDirectories(allowances).resolve("segment"));

        DataDirectories.trustDirectory(stoppedNode, false);

        assertThat(allowances).isEmptyDirectory();
    }

    @Test
    void refusesToPromoteAnIncompleteArchiveUnlessItIsAccepted() throws IOException {
        NodePlacement node = directory.readDeployment().getNode(NodeId.ofHub(2, 1));
        DataDirectories.formatDirectory(directory.getConfigFile(node.id()));
        Path marker = Files.createFile(directory.getDataDirectory(node).resolve("archive-refilling"));
        NodeProcesses processes = new NodeProcesses(directory);

        assertThatThrownBy(() -> processes.promoteNodes(List.of(node), false, null))
                .hasMessageContaining("had not finished copying the archive");
        // The next check, which a directory that has never run cannot pass.
        assertThatThrownBy(() -> processes.promoteNodes(List.of(node), true, null))
                .hasMessageEndingWith("has no entry");
        assertThat(marker).exists();
    }

    @Test
    void closesItsDataDirectoryToOtherUsers() throws IOException {
        assertThat(Files.getPosixFilePermissions(Path.of(config.dataDirectory())))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    private static Instant readExpiryTime(Path credentialsFile) throws IOException {
        return new CredentialsFile(NODE, credentialsFile).getAuthenticator().getExpiryTime();
    }

    private String addAuditToken() throws IOException {
        String token = new NamedTokens(directory).addToken(NamedTokens.HUBS, "auditor", List.of("audit"), 1);
        waitForAuditStatus(token, 400);
        return token;
    }

    private void waitForAuditStatus(String token, int expectedStatus) {
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(20), () -> sendGet(AUDIT_PATH, token).statusCode() == expectedStatus))
                .as("status " + expectedStatus)
                .isTrue();
    }

    private void waitForSample(String token, String sample) {
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> sendGet("/metrics", token).body().contains("\n" + sample)))
                .as(sample)
                .isTrue();
    }

    private String readExpirySample(String token) {
        return sendGet("/metrics", token)
                .body()
                .lines()
                .filter(line -> line.startsWith("escrow_certificate_expiry_time_seconds"))
                .findFirst()
                .orElseThrow();
    }

    private HttpResponse<String> sendGet(String path, String token) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + config.httpListenAddress() + path))
                .header("Authorization", "Bearer " + token)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }

    private final class IdleNode implements Node {
        @Override
        public void registerRoutes(Routes routes) {}

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public CompletableFuture<Void> prepareShutdown() {
            handoverStart.complete(null);
            return handoverStart;
        }
    }
}
