package com.valmere.escrow.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.Secrets;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.localcluster.proxy.Cut;
import com.valmere.escrow.localcluster.proxy.LinkConditions;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import com.valmere.escrow.localcluster.proxy.ProxyConfig;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.security.NodeCredentials;
import com.valmere.escrow.transport.security.TokenHash;
import com.valmere.escrow.transport.security.TokenRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Golden files of version 1, which every later release must still read. */
class ConfigFormatTest {
    @TempDir
    Path directory;

    @Test
    void readsANodeConfig() throws IOException {
        Path file = Files.writeString(directory.resolve("node.json"), """
                {"version": 1, "id": "hub-2-1", "region": 2,
                 "peer_listen_address": "0.0.0.0:7100", "http_listen_address": "[::1]:7101",
                 "data_directory": "/data", "credentials_file": "credentials.json",
                 "peers": {"hub-1-1": "hub1.example:7100"},
                 "settings": {
                   "shard_count": 1, "initial_store_count": 3,
                   "timeouts": {"report_interval_ms": 1, "lease_ms": 2, "session_timeout_ms": 3,
                                "reclaim_delay_ms": 4, "borrow_timeout_ms": 5},
                   "supplier": {"url": "https://supplier.example/charges", "deduplication_window_ms": 6},
                   "webhook": null}}
                """);
        Receiver supplier = new Receiver(URI.create("https://supplier.example/charges"), 6);

        assertThat(NodeConfig.read(file))
                .isEqualTo(new NodeConfig(
                        NodeId.ofHub(2, 1),
                        2,
                        new Address("0.0.0.0", 7100),
                        new Address("::1", 7101),
                        "/data",
                        directory.resolve("credentials.json").toString(),
                        Map.of(NodeId.ofHub(1, 1), new Address("hub1.example", 7100)),
                        new ChainSettings(1, 3, new Timeouts(1, 2, 3, 4, 5), supplier, null)));
    }

    @Test
    void readsADeployment() throws IOException {
        String nodes = IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                .mapToObj(hub -> """
                        {"id": "hub-%d-1", "region": 3, "advertised_host": "hub.example",
                         "peer_listen_address": "0.0.0.0:7101", "http_listen_address": "0.0.0.0:7100",
                         "data_directory": "data", "dial_overrides": {"hub-1-1": "127.0.0.1:9000"}}
                        """.formatted(hub))
                .collect(Collectors.joining(","));

        Deployment deployment = readJson(Deployment.class, """
                {"version": 1, "nodes": [%s],
                 "settings": {
                   "shard_count": 1, "initial_store_count": 3, "supplier": null, "webhook": null,
                   "timeouts": {"report_interval_ms": 1, "lease_ms": 2, "session_timeout_ms": 3,
                                "reclaim_delay_ms": 4, "borrow_timeout_ms": 5}}}
                """.formatted(nodes));

        assertThat(deployment.nodes().getLast())
                .isEqualTo(new NodePlacement(
                        NodeId.ofHub(3, 1),
                        3,
                        "hub.example",
                        new Address("0.0.0.0", 7101),
                        new Address("0.0.0.0", 7100),
                        "data",
                        Map.of(NodeId.ofHub(1, 1), Address.ofLoopback(9000))));
    }

    @Test
    void readsSecrets() throws IOException {
        Secrets secrets = readJson(Secrets.class, """
                {"version": 1, "authorities": [{"private_key": "AQ==", "certificate": "Ag=="}], "issuer_index": 0,
                 "tokens": {"till-7": ["new", "old"]}, "generations": {"store-7-2": 4}, "gift_card_secret": "BQ=="}
                """);

        assertThat(secrets.authorities().getFirst().privateKey()).containsExactly(1);
        assertThat(secrets.getValidTokens(TokenName.ofTill(7))).containsExactly("new", "old");
        assertThat(secrets.giftCardSecret()).containsExactly(5);
        assertThat(secrets.generations()).isEqualTo(Map.of(NodeId.ofStore(7, 2), 4));
    }

    @Test
    void readsTheFilesOfALocalCluster() throws IOException {
        assertThat(readJson(LocalNetwork.class, """
                {"version": 1, "base_port": 7100, "wan_rtt_ms": 20.0, "hub_rtt_ms": 25.0, "has_store_proxies": true}
                """)).isEqualTo(new LocalNetwork(7100, 20, 25, true));

        LinkEnd store = LinkEnd.ofStore(1);
        LinkEnd hub = LinkEnd.ofHub(2);
        assertThat(readJson(ProxyConfig.class, """
                {"version": 1, "control_port": 7100,
                 "routes": [{"listen_port": 1, "dialer": "store-1", "acceptor": "hub-2", "target_port": 2,
                             "default_rtt_ms": 3.0}],
                 "conditions": {"cuts": [{"side": ["store-1"], "peers": ["hub-2"], "direction": "BOTH"}],
                                "shapes": {"store-1": {"rtt_ms": 4.0, "rate_mbit_per_second": 5.0}}}}
                """))
                .isEqualTo(new ProxyConfig(
                        7100,
                        List.of(new ProxyConfig.Route(1, store, hub, 2, 3)),
                        new LinkConditions(
                                List.of(new Cut(Set.of(store), Set.of(hub), Cut.Direction.BOTH)),
                                Map.of(store, new LinkShape(4, 5)))));
    }

    @Test
    void readsNodeCredentials() throws IOException {
        Path file = Files.writeString(directory.resolve("credentials.json"), """
                {"version": 1, "key": {"private_key": "AQ==", "certificate": "Ag=="}, "authorities": ["Aw=="],
                 "min_generations": {"store-7-2": 4}, "gift_card_secret": "BQ==",
                 "tokens": [{"role": "TILL",
                             "sha256": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}]}
                """);

        NodeCredentials credentials = ConfigFiles.readJson(file, NodeCredentials.class);

        assertThat(credentials.key().privateKey()).containsExactly(1);
        assertThat(credentials.key().certificate()).containsExactly(2);
        assertThat(credentials.authorities()).containsExactly(new byte[] {3});
        assertThat(credentials.minGenerations()).isEqualTo(Map.of(NodeId.ofStore(7, 2), 4));
        assertThat(credentials.giftCardSecret()).containsExactly(5);
        assertThat(credentials.tokens()).containsExactly(TokenHash.ofToken(TokenRole.TILL, "abc"));
    }

    private <T> T readJson(Class<T> type, String content) throws IOException {
        return ConfigFiles.readJson(Files.writeString(directory.resolve("golden.json"), content), type);
    }
}
