package com.valmere.escrow.node;

import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.ExtendedCertificate;
import com.valmere.escrow.node.config.GroupSecret;
import com.valmere.escrow.node.config.HubSecret;
import com.valmere.escrow.node.config.TokenFile;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.GiftCardKeyCipher;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a node's current credentials, and reloads them when their file changes. A failed reload changes nothing, and is retried. */
public final class CredentialsFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialsFile.class);
    private static final long POLL_INTERVAL_MS = 1_000;

    private final NodeId node;
    private final Path file;
    private final Path certificateFile;
    private volatile Authenticator authenticator;
    private volatile @Nullable GiftCardKeyCipher giftCardKeyCipher;
    private String attemptedVersion;
    private boolean isCurrent = true;

    public CredentialsFile(NodeId node, Path file) throws IOException {
        this.node = node;
        this.file = file;
        this.certificateFile = ExtendedCertificate.getFile(file);
        this.attemptedVersion = readVersion();
        this.authenticator = loadAuthenticator();
    }

    NodeId getNode() {
        return node;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    @Nullable
    GiftCardKeyCipher getGiftCardKeyCipher() {
        return giftCardKeyCipher;
    }

    /** Returns false while the file is invalid, and earlier credentials are in use. Call it on the event loop. */
    boolean isCurrent() {
        return isCurrent;
    }

    /** Calls {@code listener} on {@code loop} after each reload. */
    void watchFile(EventLoop loop, Runnable listener) {
        loop.schedule(POLL_INTERVAL_MS, () -> {
            String version = readVersion();
            boolean isChanged = !version.equals(attemptedVersion);
            if (!isChanged && isCurrent) {
                watchFile(loop, listener);
                return;
            }
            attemptedVersion = version;
            loop.runInBackground(this::loadAuthenticator).whenComplete((loaded, failure) -> {
                watchFile(loop, listener);
                isCurrent = failure == null;
                if (failure == null) {
                    authenticator = loaded;
                    LOGGER.info("reloaded {}", file);
                    listener.run();
                } else if (isChanged) {
                    LOGGER.error("keeping the previous credentials: {}", failure.getMessage());
                }
            });
        });
    }

    /** Verifies and saves {@code extended}, which the next poll loads. Blocks, and is thread-safe. */
    void saveCertificate(ExtendedCertificate extended) throws CertificateException, IOException {
        X509Certificate certificate = CertifiedKey.parseCertificate(extended.certificate());
        if (!Arrays.equals(certificate.getEncoded(), extended.certificate())) {
            throw new CertificateException("the value must be one DER certificate, without trailing bytes");
        }
        authenticator.verifyExtension(certificate);
        ConfigFiles.writeJson(certificateFile, extended);
    }

    private String readVersion() {
        return readVersion(file) + " " + readVersion(certificateFile) + " " + readVersion(GroupSecret.getFile(file))
                + " " + readVersion(HubSecret.getFile(file)) + " " + readVersion(TokenFile.getFile(file));
    }

    /** The status change time also covers a new owner or mode, which can make {@code file} readable. */
    private static String readVersion(Path file) {
        try {
            return Files.readAttributes(file, "unix:fileKey,ctime,size").toString();
        } catch (IOException e) {
            return "unreadable";
        }
    }

    private Authenticator loadAuthenticator() throws IOException {
        try {
            NodeCredentials credentials = ConfigFiles.readJson(file, NodeCredentials.class);
            Authenticator original = new Authenticator(node, credentials);
            loadHubSecret();
            return addGroupSecret(Files.exists(certificateFile) ? applyExtension(original, credentials) : original)
                    .withNamedTokens(TokenFile.readTokens(file));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    /** The secret never changes, so a loaded one stays in use. Only {@code gift_card_key} needs it. */
    private void loadHubSecret() {
        if (node.role() == NodeId.Role.HUB) {
            try {
                giftCardKeyCipher = new GiftCardKeyCipher(ConfigFiles.readJson(HubSecret.getFile(file), HubSecret.class)
                        .value());
            } catch (IOException | IllegalArgumentException e) {
                LOGGER.warn(
                        "gift_card_key needs the hub secret, which 'escrow credentials renew-certificates' writes: {}",
                        e.getMessage());
            }
        }
    }

    /** A thief may have the secret of an earlier revocation count. Without a usable one, the store draws a random seed. */
    private Authenticator addGroupSecret(Authenticator original) {
        Path secretFile = GroupSecret.getFile(file);
        if (!Files.exists(secretFile)) {
            return original;
        }
        try {
            GroupSecret secret = ConfigFiles.readJson(secretFile, GroupSecret.class);
            if (secret.revocationCount() != original.getGroupRevocationCount()
                    || secret.value().length != GiftCardHasher.SECRET_SIZE_BYTES) {
                throw new IOException("expected " + GiftCardHasher.SECRET_SIZE_BYTES + " bytes for revocation_count "
                        + original.getGroupRevocationCount() + ", got " + secret.value().length + " for "
                        + secret.revocationCount());
            }
            return original.withGroupSecret(secret.value());
        } catch (IOException e) {
            LOGGER.warn("ignoring {}: {}", secretFile, e.getMessage());
            return original;
        }
    }

    /** An extension becomes obsolete when the credentials get a new key, so an unusable one is not an error. */
    private Authenticator applyExtension(Authenticator original, NodeCredentials credentials) {
        try {
            byte[] certificate = ConfigFiles.readJson(certificateFile, ExtendedCertificate.class)
                    .certificate();
            original.verifyExtension(CertifiedKey.parseCertificate(certificate));
            return new Authenticator(node, credentials.withCertificate(certificate));
        } catch (GeneralSecurityException | IOException e) {
            LOGGER.info("ignoring {}: {}", certificateFile, e.getMessage());
            return original;
        }
    }
}
