package com.valmere.escrow.admin.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostExportTest {
    @Test
    void hubNodesGetTheReceiversOfTheDeploymentFile(@TempDir Path root) throws IOException {
        URI url = URI.create("http://127.0.0.1:9/charges");
        DeploymentDirectory source = new DeploymentDirectory(root.resolve("chain"));
        Deployment created = new HostLayout(7_100, List.of())
                .placeChain(
                        new ChainSettings(1, 1, Timeouts.DEFAULT, new Receiver(url, 1_000), null),
                        List.of("hub"),
                        List.of("a"));
        source.create(created);
        ChainSettings edited = new ChainSettings(1, 1, Timeouts.DEFAULT, new Receiver(url, 0), null);

        new HostExport(source, new Deployment(edited, created.nodes())).exportAllHosts(root.resolve("files"));

        DeploymentDirectory host = new DeploymentDirectory(root.resolve("files", "hub"));
        NodeConfig config = NodeConfig.read(host.getConfigFile(NodeId.ofHub(2, 1)));
        assertThat(config.settings()).isEqualTo(edited);
        assertThat(config.dataDirectory()).startsWith(host.root().toString());
    }

    @Test
    void aHostGetsOnlyItsOwnKeysAndItsOwnStore(@TempDir Path root) throws IOException {
        DeploymentDirectory source = new DeploymentDirectory(root.resolve("chain"));
        Deployment deployment = new HostLayout(7_100, List.of())
                .placeChain(
                        new ChainSettings(1, 2, Timeouts.DEFAULT, null, null),
                        List.of("hub"),
                        List.of("a", "b", "c", "d", "e", "f"));
        source.create(deployment);

        new HostExport(source, deployment).exportAllHosts(root.resolve("files"));

        assertThat(root.resolve("files").toFile().list()).hasSize(7);
        DeploymentDirectory host = new DeploymentDirectory(root.resolve("files", "e"));
        assertThat(host.root().resolve("nodes").toFile().list()).containsExactly("store-2-2");
        assertThat(host.readDeployment().getStores()).containsExactly(2);
        assertThatThrownBy(host::readSecrets).hasMessageContaining("not a host's part");
    }

    @Test
    void storeNodesHaveStrictTillsUnlessTheDeploymentFileSaysOtherwise(@TempDir Path root) throws IOException {
        DeploymentDirectory source = new DeploymentDirectory(root.resolve("chain"));
        ChainSettings settings = new ChainSettings(1, 1, Timeouts.DEFAULT, null, null);
        Deployment created = new HostLayout(7_100, List.of()).placeChain(settings, List.of("hub"), List.of("a"));
        source.create(created);
        NodeId node = NodeId.ofStore(1, 1);
        assertThat(source.getConfigFile(node))
                .as("an earlier release rejects the field")
                .content()
                .doesNotContain("strict");
        assertThat(NodeConfig.read(source.getConfigFile(node)).hasStrictTills()).isTrue();

        new HostExport(source, new Deployment(settings.withStrictTills(false), created.nodes()))
                .exportAllHosts(root.resolve("files"));

        Path configFile = new DeploymentDirectory(root.resolve("files", "a")).getConfigFile(node);
        assertThat(NodeConfig.read(configFile).hasStrictTills()).isFalse();
    }
}
