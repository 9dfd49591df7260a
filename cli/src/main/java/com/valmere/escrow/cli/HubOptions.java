package com.valmere.escrow.cli;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HttpClients;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that say how to reach the hubs: {@code --dir}, or {@code --url} with a token. */
final class HubOptions {
    private static final String TOKEN_VARIABLE = "ESCROW_TOKEN";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--dir", paramLabel = "DIR", description = "The directory of the cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            converter = Converters.HttpUrl.class,
            description = "In place of --dir: one or more hub nodes.")
    private List<URI> urls = List.of();

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description = "The token for --url. Other users of the machine can read it; prefer --token-file, or the"
                    + " environment variable " + TOKEN_VARIABLE + ".")
    private @Nullable String token;

    @Option(names = "--token-file", paramLabel = "FILE", description = "A file that holds the token for --url.")
    private @Nullable Path tokenFile;

    @Option(names = "--ca-file", paramLabel = "FILE", description = "The deployment's ca.pem, for an https --url.")
    private @Nullable Path authorityFile;

    boolean isGiven() {
        return directory != null || !urls.isEmpty();
    }

    /** Returns a client that lives until the command exits. It has not contacted a node yet. */
    HubClient createClient() throws IOException {
        if ((directory == null) == urls.isEmpty()) {
            throw new ParameterException(command.commandLine(), "Give either --dir or --url.");
        }
        if (directory != null) {
            return new DeploymentClient(new DeploymentDirectory(directory)).createHubClient();
        }
        urls.forEach(this::requireEncryption);
        return new HubClient(new ApiClient(
                authorityFile == null ? HttpClients.createDefault() : HttpClients.createTrusting(authorityFile),
                urls,
                readToken()));
    }

    @Nullable
    Path getDirectory() {
        return directory;
    }

    /** A node serves plain HTTP only on loopback. */
    private void requireEncryption(URI url) {
        if (url.getScheme().equals("http") && !url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]")) {
            throw new ParameterException(
                    command.commandLine(),
                    "--url " + url + " would send the token unencrypted. Use https, with --ca-file.");
        }
    }

    private String readToken() throws IOException {
        String text = token != null ? token : System.getenv(TOKEN_VARIABLE);
        text = tokenFile == null ? text : Files.readString(tokenFile).replaceFirst("^\\uFEFF", "");
        if (text == null || !text.strip().matches("\\p{Graph}+")) {
            throw new ParameterException(
                    command.commandLine(),
                    "--url needs one token, in --token, --token-file or the variable " + TOKEN_VARIABLE + ".");
        }
        return text.strip();
    }
}
