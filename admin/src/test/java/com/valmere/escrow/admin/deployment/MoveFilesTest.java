package com.valmere.escrow.admin.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.MoveTable;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertificateSubject;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MoveFilesTest {
    private static final NodeId NODE = NodeId.ofHub(1, 1);
    private static final NodeId STORE_NODE = NodeId.ofStore(1, 1);

    @TempDir
    private Path root;

    private DeploymentDirectory directory;
    private MoveFiles files;
    private CredentialRotation rotation;

    @BeforeEach
    void createDeployment() throws IOException {
        directory = new DeploymentDirectory(root.resolve("chain"));
        directory.create(new HostLayout(7_100, List.of())
                .placeChain(
                        new ChainSettings(1, 1, Timeouts.DEFAULT, null, null), List.of("a", "b", "c"), List.of("s")));
        files = new MoveFiles(directory);
        rotation = new CredentialRotation(directory);
    }

    @Test
    void theTableLeadsFromEveryEarlierAddressToTheCurrentOne() throws IOException {
        for (String host : List.of("d", "a", "e")) {
            MovePlan plan = createPlan(host);
            files.commitPlan(plan);
            files.finishPlan(files.commitPlan(plan));
        }

        MoveTable table = files.readTable();
        Address expected = new Address("e", 7_101);
        assertThat(table.moves()).hasSize(3);
        for (String host : List.of("a", "d", "e")) {
            assertThat(table.applyMoves(Map.of(NODE, new Address(host, 7_101)))).containsEntry(NODE, expected);
        }
        Map<NodeId, Address> proxied = Map.of(NODE, new Address("proxy", 9));
        assertThat(table.applyMoves(proxied)).isEqualTo(proxied);
        assertThat(NodeConfig.read(directory.getConfigFile(STORE_NODE)).peers()).containsEntry(NODE, expected);
    }

    @Test
    void theTableAndAStandbyFollowANewAuthority() throws Exception {
        files.finishPlan(files.commitPlan(createPlan("d")));
        MoveTable earlierTable = files.readTable();
        createPlan("e");

        for (CredentialRotation.AuthorityStep step : CredentialRotation.AuthorityStep.values()) {
            assertThat(rotation.rotateAuthority(step))
                    .extracting(NodePlacement::advertisedHost)
                    .contains("d", "e");
        }

        Authenticator store = readAuthenticator(directory, STORE_NODE);
        String text = MoveTable.formatSignedText(earlierTable.moves());
        assertThat(store.isSignedByAuthority(text, files.readTable().signature()))
                .isTrue();
        assertThat(store.isSignedByAuthority(text, earlierTable.signature())).isFalse();
        assertThat(store.isSignedByAuthority(text + "x", files.readTable().signature()))
                .isFalse();
        new HostExport(directory, directory.readDeployment()).exportAllHosts(root.resolve("files"));
        for (Map.Entry<String, Integer> expected : Map.of("d", 1, "e", 2).entrySet()) {
            DeploymentDirectory host =
                    new DeploymentDirectory(root.resolve("files").resolve(expected.getKey()));
            X509Certificate certificate = CertifiedKey.parseCertificate(
                    readCredentials(host, NODE).key().certificate());
            assertThat(store.identifyPeer(certificate)).isEqualTo(NODE);
            assertThat(CertificateSubject.parse(certificate).generation()).isEqualTo(expected.getValue());
        }
    }

    @Test
    void aRevocationCoversTheStandbyOfACancelledMove() throws Exception {
        MovePlan plan = createPlan("d");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> rotation.revokeNode(NODE))
                .withMessageContaining("is being moved");
        files.finishPlan(plan);

        rotation.revokeNode(NODE);

        assertThat(readCredentials(directory, STORE_NODE).minGenerations()).containsEntry(NODE, plan.generation() + 1);
    }

    @Test
    void aStandbysHostIsAmongThoseThatNeedAChangeOfTheHubsNamedTokens() throws IOException {
        createPlan("d");

        NamedTokens tokens = new NamedTokens(directory);

        assertThat(tokens.listNodes(NamedTokens.HUBS))
                .extracting(NodePlacement::advertisedHost)
                .containsExactly("a", "b", "c", "d");
        assertThat(tokens.listNodes(1))
                .extracting(NodePlacement::advertisedHost)
                .containsOnly("s");
    }

    @Test
    void aStandbyFollowsANewRepository() throws IOException {
        createPlan("d");

        directory.writeBackupSetting(BackupSetting.ofLocation(new BackupLocation("file:/mnt/new", null)));

        new HostExport(directory, directory.readDeployment()).exportAllHosts(root.resolve("files"));
        assertThat(NodeConfig.read(new DeploymentDirectory(root.resolve("files/d")).getConfigFile(NODE))
                        .backup())
                .isNotNull()
                .isEqualTo(NodeConfig.read(directory.getConfigFile(NODE)).backup());
    }

    @Test
    void anExportDeletesTheFilesOfANodeThatHasLeftTheHost() throws IOException {
        Path output = root.resolve("files");
        files.finishPlan(files.commitPlan(createPlan("b")));
        new HostExport(directory, directory.readDeployment()).exportAllHosts(output);
        DeploymentDirectory host = new DeploymentDirectory(output.resolve("b"));
        assertThat(host.getConfigFile(NODE)).exists();

        files.finishPlan(files.commitPlan(createPlan("d")));
        new HostExport(directory, directory.readDeployment()).exportAllHosts(output);

        assertThat(host.getConfigFile(NODE).getParent()).doesNotExist();
        assertThat(host.getConfigFile(NodeId.ofHub(2, 1))).exists();
    }

    @Test
    void noFlippedBitOfTheLearnedTableIsBelievedOrStopsANode() throws IOException {
        files.finishPlan(files.commitPlan(createPlan("d")));
        MoveTable table = files.readTable();
        Path credentialsFile = root.resolve("credentials.json");
        Path file = MoveTable.getLearnedFile(credentialsFile);
        table.saveAsLearned(credentialsFile);
        byte[] intact = Files.readAllBytes(file);

        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= 1;
            Files.write(file, damaged);
            assertThat(MoveTable.readNewest(credentialsFile).moves()).isIn(List.of(), table.moves());
        }

        table.saveAsLearned(credentialsFile);
        assertThat(MoveTable.readNewest(credentialsFile).moves()).isEqualTo(table.moves());
    }

    @Test
    void aMovedNodeWithADamagedTableDoesNotBecomeAStandby() throws IOException {
        MovePlan plan = createPlan("d");
        new HostExport(directory, directory.readDeployment()).exportAllHosts(root.resolve("files"));
        files.finishPlan(files.commitPlan(plan));
        Path credentialsFile = new DeploymentDirectory(root.resolve("files/d")).getCredentialsFile(NODE);
        Files.writeString(MoveTable.getLearnedFile(credentialsFile), "{");

        assertThatThrownBy(() -> MoveTable.readNewest(credentialsFile))
                .hasMessageContaining("Export this host's files");
        new HostExport(directory, directory.readDeployment()).exportAllHosts(root.resolve("files"));
        assertThat(MoveTable.readNewest(credentialsFile).moves()).hasSize(1);
    }

    private MovePlan createPlan(String host) throws IOException {
        return files.createPlan(
                NODE, processes -> HostLayout.ofExistingNodes(processes).placeNode(NODE, 1, host));
    }

    private static Authenticator readAuthenticator(DeploymentDirectory source, NodeId node) throws Exception {
        return new Authenticator(node, readCredentials(source, node));
    }

    private static NodeCredentials readCredentials(DeploymentDirectory source, NodeId node) throws IOException {
        return ConfigFiles.readJson(source.getCredentialsFile(node), NodeCredentials.class);
    }
}
