package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.valmere.escrow.node.ChainIdFile;
import com.valmere.escrow.node.NodeMain;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A salvage takes nothing from the wrong disk, and overwrites nothing that the hubs already have. */
@ExtendWith(ChainExtension.class)
class SalvageInputTest {
    @Test
    void directoryOfAnotherChainIsRefused(TestChain chain, @TempDir Path directory) throws IOException {
        RaftReplicaFactory.formatDisk(LocalDisk.open(directory), NodeId.ofStore(1, 1));
        ChainIdFile.writeIfAbsent(directory, new byte[32]);

        assertThat(chain.runCommand("store", "salvage", "--from", directory, "--dry-run")
                        .requireFailure(1))
                .contains(directory + " is from another chain");
        Path ownDirectory = chain.getCluster()
                .getDirectory()
                .getDataDirectory(chain.getClient().getDeployment().getNode(NodeId.ofStore(1, 1)));
        assertThat(ChainIdFile.isFromOtherChain(ownDirectory, new byte[32])).isTrue();
        assertThat(ChainIdFile.isFromOtherChain(
                        ownDirectory,
                        chain.getCluster().getDirectory().readSecrets().giftCardSecret()))
                .isFalse();
    }

    @Test
    void damagedChainIdIsRewritten(@TempDir Path directory) throws IOException {
        byte[] secret = new byte[32];
        Path file = directory.resolve(ChainIdFile.FILE_NAME);
        ChainIdFile.writeIfAbsent(directory, secret);
        byte[] content = Files.readAllBytes(file);
        for (int index = 0; index < content.length; index++) {
            byte[] flipped = content.clone();
            flipped[index] ^= (byte) (1 << (index % 8));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, index))) {
                Files.write(file, damaged);

                assertThat(ChainIdFile.isFromOtherChain(directory, secret)).isFalse();
                ChainIdFile.writeIfAbsent(directory, secret);
                assertThat(file).hasBinaryContent(content);
            }
        }
    }

    /** Release 0.2.0 writes no {@code chain-id}. */
    @Test
    void directoryOfAnotherChainWithoutAChainIdIsRefused(TestChain chain, @TempDir Path directory) throws IOException {
        RaftReplicaFactory.formatDisk(LocalDisk.open(directory), NodeId.ofStore(1, 1));

        assertThat(chain.runCommand("store", "salvage", "--from", directory, "--dry-run")
                        .exitCode())
                .isEqualTo(1);
    }

    @Test
    void nodeRefusesDirectoryOfAnotherChain(TestChain chain, @TempDir Path directory) throws IOException {
        NodeConfig config = NodeConfig.read(chain.getCluster().getDirectory().getConfigFile(NodeId.ofStore(1, 1)));
        ChainIdFile.writeIfAbsent(directory, new byte[32]);
        NodeConfig replacementConfig = new NodeConfig(
                config.id(),
                config.region(),
                config.peerListenAddress(),
                config.httpListenAddress(),
                directory.toString(),
                config.credentialsFile(),
                config.peers(),
                config.settings());

        assertThatIOException()
                .isThrownBy(() -> NodeMain.startProcess(replacementConfig))
                .withMessageContaining(directory + " is from another chain");
        assertThat(directory.toFile().list()).containsExactly(ChainIdFile.FILE_NAME);
    }

    @Test
    void directoryOfAnotherStoreIsRefusedBeforeTheRetirement(TestChain chain, @TempDir Path directory)
            throws IOException {
        RaftReplicaFactory.formatDisk(LocalDisk.open(directory), NodeId.ofStore(2, 1));

        assertThat(chain.runCommand("store", "retire", "--store", 1, "--lost", "--from", directory)
                        .requireFailure(1))
                .contains(directory + " is a directory of store 2");
        chain.waitForMode(1, "connected");
    }

    @Test
    void decisionNeedsOneStoreAndAListedOperation(TestChain chain) {
        assertThat(chain.runCommand("store", "salvage", "--confirm", "t/1").requireFailure(2))
                .contains("need --store with one store");
        assertThat(chain.runCommand("store", "salvage", "--store", 1, "--confirm", "t")
                        .requireFailure(2))
                .contains("expected TILL/SEQUENCE");
        assertThat(chain.runCommand("store", "salvage", "--store", 1, "--reject", "a/b/7")
                        .requireFailure(1))
                .contains("store 1 has no unconfirmed operation a/b/7");
    }
}
