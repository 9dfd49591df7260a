package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(ChainExtension.class)
class NodeLaunchTest {
    /** A node also runs without the cache and without BoringSSL, so no other test would notice their loss. */
    @Test
    void everyNodeMapsTheAotCacheAndTheNativeLibraries(TestChain chain) throws IOException {
        JsonNode nodes =
                chain.runCommand("cluster", "status", "--json").parseJson().required("nodes");

        assertThat(nodes).isNotEmpty();
        for (JsonNode node : nodes) {
            String mappings =
                    Files.readString(Path.of("/proc", node.required("pid").asString(), "maps"));
            assertThat(mappings).as("memory of %s", node.path("id")).contains(".aot", "netty_tcnative");
        }
    }
}
