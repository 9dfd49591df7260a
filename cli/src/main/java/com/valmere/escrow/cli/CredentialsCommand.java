package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.CertificateExtension;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.CredentialRotation;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "credentials",
        description =
                "Adds, shows, rotates and revokes tokens and certificates. Running nodes reload their credentials.",
        subcommands = {
            NamedTokenCommands.AddToken.class,
            NamedTokenCommands.ListTokens.class,
            NamedTokenCommands.RevokeToken.class,
            CredentialsCommand.ShowToken.class,
            CredentialsCommand.RotateToken.class,
            CredentialsCommand.RetireTokens.class,
            CredentialsCommand.ExtendCertificates.class,
            CredentialsCommand.RenewCertificates.class,
            CredentialsCommand.RotateAuthority.class,
            CredentialsCommand.RevokeNode.class,
            CredentialsCommand.RevokeStore.class
        },
        footer = {
            "  escrow credentials show-token --dir chain read",
            "  escrow credentials rotate-token --dir chain till-17",
            "  escrow credentials revoke-store --dir chain --store 17"
        })
final class CredentialsCommand {
    private static final int MAX_LISTED_HOST_COUNT = 20;

    private CredentialsCommand() {}

    static final class TokenParameter {
        @Parameters(
                paramLabel = "TOKEN",
                converter = TokenNameConverter.class,
                description = "admin, read, metrics or till-STORE.")
        TokenName name;
    }

    static final class TokenNameConverter implements ITypeConverter<TokenName> {
        @Override
        public TokenName convert(String text) {
            try {
                return TokenName.parse(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    abstract static class CredentialsSubcommand extends BaseCommand {
        @Mixin
        DirectoryOption directory;

        abstract void executeWith(CredentialRotation rotation) throws IOException;

        @Override
        final void execute() throws IOException {
            DeploymentClient.requireDeployment(directory.getDirectory());
            try {
                executeWith(new CredentialRotation(directory.getDirectory()));
            } catch (IllegalArgumentException e) {
                throw new InvalidArgumentException(String.valueOf(e.getMessage()));
            }
        }

        final void printToken(TokenName name) throws IOException {
            getOutput().println(directory.getDirectory().readSecrets().getToken(name));
        }

        final void reportChange(List<NodePlacement> nodes) {
            List<String> hosts =
                    nodes.stream().map(NodePlacement::advertisedHost).distinct().toList();
            getErrorOutput()
                    .printf(
                            "Wrote the credentials of %d nodes, which reload them within a few seconds.%n"
                                    + "Where nodes run from a copy, repeat 'escrow host export' and copy the files to: %s%n",
                            nodes.size(),
                            hosts.size() > MAX_LISTED_HOST_COUNT
                                    ? "their " + hosts.size() + " hosts"
                                    : String.join(", ", hosts));
        }
    }

    @Command(
            name = "show-token",
            description = "Prints the newest token of a name.",
            footer = "  escrow credentials show-token --dir chain read")
    static final class ShowToken extends CredentialsSubcommand {
        @Mixin
        private TokenParameter token;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            printToken(token.name);
        }
    }

    @Command(
            name = "rotate-token",
            description = "Adds a token and prints it. The earlier ones stay valid until 'retire-tokens'.",
            footer = "  escrow credentials rotate-token --dir chain till-17")
    static final class RotateToken extends CredentialsSubcommand {
        @Mixin
        private TokenParameter token;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            reportChange(rotation.rotateToken(token.name));
            printToken(token.name);
        }
    }

    @Command(
            name = "retire-tokens",
            description = "Invalidates every token of a name but the newest.",
            footer = "  escrow credentials retire-tokens --dir chain till-17")
    static final class RetireTokens extends CredentialsSubcommand {
        @Mixin
        private TokenParameter token;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            reportChange(rotation.retireTokens(token.name));
        }
    }

    @Command(
            name = "extend-certificates",
            description = {
                "Sends every running node a certificate for its present key that is valid for five years from now.",
                "No file needs copying. Exits with 1 if a node did not receive it. Run it from a timer."
            },
            footer = "  escrow credentials extend-certificates --dir chain")
    static final class ExtendCertificates extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Override
        void execute() throws IOException {
            try (DeploymentClient client = new DeploymentClient(directory.getDirectory())) {
                List<String> errors = new CertificateExtension(directory.getDirectory(), client).extendCertificates();
                int nodeCount = client.getDeployment().nodes().size();
                errors.forEach(getErrorOutput()::println);
                getOutput()
                        .printf("Extended the certificates of %d of %d nodes.%n", nodeCount - errors.size(), nodeCount);
                if (!errors.isEmpty()) {
                    throw new CommandException(
                            "the nodes above keep their certificates. Repeat this command when they are reachable and have the files of the latest 'escrow host export'.");
                }
            }
        }
    }

    @Command(
            name = "renew-certificates",
            description = "Gives every node a new key and a certificate for five more years.",
            footer = "  escrow credentials renew-certificates --dir chain")
    static final class RenewCertificates extends CredentialsSubcommand {
        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            reportChange(rotation.renewCertificates());
        }
    }

    @Command(
            name = "rotate-authority",
            description =
                    "Replaces the certificate authority in three steps. Every node must have one before the next.",
            footer = {
                "  escrow credentials rotate-authority --dir chain trust",
                "  escrow credentials rotate-authority --dir chain issue",
                "  escrow credentials rotate-authority --dir chain retire"
            })
    static final class RotateAuthority extends CredentialsSubcommand {
        @Parameters(paramLabel = "STEP", description = "trust, issue or retire.")
        private CredentialRotation.AuthorityStep step;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            reportChange(rotation.rotateAuthority(step));
        }
    }

    @Command(
            name = "revoke-node",
            description = "Invalidates a stolen node's certificates, and writes new credentials for its replacement.",
            footer = "  escrow credentials revoke-node --dir chain store-17-2")
    static final class RevokeNode extends CredentialsSubcommand {
        @Parameters(paramLabel = "NODE_ID", description = "store-STORE-REPLICA or hub-HUB-SHARD.")
        private NodeId node;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            reportChange(rotation.revokeNode(node));
        }
    }

    @Command(
            name = "revoke-store",
            description = {
                "Invalidates a stolen store's certificates and tokens, and prints its new till token.",
                "The new credentials in DIR are for the machines that replace the stolen ones."
            },
            footer = "  escrow credentials revoke-store --dir chain --store 17")
    static final class RevokeStore extends CredentialsSubcommand {
        @Option(
                names = "--store",
                paramLabel = "N",
                required = true,
                converter = Converters.StoreNumber.class,
                description = "The store to revoke.")
        private int store;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            reportChange(rotation.revokeStore(store));
            printToken(TokenName.ofTill(store));
        }
    }
}
