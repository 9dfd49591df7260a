package com.valmere.escrow.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.outbox.Receiver;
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
import java.util.Map;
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
    void readsNodeCredentials() throws IOException {
        Path file = Files.writeString(directory.resolve("credentials.json"), """
                {"version": 1, "key": {"private_key": "AQ==", "certificate": "Ag=="}, "authorities": ["Aw=="],
                 "min_generations": {"store-7-2": 4},
                 "tokens": [{"role": "TILL",
                             "sha256": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}]}
                """);

        NodeCredentials credentials = ConfigFiles.readJson(file, NodeCredentials.class);

        assertThat(credentials.key().privateKey()).containsExactly(1);
        assertThat(credentials.key().certificate()).containsExactly(2);
        assertThat(credentials.authorities()).containsExactly(new byte[] {3});
        assertThat(credentials.minGenerations()).isEqualTo(Map.of(NodeId.ofStore(7, 2), 4));
        assertThat(credentials.tokens()).containsExactly(TokenHash.ofToken(TokenRole.TILL, "abc"));
    }
}
