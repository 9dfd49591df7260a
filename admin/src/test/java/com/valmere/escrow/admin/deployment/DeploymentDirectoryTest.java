package com.valmere.escrow.admin.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.outbox.Receiver;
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
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentDirectoryTest {
    private static final NodeId STORE_NODE = NodeId.ofStore(2, 1);
    private static final NodeId HUB_NODE = NodeId.ofHub(1, 2);

    private DeploymentDirectory directory;
    private Deployment deployment;

    static List<NodePlacement> placeGroup(NodeId member) {
        return member.getGroupMembers().stream()
                .map(id -> NodePlacement.ofHost(id, 1, "127.0.0.1", 7000 + id.hashCode(), 8000 + id.hashCode()))
                .toList();
    }

    /** Returns two shards and two stores. {@code STORE_NODE} dials {@code HUB_NODE} through a proxy. */
    static Deployment createDeployment() {
        List<NodePlacement> nodes = new ArrayList<>();
        for (int group = 1; group <= 2; group++) {
            nodes.addAll(placeGroup(NodeId.ofHub(1, group)));
            nodes.addAll(placeGroup(NodeId.ofStore(group, 1)));
        }
        nodes.replaceAll(node -> node.id().equals(STORE_NODE)
                ? node.withDialOverrides(Map.of(HUB_NODE, Address.ofLoopback(9000)))
                : node);
        Receiver supplier = Receiver.ofDeduplicating(URI.create("http://127.0.0.1:9001/charges"));
        return new Deployment(new ChainSettings(2, 2, Timeouts.DEFAULT, supplier, null), nodes);
    }

    @BeforeEach
    void createDirectory(@TempDir Path root) throws IOException {
        directory = new DeploymentDirectory(root);
        deployment = createDeployment();
        directory.create(deployment);
    }

    @Test
    void readsBackTheDeployment() throws IOException {
        assertThat(directory.readDeployment()).isEqualTo(deployment);
    }

    @Test
    void givesAStoreNodeOnlyWhatItNeeds() throws IOException {
        NodeConfig config = NodeConfig.read(directory.getConfigFile(STORE_NODE));
        NodeCredentials credentials = ConfigFiles.readJson(Path.of(config.credentialsFile()), NodeCredentials.class);
        Secrets secrets = directory.readSecrets();

        assertThat(config.peers().keySet())
                .map(NodeId::toString)
                .containsExactly("store-2-2", "store-2-3", "hub-1-2", "hub-2-2", "hub-3-2");
        assertThat(config.peers()).containsEntry(HUB_NODE, Address.ofLoopback(9000));
        assertThat(config.settings().supplier()).isNull();
        assertThat(config.dataDirectory()).isEqualTo(directory.root() + "/data/store-2-1");
        assertThat(credentials.tokens())
                .containsExactly(
                        TokenHash.ofToken(TokenRole.TILL, secrets.getToken(TokenName.ofTill(2))),
                        TokenHash.ofToken(TokenRole.METRICS, secrets.getToken(TokenName.METRICS)));
    }

    @Test
    void writesSecretsWithMode0600() throws IOException {
        for (Path file : List.of(directory.root().resolve("secrets.json"), directory.getCredentialsFile(HUB_NODE))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void addsAStoreWithoutChangingTheHubs() throws IOException {
        String hubCredentials = Files.readString(directory.getCredentialsFile(HUB_NODE));

        directory.addStore(placeGroup(NodeId.ofStore(3, 1)));

        assertThat(directory.readDeployment().getStores()).containsExactly(1, 2, 3);
        assertThat(directory.readSecrets().getToken(TokenName.ofTill(3))).startsWith("till-3_");
        assertThat(directory.getConfigFile(NodeId.ofStore(3, 3))).exists();
        assertThat(directory.getCredentialsFile(HUB_NODE)).hasContent(hubCredentials);
    }

    @Test
    void rejectsADuplicateOrIncompleteStore() {
        assertThatThrownBy(() -> directory.addStore(placeGroup(STORE_NODE))).hasMessage("nodes lists store-2-1 twice");
        assertThatThrownBy(() ->
                        directory.addStore(placeGroup(NodeId.ofStore(3, 1)).subList(0, 2)))
                .hasMessage("nodes lacks store-3-3");
    }

    @Test
    void neverOverwritesADeployment() {
        assertThatThrownBy(() -> directory.create(deployment)).hasMessageContaining("already holds a deployment");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    "version" : 1      | "version" : 2      | version must be 1, got: 2
                    "shard_count" : 2  | "shard_count" : 0  | shard_count must be 1 to 64, got: 0
                    "shard_count" : 2  | "shard_count" : 2.5 | $.settings.shard_count
                    "region"           | "id"               | malformed JSON at line 4
                    "region"           | "regoin"           | region
                    127.0.0.1:9000     | 127.0.0.1          | $.peers.hub-1-2
                    "store-2-1"        | "shop-2-1"         | $.id
                    "store-2-1"        | store              | malformed JSON at line 3
                    """)
    void namesTheInvalidField(String validText, String invalidText, String expectedMessage) throws IOException {
        Path file = directory.getConfigFile(STORE_NODE);
        Files.writeString(file, Files.readString(file).replace(validText, invalidText));

        assertThatThrownBy(() -> NodeConfig.read(file)).hasMessageContainingAll(file.toString(), expectedMessage);
    }

    @Test
    void anErrorDoesNotQuoteADamagedSecret() throws IOException {
        Path file = directory.getSecretsFile();
        Files.writeString(file, Files.readString(file).replace("\"private_key\" : \"", "\"private_key\" : \"LEAK!"));

        assertThatThrownBy(directory::readSecrets)
                .hasMessageContaining("private_key")
                .hasMessageNotContaining("LEAK")
                .hasNoCause();
    }
}
