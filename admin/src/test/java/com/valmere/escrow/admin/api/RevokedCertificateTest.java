package com.valmere.escrow.admin.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.valmere.escrow.admin.deployment.CredentialRotation;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.HostLayout;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedCertificateTest {
    private static final String HOST = "127.0.0.1";
    private static final NodeId STORE = NodeId.ofStore(1, 1);

    @Test
    void commandsRejectTheCertificateOfARevokedStore(@TempDir Path root) throws Exception {
        DeploymentDirectory directory = new DeploymentDirectory(root);
        directory.create(new HostLayout(7_100, List.of())
                .placeChain(new ChainSettings(1, 1, Timeouts.DEFAULT, null, null), List.of(HOST), List.of(HOST)));
        CertifiedKey oldKey = readKey(directory);
        assertThat(requestStatus(directory, oldKey)).isEqualTo(204);

        new CredentialRotation(directory).revokeStore(1);

        assertThatThrownBy(() -> requestStatus(directory, oldKey))
                .isInstanceOf(SSLHandshakeException.class)
                .hasMessageContaining("the certificate of store-1-1 is revoked");
        assertThat(requestStatus(directory, readKey(directory))).isEqualTo(204);
    }

    private static CertifiedKey readKey(DeploymentDirectory directory) throws IOException {
        return ConfigFiles.readJson(directory.getCredentialsFile(STORE), NodeCredentials.class)
                .key();
    }

    /** Sends a request with the client of the commands to a loopback server that presents {@code key}. */
    private static int requestStatus(DeploymentDirectory directory, CertifiedKey key) throws Exception {
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(createServerContext(key)));
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        });
        server.start();
        try (HttpClient client = HttpClients.createTrusting(
                directory.getAuthorityCertificatesFile(),
                directory.readSecrets().generations())) {
            URI url = URI.create("https://" + HOST + ":" + server.getAddress().getPort());
            return client.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        } finally {
            server.stop(0);
        }
    }

    private static SSLContext createServerContext(CertifiedKey key) throws GeneralSecurityException, IOException {
        char[] password = new char[0];
        KeyStore keys = KeyStore.getInstance("JKS");
        keys.load(null, null);
        keys.setKeyEntry("node", key.parsePrivateKey(), password, new Certificate[] {
            CertifiedKey.parseCertificate(key.certificate())
        });
        KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        factory.init(keys, password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(factory.getKeyManagers(), null, null);
        return context;
    }
}
