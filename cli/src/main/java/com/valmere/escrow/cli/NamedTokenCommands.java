package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.CredentialRotation;
import com.valmere.escrow.admin.deployment.NamedTokens;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.transport.security.NamedToken;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code escrow credentials} for named tokens. */
final class NamedTokenCommands {
    private NamedTokenCommands() {}

    static final class TokenSelector {
        @Option(
                names = "--store",
                paramLabel = "N",
                converter = Converters.StoreNumber.class,
                description = "The store that accepts the token. Default: the hubs.")
        int store = NamedTokens.HUBS;

        @Parameters(paramLabel = "NAME", description = "The token's name, which GET /v1/admin-actions shows.")
        String name;
    }

    @Command(
            name = "add-token",
            description =
                    "Adds a named token with scopes, and prints it. No file keeps it, so it is printed only once.",
            footer = {
                "  escrow credentials add-token --dir chain --scopes orders,read web-shop",
                "  escrow credentials add-token --dir chain --store 17 --scopes points service-desk"
            })
    static final class AddToken extends CredentialsCommand.CredentialsSubcommand {
        @Mixin
        private TokenSelector token;

        @Option(
                names = "--scopes",
                paramLabel = "SCOPE",
                required = true,
                split = ",",
                description = {
                    "At a store: read, till, stock, charges, points, gift_cards, lost_cards, repair, audit.",
                    "At the hubs: read, stock, points, gift_cards, catalog, orders, admin, audit."
                })
        private List<String> scopes;

        @Option(
                names = "--max-points",
                paramLabel = "N",
                description = "The most points that one sale, return or goodwill may credit. Default: "
                        + Caller.DEFAULT_MAX_POINTS + ".")
        private long maxPoints = Caller.DEFAULT_MAX_POINTS;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            NamedTokens tokens = new NamedTokens(directory.getDirectory());
            getOutput().println(tokens.addToken(token.store, token.name, scopes, maxPoints));
            reportChange(tokens.listNodes(token.store));
        }
    }

    @Command(
            name = "revoke-token",
            description = "Invalidates a named token.",
            footer = "  escrow credentials revoke-token --dir chain --store 17 service-desk")
    static final class RevokeToken extends CredentialsCommand.CredentialsSubcommand {
        @Mixin
        private TokenSelector token;

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            NamedTokens tokens = new NamedTokens(directory.getDirectory());
            tokens.revokeToken(token.store, token.name);
            reportChange(tokens.listNodes(token.store));
        }
    }

    @Command(
            name = "list-tokens",
            description = "Lists the named tokens of the hubs and of every store.",
            footer = "  escrow credentials list-tokens --dir chain")
    static final class ListTokens extends CredentialsCommand.CredentialsSubcommand {
        private static final String ROW_FORMAT = "%-11s %-24s %-20s %13s  %s%n";

        @Override
        void executeWith(CredentialRotation rotation) throws IOException {
            Map<Integer, List<NamedToken>> tokensByStore = new NamedTokens(directory.getDirectory()).listTokens();
            getOutput().printf(ROW_FORMAT, "ACCEPTED_BY", "NAME", "CREATED_AT", "MAX_POINTS", "SCOPES");
            tokensByStore.forEach((store, tokens) -> tokens.forEach(token -> getOutput()
                    .printf(
                            ROW_FORMAT,
                            store == NamedTokens.HUBS ? "hubs" : "store-" + store,
                            token.name(),
                            token.createdAt(),
                            token.maxPoints(),
                            String.join(",", token.scopes()))));
        }
    }
}
