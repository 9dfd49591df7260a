package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.ExtendedCertificate;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.transport.security.CertificateAuthority;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Signs each node's current key again, and sends the certificate to the running node. The key is the one in the
 * operator's directory, never one that a node presents, so a revoked or replaced key gains nothing.
 */
public final class CertificateExtension {
    private static final int PARALLEL_TASK_COUNT = 64;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final DeploymentDirectory directory;
    private final DeploymentClient client;
    private final CertificateAuthority authority;

    public CertificateExtension(DeploymentDirectory directory, DeploymentClient client) throws IOException {
        this.directory = directory;
        this.client = client;
        this.authority = directory.readSecrets().createIssuer();
    }

    /** Returns an error message for each node that keeps its previous certificate. */
    public List<String> extendCertificates() {
        return ParallelTasks.mapAll(client.getDeployment().nodes(), PARALLEL_TASK_COUNT, this::extendCertificate)
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> extendCertificate(NodePlacement node) {
        Path credentialsFile = directory.getCredentialsFile(node.id());
        try {
            NodeCredentials credentials = ConfigFiles.readJson(credentialsFile, NodeCredentials.class);
            ExtendedCertificate extended =
                    new ExtendedCertificate(authority.extendCertificate(credentials.key(), node.advertisedHost()));
            client.createNodeClient(node.id())
                    .sendOnce("PUT", "/v1/certificate", extended, REQUEST_TIMEOUT)
                    .requireSuccess();
            ConfigFiles.writeJson(ExtendedCertificate.getFile(credentialsFile), extended);
            return Optional.empty();
        } catch (IOException | GeneralSecurityException | CommandException e) {
            return Optional.of(node.id() + " at " + node.getUrl() + ": " + Futures.describeFailure(e));
        }
    }
}
