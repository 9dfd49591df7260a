package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.TokenFile;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.transport.security.NamedToken;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Adds, lists and revokes the named tokens of a store, or of the hubs. The nodes' files are the only record, so no file has a
 * token itself. An interrupted revocation is completed by repeating it.
 */
public final class NamedTokens {
    /** The value of a {@code store} parameter that selects the hubs. */
    public static final int HUBS = 0;

    public static final int MAX_TOKEN_COUNT = 1_000;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.@_-]{0,63}");
    private static final Pattern RESERVED_NAME =
            Pattern.compile("admin|read|metrics|till-\\d+", Pattern.CASE_INSENSITIVE);

    private final DeploymentDirectory directory;

    public NamedTokens(DeploymentDirectory directory) {
        this.directory = directory;
    }

    /** Returns the new token. {@code scopes} has values of {@link Access#getScopeName}. */
    public String addToken(int store, String name, Collection<String> scopes, long maxPoints) throws IOException {
        if (!NAME.matcher(name).matches() || RESERVED_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "NAME must be 1 to 64 ASCII letters, digits or . @ _ -, start with a letter"
                            + " or digit, and differ from admin, read, metrics and till-STORE");
        }
        List<String> validScopes = (store == HUBS ? Access.HUB_SCOPES : Access.STORE_SCOPES)
                .stream().sorted().map(Access::getScopeName).toList();
        if (scopes.isEmpty() || !validScopes.containsAll(scopes)) {
            throw new IllegalArgumentException("--scopes for " + describeOwner(store) + " must be some of "
                    + String.join(",", validScopes) + ", got: " + String.join(",", scopes));
        }
        if (maxPoints < 0 || maxPoints > Limits.MAX_QUANTITY) {
            throw new IllegalArgumentException(
                    "--max-points must be from 0 to " + Limits.MAX_QUANTITY + ", got: " + maxPoints);
        }
        String token = Secrets.generateToken(name);
        NamedToken added = new NamedToken(
                name,
                validScopes.stream().filter(scopes::contains).toList(),
                maxPoints,
                Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
                HexFormat.of().formatHex(Sha256.computeDigest(token)));
        changeTokens(listNodes(store), tokens -> {
            if (tokens.putIfAbsent(name, added) != null) {
                throw new IllegalArgumentException(
                        "NAME " + name + " already exists at " + describeOwner(store) + "; revoke it, or use another");
            }
            if (tokens.size() > MAX_TOKEN_COUNT) {
                throw new IllegalArgumentException(
                        "the limit of " + MAX_TOKEN_COUNT + " tokens at " + describeOwner(store) + " is reached");
            }
        });
        return token;
    }

    public void revokeToken(int store, String name) throws IOException {
        changeTokens(listNodes(store), tokens -> {
            if (tokens.remove(name) == null) {
                throw new IllegalArgumentException("NAME " + name + " is no named token at " + describeOwner(store));
            }
        });
    }

    void revokeAllTokens(int store) throws IOException {
        changeTokens(groupNodesByStore().getOrDefault(store, List.of()), Map::clear);
    }

    /** Returns the tokens by store, which is {@link #HUBS} for those of the hubs. */
    public SortedMap<Integer, List<NamedToken>> listTokens() throws IOException {
        SortedMap<Integer, List<NamedToken>> tokensByStore = new TreeMap<>();
        for (Map.Entry<Integer, List<NodePlacement>> group : groupNodesByStore().entrySet()) {
            tokensByStore.put(
                    group.getKey(), List.copyOf(readTokens(group.getValue()).values()));
        }
        return tokensByStore;
    }

    /** Returns the nodes that accept the tokens of {@code store}, and their standbys. */
    public List<NodePlacement> listNodes(int store) throws IOException {
        List<NodePlacement> nodes = groupNodesByStore().get(store);
        if (nodes == null) {
            throw new IllegalArgumentException("--store must be a store of the deployment, got: " + store);
        }
        return new MoveFiles(directory).appendStandbys(nodes);
    }

    private Map<Integer, List<NodePlacement>> groupNodesByStore() throws IOException {
        // A change to a host's part of a deployment would be undone by the next export.
        directory.readSecrets();
        return directory.readDeploymentWithUnreportedStores().nodes().stream()
                .collect(Collectors.groupingBy(node ->
                        node.id().role() == NodeId.Role.HUB ? HUBS : node.id().group()));
    }

    private void changeTokens(List<NodePlacement> nodes, Consumer<Map<String, NamedToken>> change) throws IOException {
        directory.applyLocked(() -> {
            Map<String, NamedToken> tokens = readTokens(nodes);
            change.accept(tokens);
            TokenFile content = new TokenFile(List.copyOf(tokens.values()));
            for (NodePlacement node : nodes) {
                ConfigFiles.writeJson(TokenFile.getFile(directory.getCredentialsFile(node.id())), content);
            }
            return content;
        });
    }

    /** Returns every token that any of {@code nodes} accepts, by name. */
    private Map<String, NamedToken> readTokens(List<NodePlacement> nodes) throws IOException {
        Map<String, NamedToken> tokens = new TreeMap<>();
        for (NodePlacement node : nodes) {
            TokenFile.readTokens(directory.getCredentialsFile(node.id()))
                    .forEach(token -> tokens.put(token.name(), token));
        }
        return tokens;
    }

    private static String describeOwner(int store) {
        return store == HUBS ? "the hubs" : "store " + store;
    }
}
