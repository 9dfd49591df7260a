package com.valmere.escrow.cluster.node;

import com.valmere.escrow.cluster.config.ConfigFiles;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.GeneralSecurityException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a node's current credentials, and reloads them when their file changes. An invalid file changes nothing. */
final class CredentialsFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialsFile.class);
    private static final long POLL_INTERVAL_MS = 1_000;

    private final NodeId node;
    private final Path file;
    private volatile Authenticator authenticator;
    private String loadedVersion;
    private boolean isCurrent = true;

    CredentialsFile(NodeId node, Path file) throws IOException {
        this.node = node;
        this.file = file;
        this.loadedVersion = readVersion();
        this.authenticator = loadAuthenticator();
    }

    Authenticator getAuthenticator() {
        return authenticator;
    }

    /** Returns false while the file is invalid, and earlier credentials are in use. Call it on the event loop. */
    boolean isCurrent() {
        return isCurrent;
    }

    /** Calls {@code listener} on {@code loop} after each reload. */
    void watchFile(EventLoop loop, Runnable listener) {
        loop.schedule(POLL_INTERVAL_MS, () -> {
            String version = readVersion();
            if (version.equals(loadedVersion)) {
                watchFile(loop, listener);
                return;
            }
            loadedVersion = version;
            loop.runInBackground(this::loadAuthenticator).whenComplete((loaded, failure) -> {
                watchFile(loop, listener);
                isCurrent = failure == null;
                if (failure == null) {
                    authenticator = loaded;
                    LOGGER.info("reloaded {}", file);
                    listener.run();
                } else {
                    LOGGER.error("keeping the previous credentials: {}", failure.getMessage());
                }
            });
        });
    }

    private String readVersion() {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return attributes.fileKey() + " " + attributes.lastModifiedTime().toMillis() + " " + attributes.size();
        } catch (IOException e) {
            return "unreadable";
        }
    }

    private Authenticator loadAuthenticator() throws IOException {
        try {
            return new Authenticator(node, ConfigFiles.readJson(file, NodeCredentials.class));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }
}
