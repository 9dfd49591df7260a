package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@ExtendWith(ChainExtension.class)
class NodeLaunchTest {
    /** A node also runs without the cache and without BoringSSL, so no other test would notice their loss. A
     * deleted library would have come from the temporary directory, which a host may mount noexec. */
    @Test
    void everyNodeMapsTheAotCacheAndTheNativeLibraries(TestChain chain) throws IOException {
        JsonNode nodes =
                chain.runCommand("cluster", "status", "--json").parseJson().required("nodes");

        assertThat(nodes).isNotEmpty();
        for (JsonNode node : nodes) {
            Path mapsFile = Path.of("/proc", node.required("pid").asString(), "maps");
            assertThat(Files.readString(mapsFile))
                    .as("memory of %s", node.path("id"))
                    .contains(".aot", "/lib/native/libnetty_tcnative", "/lib/native/libzstd-jni")
                    .doesNotContain(".so (deleted)");
            // A hub loads RocksDB in the background, and a store never does.
            waitUntilAsserted(() -> assertThat(Files.readString(mapsFile).contains("/lib/native/librocksdbjni"))
                    .as("RocksDB in %s", node.path("id"))
                    .isEqualTo(node.required("role").asString().equals("hub")));
        }
    }

    @Test
    void aFollowerLinksZstdBeforeItNeedsIt(TestChain chain, @TempDir Path directory) throws IOException {
        NodeId follower = chain.waitForLeader(NodeId.ofStore(1, 1)).getPeers().getFirst();
        Path logFile = directory.resolve("classes.log");
        String host = chain.getClient().getDeployment().getNode(follower).advertisedHost();
        ProcessBuilder command = Distribution.buildCommand(
                "host", "start", "--dir", chain.getDirectory(), "--host", host, "--node", follower);
        command.environment().put("ESCROW_STORE_JAVA_OPTIONS", "-Xlog:class+init=info:file=" + logFile);
        chain.getCluster().killNodes(List.of(follower));

        CommandResult.runProcess(command).requireSuccess();

        waitUntilAsserted(
                () -> assertThat(logFile).content().contains("Initializing 'com/github/luben/zstd/ZstdDecompressCtx'"));
    }

    @Test
    void aNodeThatCannotLoadZstdFailsAtItsStart(TestChain chain, @TempDir Path directory) throws IOException {
        Path library = Files.createFile(directory.resolve("empty.so"));

        assertThat(runFailingNode(chain, "-DZstdNativePath=" + library))
                .contains("cannot start: cannot load the zstd library from " + library);
    }

    @Test
    void aNodeWhoseRuntimeLacksAModuleFailsAtItsStart(TestChain chain) {
        assertThat(runFailingNode(chain, "-XX:AOTMode=off --limit-modules java.se"))
                .contains("cannot start", "lacks the module jdk.unsupported");
    }

    private static String runFailingNode(TestChain chain, String javaOptions) {
        ProcessBuilder node = Distribution.buildCommand("node", "--dir", chain.getDirectory(), "store-1-1");
        node.environment().put("ESCROW_STORE_JAVA_OPTIONS", javaOptions);
        return CommandResult.runProcess(node).requireFailure(1);
    }
}
