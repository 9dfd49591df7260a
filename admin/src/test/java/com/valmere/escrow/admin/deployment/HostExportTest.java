package com.valmere.escrow.admin.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostExportTest {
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
}
