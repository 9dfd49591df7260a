package com.valmere.escrow.admin.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.admin.deployment.CredentialRotation.AuthorityStep;
import com.valmere.escrow.node.CredentialsFile;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.GroupSecret;
import com.valmere.escrow.node.config.HubSecret;
import com.valmere.escrow.node.config.TokenFile;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CredentialRotationTest {
    private static final NodeId HUB = NodeId.ofHub(3, 2);
    private static final NodeId STORE = NodeId.ofStore(1, 1);
    private static final NodeId SIBLING = NodeId.ofStore(1, 2);
    private static final NodeId OTHER_STORE = NodeId.ofStore(2, 1);
    private static final TokenName TILL = TokenName.ofTill(1);

    private DeploymentDirectory directory;
    private CredentialRotation rotation;

    @BeforeEach
    void createDirectory(@TempDir Path root) throws IOException {
        directory = new DeploymentDirectory(root);
        directory.create(DeploymentDirectoryTest.createDeployment());
        rotation = new CredentialRotation(directory);
    }

    @Test
    void acceptsBothTokensUntilTheOldOneIsRetired() throws Exception {
        String oldToken = readToken(TILL);

        assertThat(rotation.rotateToken(TILL)).map(NodePlacement::id).isEqualTo(STORE.getGroupMembers());
        assertThat(readToken(TILL)).isNotEqualTo(oldToken);
        assertThat(loadNode(STORE).findCaller(oldToken))
                .extracting(Caller::tokenName)
                .isEqualTo("till-1");

        rotation.retireTokens(TILL);
        assertThat(loadNode(STORE).findCaller(oldToken)).isNull();
        assertThat(loadNode(STORE).findCaller(readToken(TILL)))
                .extracting(Caller::tokenName)
                .isEqualTo("till-1");
    }

    @Test
    void givesOneGiftCardSecretToEveryStoreAndNoHubThroughEveryRotation() throws Exception {
        byte[] secret = readGiftCardSecret(OTHER_STORE);

        for (AuthorityStep step : AuthorityStep.values()) {
            rotation.rotateAuthority(step);
        }
        rotation.rotateToken(TILL);

        assertThat(readGiftCardSecret(STORE)).isEqualTo(secret).isNotEqualTo(new byte[secret.length]);
        assertThat(readGiftCardSecret(HUB)).isEmpty();
    }

    @Test
    void givesEachStoreItsOwnGroupSecretUntilARevocation() throws Exception {
        ByteString secret = loadGroupSecret(STORE).orElseThrow();
        rotation.renewCertificates();
        assertThat(loadGroupSecret(SIBLING)).contains(secret);
        assertThat(loadGroupSecret(OTHER_STORE).orElseThrow()).isNotEqualTo(secret);
        assertThat(loadGroupSecret(HUB)).isEmpty();
        Path siblingFile = GroupSecret.getFile(directory.getCredentialsFile(SIBLING));
        String staleContent = Files.readString(siblingFile);

        rotation.revokeNode(STORE);

        assertThat(loadGroupSecret(SIBLING).orElseThrow())
                .isNotEqualTo(secret)
                .isEqualTo(loadGroupSecret(STORE).orElseThrow());
        for (String content : List.of(staleContent, "{")) {
            Files.writeString(siblingFile, content);
            assertThat(loadGroupSecret(SIBLING)).isEmpty();
        }
    }

    @Test
    void acceptsATokenOnlyWhereItBelongs() throws Exception {
        assertThat(loadNode(OTHER_STORE).findCaller(readToken(TILL))).isNull();
        assertThat(loadNode(HUB).findCaller(readToken(TILL))).isNull();
        assertThat(loadNode(STORE).findCaller(readToken(TokenName.ADMIN))).isNull();
    }

    @Test
    void keepsNodesThatAreOneAuthorityStepApartConnected() throws Exception {
        X509Certificate firstCertificate = readCertificate(STORE);
        for (AuthorityStep step : AuthorityStep.values()) {
            Authenticator laggingStore = loadNode(STORE);
            X509Certificate laggingCertificate = readCertificate(STORE);

            rotation.rotateAuthority(step);
            rotation.rotateAuthority(step);

            assertThat(loadNode(HUB).identifyPeer(laggingCertificate)).isEqualTo(STORE);
            assertThat(laggingStore.identifyPeer(readCertificate(HUB))).isEqualTo(HUB);
        }

        assertThatThrownBy(() -> loadNode(HUB).identifyPeer(firstCertificate))
                .hasMessageContaining("retired authority");
    }

    @Test
    void theHubSecretOutlivesARotationThatRelease3Began() throws IOException {
        Path secretFile = HubSecret.getFile(directory.getCredentialsFile(HUB));
        String expectedContent = Files.readString(secretFile);
        rotation.rotateAuthority(AuthorityStep.TRUST);
        rotation.rotateAuthority(AuthorityStep.ISSUE);
        Secrets issued = directory.readSecrets();
        ConfigFiles.writeJson(
                directory.root().resolve("secrets.json"),
                new Secrets(
                        issued.authorities(), 1, issued.tokens(), issued.generations(), issued.giftCardSecret(), null));

        rotation.rotateAuthority(AuthorityStep.RETIRE);

        assertThat(secretFile).hasContent(expectedContent);
    }

    @Test
    void onlyHubsHaveTheHubSecretAndItOutlivesTheAuthority() throws IOException {
        Path secretFile = HubSecret.getFile(directory.getCredentialsFile(HUB));
        String secret = Files.readString(secretFile);
        Files.delete(secretFile);

        for (AuthorityStep step : AuthorityStep.values()) {
            rotation.rotateAuthority(step);
        }
        rotation.renewCertificates();

        assertThat(secretFile).hasContent(secret);
        assertThat(HubSecret.getFile(directory.getCredentialsFile(NodeId.ofHub(3, 1))))
                .hasContent(secret);
        assertThat(HubSecret.getFile(directory.getCredentialsFile(STORE))).doesNotExist();
    }

    @Test
    void rejectsASkippedAuthorityStep() throws IOException {
        assertThatThrownBy(() -> rotation.rotateAuthority(AuthorityStep.ISSUE)).hasMessageContaining("'trust' first");
        rotation.rotateAuthority(AuthorityStep.TRUST);
        assertThatThrownBy(() -> rotation.rotateAuthority(AuthorityStep.RETIRE)).hasMessageContaining("'issue' first");
    }

    @Test
    void revokesEveryCertificateAndTokenThatAStoreEverHad() throws Exception {
        X509Certificate stolenCertificate = readCertificate(STORE);
        String stolenToken = readToken(TILL);
        rotation.renewCertificates();

        assertThat(rotation.revokeStore(1)).map(NodePlacement::id).doesNotContain(OTHER_STORE);

        assertThatThrownBy(() -> loadNode(HUB).identifyPeer(stolenCertificate)).hasMessageContaining("revoked");
        assertThat(loadNode(STORE).findCaller(stolenToken)).isNull();
        assertThat(loadNode(HUB).identifyPeer(readCertificate(STORE))).isEqualTo(STORE);
        assertThat(loadNode(HUB).identifyPeer(readCertificate(OTHER_STORE))).isEqualTo(OTHER_STORE);
    }

    @Test
    void revokesOneNodeAndLeavesItsSiblingsValid() throws Exception {
        X509Certificate stolenCertificate = readCertificate(STORE);
        X509Certificate siblingCertificate = readCertificate(SIBLING);

        rotation.revokeNode(STORE);

        assertThatThrownBy(() -> loadNode(SIBLING).identifyPeer(stolenCertificate))
                .hasMessageContaining("revoked");
        assertThat(loadNode(HUB).identifyPeer(siblingCertificate)).isEqualTo(SIBLING);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void httpsClientRejectsTheCertificateOfARevokedStore() throws Exception {
        X509Certificate[] stolenChain = {readCertificate(STORE)};

        rotation.revokeStore(1);

        KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
        authorities.load(null, null);
        for (byte[] authority : readCredentials(STORE).authorities()) {
            authorities.setCertificateEntry(
                    "authority-" + authorities.size(), CertifiedKey.parseCertificate(authority));
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(authorities);
        X509TrustManager client = (X509TrustManager) factory.getTrustManagers()[0];
        assertThatThrownBy(() -> client.checkServerTrusted(stolenChain, "UNKNOWN"))
                .isInstanceOf(CertificateException.class);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void credentialsOfARevokedStoreCannotTestAGiftCardCode() throws Exception {
        GiftCardHasher stolenHasher = new GiftCardHasher(readGiftCardSecret(STORE));

        rotation.revokeStore(1);

        long ledgerKey = new GiftCardHasher(readGiftCardSecret(OTHER_STORE)).computeKey("CODE");
        assertThat(stolenHasher.computeKey("CODE")).isNotEqualTo(ledgerKey);
    }

    @Test
    void retiredStoreFollowsAnAuthorityRotationUntilItsFinalReport() throws Exception {
        directory.addStore(new HostLayout(7_100, List.of()).placeStore(9, 1, List.of("s9-a", "s9-b", "s9-c"), 0));
        NodeId node = NodeId.ofStore(9, 1);
        directory.removeStore(9, true);
        directory.removeStore(9, true);

        for (AuthorityStep step : AuthorityStep.values()) {
            rotation.rotateAuthority(step);
        }

        assertThat(loadNode(HUB).identifyPeer(readCertificate(node))).isEqualTo(node);
        assertThat(loadNode(node).identifyPeer(readCertificate(HUB))).isEqualTo(HUB);
        assertThat(rotation.renewCertificates()).map(NodePlacement::id).contains(node);

        directory.removeStore(9, false);

        assertThat(rotation.renewCertificates()).map(NodePlacement::id).doesNotContain(node);
    }

    private Optional<ByteString> loadGroupSecret(NodeId node) throws IOException {
        return new CredentialsFile(node, directory.getCredentialsFile(node))
                .getAuthenticator()
                .findGroupSecret();
    }

    @Test
    void storesANamedTokenOnlyAsAHashUntilItsStoreIsRevoked(@TempDir Path exportDirectory) throws Exception {
        String token = new NamedTokens(directory).addToken(1, "desk", List.of("points"), 7);
        new CredentialRotation(directory).renewCertificates();
        Deployment deployment = directory.readDeployment();
        new HostExport(directory, deployment).exportHost(List.of(deployment.getNode(STORE)), exportDirectory);

        Path exportedFile = new DeploymentDirectory(exportDirectory).getCredentialsFile(STORE);
        assertThat(new CredentialsFile(STORE, exportedFile).getAuthenticator().findCaller(token))
                .isEqualTo(new Caller("desk", Set.of(Routes.Access.POINTS), 7));
        assertThat(TokenFile.getFile(exportedFile)).content().doesNotContain(token);
        assertThat(loadCaller(OTHER_STORE, token)).isEmpty();
        assertThat(loadCaller(HUB, token)).isEmpty();
        assertThat(loadCaller(SIBLING, token)).isPresent();
        new CredentialRotation(directory).revokeStore(1);
        assertThat(loadCaller(SIBLING, token)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "1, desk, read, 0, already exists",
        "1, Admin, read, 0, NAME",
        "1, till-2, read, 0, NAME",
        "1, a b, read, 0, NAME",
        "1, other, orders, 0, --scopes",
        "0, other, till, 0, --scopes",
        "0, other, public, 0, --scopes",
        "1, other, read, -1, --max-points",
        "99, other, read, 0, --store"
    })
    void refusesAnInvalidNamedToken(int store, String name, String scope, long maxPoints, String expectedText)
            throws Exception {
        NamedTokens tokens = new NamedTokens(directory);
        tokens.addToken(1, "desk", List.of("points"), 7);
        var expectedTokens = tokens.listTokens();

        assertThatThrownBy(() -> tokens.addToken(store, name, List.of(scope), maxPoints))
                .hasMessageContaining(expectedText);
        assertThat(tokens.listTokens()).isEqualTo(expectedTokens);
    }

    private Optional<Caller> loadCaller(NodeId node, String token) throws IOException {
        return Optional.ofNullable(new CredentialsFile(node, directory.getCredentialsFile(node))
                .getAuthenticator()
                .findCaller(token));
    }

    private String readToken(TokenName name) throws IOException {
        return directory.readSecrets().getToken(name);
    }

    private NodeCredentials readCredentials(NodeId node) throws IOException {
        return ConfigFiles.readJson(directory.getCredentialsFile(node), NodeCredentials.class);
    }

    private Authenticator loadNode(NodeId node) throws IOException, GeneralSecurityException {
        return new Authenticator(node, readCredentials(node));
    }

    private X509Certificate readCertificate(NodeId node) throws IOException, GeneralSecurityException {
        return CertifiedKey.parseCertificate(readCredentials(node).key().certificate());
    }

    private byte[] readGiftCardSecret(NodeId node) throws IOException {
        return ConfigFiles.readJson(directory.getCredentialsFile(node), NodeCredentials.class)
                .giftCardSecret();
    }
}
