package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.CertificateAuthority;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Changes a deployment's secrets, and rewrites the credentials of the nodes that the change concerns. Each method
 * returns those nodes. An interrupted change is completed by making it again.
 */
public final class CredentialRotation {
    /** The steps that replace the certificate authority. Nodes that are one step apart accept each other. */
    public enum AuthorityStep {
        /** Nodes trust a new authority too. */
        TRUST,
        /** Nodes present certificates of the new authority. */
        ISSUE,
        /** Nodes trust only the new authority. */
        RETIRE
    }

    private final DeploymentDirectory directory;

    public CredentialRotation(DeploymentDirectory directory) {
        this.directory = directory;
    }

    /** Adds a new token. The earlier ones stay valid until {@link #retireTokens}. */
    public List<NodePlacement> rotateToken(TokenName name) throws IOException {
        return applyChange(name::isAcceptedBy, secrets -> {
            secrets.getValidTokens(name).addFirst(Secrets.generateToken(name.toString()));
            return secrets;
        });
    }

    /** Invalidates every token of {@code name} but the newest. */
    public List<NodePlacement> retireTokens(TokenName name) throws IOException {
        return applyChange(name::isAcceptedBy, secrets -> {
            List<String> tokens = secrets.getValidTokens(name);
            tokens.subList(1, tokens.size()).clear();
            return secrets;
        });
    }

    /** Gives every node a new key and certificate. The earlier ones stay valid until they expire. */
    public List<NodePlacement> renewCertificates() throws IOException {
        return applyChange(_ -> true, UnaryOperator.identity());
    }

    public List<NodePlacement> rotateAuthority(AuthorityStep step) throws IOException {
        return applyChange(_ -> true, secrets -> {
            boolean isRotating = secrets.authorities().size() > 1;
            if (step == AuthorityStep.TRUST && !isRotating) {
                secrets.authorities().add(CertificateAuthority.generateAuthorityKey());
            }
            return switch (step) {
                case TRUST -> secrets;
                case ISSUE -> {
                    requireStep(isRotating, "trust");
                    yield secrets.withIssuerIndex(1);
                }
                case RETIRE -> {
                    requireStep(!isRotating || secrets.issuerIndex() == 1, "issue");
                    // This saves the hub secret, which derives from the first authority.
                    Secrets retired = secrets.withIssuerIndex(0);
                    retired.authorities().subList(0, secrets.issuerIndex()).clear();
                    yield retired;
                }
            };
        });
    }

    /** Invalidates every certificate that {@code node} ever had, and issues it a new one for its replacement. */
    public List<NodePlacement> revokeNode(NodeId node) throws IOException {
        directory.readDeployment().getNode(node);
        return directory.applyLocked(() -> {
            MoveFiles moves = new MoveFiles(directory);
            if (moves.findPlan(node)
                    .filter(plan -> plan.state() != MovePlan.State.CANCELLED)
                    .isPresent()) {
                throw new IllegalArgumentException(node + " is being moved. Finish that first, with 'escrow shard move"
                        + " --lost' if its old host is stolen, which also revokes that host's certificate.");
            }
            int generation = moves.findLastGeneration(node, directory.readSecrets()) + 1;
            return applyChange(node::canCommunicateWith, secrets -> {
                secrets.generations().put(node, generation);
                return secrets;
            });
        });
    }

    /** Revokes the certificates of a store's three nodes, and its named tokens, and replaces its till token. */
    public List<NodePlacement> revokeStore(int store) throws IOException {
        NodeId member = NodeId.ofStore(store, 1);
        TokenName tillToken = TokenName.ofTill(store);
        new NamedTokens(directory).revokeAllTokens(store);
        return applyChange(member::canCommunicateWith, secrets -> {
            secrets.getValidTokens(tillToken).clear();
            secrets.getValidTokens(tillToken).add(Secrets.generateToken(tillToken.toString()));
            return revokeCertificates(secrets, member.getGroupMembers());
        });
    }

    private static Secrets revokeCertificates(Secrets secrets, Collection<NodeId> nodes) {
        nodes.forEach(node -> secrets.generations().merge(node, 1, Integer::sum));
        return secrets;
    }

    private static void requireStep(boolean isDone, String step) {
        if (!isDone) {
            throw new IllegalArgumentException("the authority rotation needs the step '" + step + "' first");
        }
    }

    private List<NodePlacement> applyChange(Predicate<NodeId> isAffected, UnaryOperator<Secrets> change)
            throws IOException {
        return directory.applyLocked(() -> {
            List<NodePlacement> nodes = directory.readDeploymentWithUnreportedStores().nodes().stream()
                    .filter(node -> isAffected.test(node.id()))
                    .toList();
            directory.writeCredentials(change.apply(directory.readSecrets()), nodes);
            return new MoveFiles(directory).appendStandbys(nodes);
        });
    }
}
