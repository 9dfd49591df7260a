package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Creates the HTTP clients with which commands reach nodes. */
public final class HttpClients {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private HttpClients() {}

    /** Returns a client that trusts the JDK's certificate authorities. */
    public static HttpClient createDefault() {
        return createBuilder().build();
    }

    /** Returns a client that trusts only the certificates in the PEM file {@code authorityFile}. */
    public static HttpClient createTrusting(Path authorityFile) throws IOException {
        return createTrusting(authorityFile, Map.of());
    }

    /** Like {@link #createTrusting(Path)}, but also rejects a node's certificates below its entry in {@code minGenerations}. */
    public static HttpClient createTrusting(Path authorityFile, Map<NodeId, Integer> minGenerations)
            throws IOException {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            PKIXBuilderParameters parameters = new PKIXBuilderParameters(trustStore, null);
            // The authority publishes no revocation list.
            parameters.setRevocationEnabled(false);
            if (!minGenerations.isEmpty()) {
                parameters.addCertPathChecker(new GenerationChecker(minGenerations));
            }
            trust.init(new CertPathTrustManagerParameters(parameters));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return createBuilder().sslContext(context).build();
        } catch (GeneralSecurityException e) {
            throw new CommandException(authorityFile + " is not a PEM certificate file: " + e.getMessage(), e);
        }
    }

    private static HttpClient.Builder createBuilder() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
    }
}
