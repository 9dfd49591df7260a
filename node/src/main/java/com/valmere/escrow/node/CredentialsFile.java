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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's current credentials, and reloads them when their file changes. An invalid file is read again at each poll.
 * Until then the node keeps its own keys and the standard tokens, which its tills need, but accepts no named token of an invalid
 * {@link TokenFile}, because that file may have revoked it.
 */
public final class CredentialsFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialsFile.class);
    private static final long POLL_INTERVAL_MS = 1_000;

    /** @param problems why a file was not loaded; empty if all were */
    private record Loaded(Authenticator withoutNamedTokens, Authenticator authenticator, List<String> problems) {}

    private final NodeId node;
    private final Path file;
    private final Path certificateFile;
    private volatile Loaded loaded;
    private volatile @Nullable GiftCardKeyCipher giftCardKeyCipher;
    private String attemptedVersion;

    public CredentialsFile(NodeId node, Path file) throws IOException {
        this.node = node;
        this.file = file;
        this.certificateFile = ExtendedCertificate.getFile(file);
        this.attemptedVersion = readVersion();
        this.loaded = addNamedTokens(loadAuthenticator(), new ArrayList<>());
        loaded.problems().forEach(LOGGER::error);
    }

    NodeId getNode() {
        return node;
    }

    public Authenticator getAuthenticator() {
        return loaded.authenticator();
    }

    @Nullable
    GiftCardKeyCipher getGiftCardKeyCipher() {
        return giftCardKeyCipher;
    }

    /** Returns false while a file is invalid. */
    boolean isCurrent() {
        return loaded.problems().isEmpty();
    }

    /** Calls {@code listener} on {@code loop} after each reload. */
    void watchFile(EventLoop loop, Runnable listener) {
        loop.schedule(POLL_INTERVAL_MS, () -> {
            String version = readVersion();
            boolean isChanged = !version.equals(attemptedVersion);
            if (!isChanged && isCurrent()) {
                watchFile(loop, listener);
                return;
            }
            attemptedVersion = version;
            loop.runInBackground(this::reloadFiles).whenComplete((reloaded, failure) -> {
                watchFile(loop, listener);
                if (failure != null) {
                    attemptedVersion = "";
                    LOGGER.error("cannot reload {}", file, failure);
                } else if (isChanged || !reloaded.problems().equals(loaded.problems())) {
                    loaded = reloaded;
                    reloaded.problems().forEach(LOGGER::error);
                    if (isCurrent()) {
                        LOGGER.info("reloaded {}", file);
                    }
                    listener.run();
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
        getAuthenticator().verifyExtension(certificate);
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

    private Loaded reloadFiles() {
        List<String> problems = new ArrayList<>();
        Authenticator withoutNamedTokens = loaded.withoutNamedTokens();
        try {
            withoutNamedTokens = loadAuthenticator();
        } catch (IOException | RuntimeException e) {
            problems.add("keeping the previous credentials: " + e.getMessage());
        }
        return addNamedTokens(withoutNamedTokens, problems);
    }

    private Loaded addNamedTokens(Authenticator original, List<String> problems) {
        try {
            return new Loaded(original, original.withNamedTokens(TokenFile.readTokens(file)), problems);
        } catch (IOException | RuntimeException e) {
            problems.add("accepting no named token: " + e.getMessage());
            return new Loaded(original, original, problems);
        }
    }

    private Authenticator loadAuthenticator() throws IOException {
        try {
            NodeCredentials credentials = ConfigFiles.readJson(file, NodeCredentials.class);
            Authenticator original = new Authenticator(node, credentials);
            loadHubSecret();
            return addGroupSecret(Files.exists(certificateFile) ? applyExtension(original, credentials) : original);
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
