package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The nodes of a chain, with their URLs and tokens.
 *
 * @param deskTokens by store: a named token for adjustments, loads, transfers and blocks. A store without one gets none of those.
 */
public record Deployment(List<Node> nodes, Map<Integer, String> deskTokens) {
    public Deployment(List<Node> nodes) {
        this(nodes, Map.of());
    }

    /** Returns {@code node} with its store's element of {@code deskTokens}. */
    Node withDeskToken(Node node) {
        return new Node(node.id(), node.url(), Objects.requireNonNull(deskTokens.get(node.getStore())));
    }

    /** A node, whose id is store-STORE-REPLICA or hub-HUB-SHARD. */
    public record Node(String id, String url, String token) {
        /** Returns 0 for a hub node. */
        public int getStore() {
            return id.startsWith("store-") ? getIdPart(1) : 0;
        }

        /** Returns 0 for a store node. */
        public int getHub() {
            return id.startsWith("hub-") ? getIdPart(1) : 0;
        }

        /** Returns the name of the node's Raft group. */
        public String getGroup() {
            return getStore() > 0 ? "store-" + getStore() : "shard-" + getIdPart(2);
        }

        private int getIdPart(int index) {
            return Integer.parseInt(id.split("-", -1)[index]);
        }

        @Override
        public String toString() {
            return id;
        }
    }

    /** Parses the output of {@code escrow cluster status --json}. */
    public static Deployment parseStatus(JsonNode status) {
        return new Deployment(Json.getList(status, "nodes").stream()
                .map(entry -> createNode(
                        Json.getText(entry, "id"),
                        Json.getText(entry, "url"),
                        store -> store == 0
                                ? status.required("admin_token")
                                : status.required("till_tokens").required(store.toString())))
                .toList());
    }

    /** Reads the directory that {@code escrow init} wrote. */
    public static Deployment readDirectory(Path directory) {
        JsonNode tokens =
                Json.MAPPER.readTree(directory.resolve("secrets.json")).required("tokens");
        return new Deployment(Json.getList(Json.MAPPER.readTree(directory.resolve("deployment.json")), "nodes").stream()
                .map(entry -> createNode(
                        Json.getText(entry, "id"),
                        buildUrl(entry),
                        store -> Json.getList(tokens, store == 0 ? "admin" : "till-" + store)
                                .getLast()))
                .toList());
    }

    private static String buildUrl(JsonNode entry) {
        URI listenAddress = URI.create("//" + Json.getText(entry, "http_listen_address"));
        String scheme = listenAddress.getHost().startsWith("127.") ? "http" : "https";
        return scheme + "://" + Json.getText(entry, "advertised_host") + ":" + listenAddress.getPort();
    }

    private static Node createNode(String id, String url, Function<Integer, JsonNode> tokenOfStore) {
        return new Node(
                id, url, tokenOfStore.apply(new Node(id, url, "").getStore()).asString());
    }

    /** Returns a context that trusts only the certificates of the PEM file. */
    public static SSLContext createSslContext(Path authorityFile) throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(authorityFile)) {
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
            }
        }
        var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, factory.getTrustManagers(), null);
        return context;
    }

    public List<Integer> listStores() {
        return nodes.stream()
                .map(Node::getStore)
                .filter(store -> store > 0)
                .distinct()
                .toList();
    }

    /** Returns the nodes of a store, or every hub node for store 0. */
    public List<Node> listNodes(int store) {
        return nodes.stream().filter(node -> node.getStore() == store).toList();
    }

    public List<Node> listGroup(Node member) {
        return nodes.stream()
                .filter(node -> node.getGroup().equals(member.getGroup()))
                .toList();
    }

    /** Returns one node of each hub. */
    public List<Node> listHubs() {
        return listGroup(listNodes(0).getFirst());
    }
}
