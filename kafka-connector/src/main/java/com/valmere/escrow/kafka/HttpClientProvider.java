package com.valmere.escrow.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Provides an HTTP client that trusts the current content of {@code escrow.ca.file}. Thread-safe. */
final class HttpClientProvider {
    private static final Logger LOG = LoggerFactory.getLogger(HttpClientProvider.class);

    private final String caFile;
    private List<Certificate> certificates;
    private HttpClient client;
    private boolean isFileInvalid;

    /** @param caFile empty for the JVM's trust store */
    HttpClientProvider(String caFile) {
        this.caFile = caFile;
        certificates = readCertificates(caFile);
        client = createClient(certificates);
    }

    /** Returns the same client until the certificates change. An invalid file, such as a partly written one, changes nothing. */
    synchronized HttpClient getClient() {
        try {
            List<Certificate> current = readCertificates(caFile);
            isFileInvalid = false;
            if (!current.equals(certificates)) {
                client = createClient(current);
                certificates = current;
                LOG.info("Loaded {} certificates from {}.", current.size(), caFile);
            }
        } catch (ConfigException e) {
            if (!isFileInvalid) {
                LOG.warn("Keeping the previous certificates. {}", e.getMessage());
            }
            isFileInvalid = true;
        }
        return client;
    }

    /** Returns none if {@code caFile} is null or empty. Throws {@link ConfigException} if the file is invalid. */
    static List<Certificate> readCertificates(@Nullable String caFile) {
        if (caFile == null || caFile.isEmpty()) {
            return List.of();
        }
        try (InputStream input = Files.newInputStream(Path.of(caFile))) {
            List<Certificate> certificates =
                    List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
            if (certificates.isEmpty()) {
                throw new ConfigException(FeedSourceConfig.CA_FILE, caFile, "has no certificate");
            }
            return certificates;
        } catch (IOException | CertificateException | InvalidPathException e) {
            throw new ConfigException(
                    FeedSourceConfig.CA_FILE, caFile, "must be a readable PEM file of certificates: " + e);
        }
    }

    private static HttpClient createClient(List<Certificate> certificates) {
        if (certificates.isEmpty()) {
            return HttpClient.newHttpClient();
        }
        try {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate : certificates) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return HttpClient.newBuilder().sslContext(context).build();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("the JVM cannot create a TLS context", e);
        }
    }
}
