package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A repository that lacks its newest objects is refused, or its restore becomes lossy. No sale is booked to another item. */
class IncompleteRepositoryTest extends ResetFixture {
    private static final int TEA_SHARD = Skus.getShard("tea", SHARD_COUNT);

    /** It would get the index of the lost item. */
    private static final String OTHER_SKU = IntStream.range(0, 100)
            .mapToObj(number -> "caviar-" + number)
            .filter(sku -> Skus.getShard(sku, SHARD_COUNT) == TEA_SHARD)
            .findFirst()
            .orElseThrow();

    private Set<String> oldKeys;

    @BeforeEach
    void listOldObjects() {
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        oldKeys = Set.copyOf(repository.getObjects().keySet());
    }

    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/history/"})
    void theLogAndTheHistoryRevealEachOthersLoss(String lostDirectory) throws IOException {
        sellTea();
        adjustItem("later");
        loseHubsAndObjects(lostDirectory);

        assertThatThrownBy(() -> repository.verifyShard(1)).hasMessageContaining("is incomplete");
        assertThatThrownBy(() -> repository.sealShard(1, false)).hasMessageContaining("is incomplete");
        restoreShards(true);
        assertThat(repository.verifyShard(1).operationCount()).isEqualTo(3);
        finishRestore();
        assertThat(readSold("tea")).isEqualTo(5);
    }

    @Test
    void aNewRepositoryIsIncompleteWithoutTheEarlierHistory() {
        callHub("PUT", "/v1/backup", Map.of("url", "file:/new"));
        SimulatedRepository next = repository.openRepository(new BackupLocation("file:/new", null));
        while (next.getObjects().keySet().stream().noneMatch(key -> key.startsWith("shard-1/log/"))) {
            simulator.runFor(1);
        }
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());

        assertThat(next.getObjects().keySet()).noneMatch(key -> key.startsWith("shard-1/history/"));
        assertThatThrownBy(() -> next.verifyShard(1)).hasMessageContaining("the history of store 1 ends at position 0");
    }

    @Test
    void aStoreRevealsALostItem() throws IOException {
        sellTea();
        loseHubsAndObjects("/");
        STORES.forEach(this::restartStore);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
        restoreShards(false);
        assertThat(tryCreateOtherItem()).isEqualTo(503);

        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertAllConnected();
        assertThat(awaitsFinishRestore(TEA_SHARD)).isTrue();
        assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/items/" + OTHER_SKU))
                        .status())
                .isEqualTo(404);
        assertThat(createItem(OTHER_SKU)).isIn(200, 201);
        assertThat(readSold("tea")).isEqualTo(5);
        assertThat(readSold(OTHER_SKU)).isZero();
    }

    @Test
    void aStoreRevealsALostAdjustment() throws IOException {
        adjustItem("lost");
        loseHubsAndObjects("/");

        restoreShards(false);

        assertAllConnected();
        assertThat(awaitsFinishRestore(Skus.getShard("apple", SHARD_COUNT))).isTrue();
    }

    @Test
    void aStoreRevealsALostAdjustmentAfterAnElection() throws IOException {
        adjustItem("lost");

        assertLossIsRevealedAfterAnElection(Skus.getShard("apple", SHARD_COUNT));
    }

    @Test
    void aStoreRevealsALostImportOfAccountsAfterAnElection() throws IOException {
        importAccount("880042", 500);

        assertLossIsRevealedAfterAnElection(Keys.getShard(Keys.ofAccount("880042"), SHARD_COUNT));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aStoreRevealsALostOpeningOfAStoreAfterAnElection() throws IOException {
        callHub("PUT", "/v1/stores/4", Map.of());

        assertLossIsRevealedAfterAnElection(1);
    }

    private void assertLossIsRevealedAfterAnElection(int shard) throws IOException {
        loseHubsAndObjects("/");
        STORES.forEach(this::restartStore);

        restoreShards(false);

        assertThat(awaitsFinishRestore(shard)).isTrue();
    }

    @Test
    void aStoreThatWasCutOffDoesNotConfirmTheEndOfTheLog() throws IOException {
        SimulatedNetwork.Cut otherStores =
                simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE && node.group() != 1);
        listOldObjects();
        sellTea();
        loseHubsAndObjects("/");
        otherStores.heal();
        SimulatedNetwork.Cut cut = cutStore();
        restoreShards(false);
        assertThat(tryCreateOtherItem()).isEqualTo(503);

        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertAllConnected();
        assertThat(readSold("tea")).isEqualTo(5);
    }

    @Test
    void aStoreRevealsALostSignup() throws IOException {
        assertThat(signUp(1, "880042")).isEqualTo("201");
        loseHubsAndObjects("/");
        STORES.forEach(this::restartStore);

        restoreShards(false);

        assertThat(signUp(2, "880042")).isEqualTo("already_exists");
    }

    @Test
    void aStoreWithAnotherItemAtAnIndexMergesNothing() throws IOException {
        reconnectAfterTheIndexIsTaken();

        assertThat(readSold(OTHER_SKU)).isZero();
        assertThat(awaitsFinishRestore(TEA_SHARD)).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aStoreWithAnotherItemAtAnIndexReconnects() throws IOException {
        reconnectAfterTheIndexIsTaken();

        assertAllConnected();
    }

    @Test
    void aForcedRetirementFreesNoIndexAfterALossyRestore() throws IOException {
        SimulatedNetwork.Cut otherStores =
                simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE && node.group() != 1);
        sellTea();
        loseHubsAndObjects("/log/");
        otherStores.heal();
        cutStore();
        restoreShards(true);

        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));

        assertThat(tryCreateOtherItem()).isEqualTo(409);
    }

    /** Only store 1 has received the lost item. */
    private void reconnectAfterTheIndexIsTaken() throws IOException {
        SimulatedNetwork.Cut otherStores =
                simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE && node.group() != 1);
        sellTea();
        loseHubsAndObjects("/");
        otherStores.heal();
        SimulatedNetwork.Cut cut = cutStore();
        restoreShards(false);
        assertThat(tryCreateOtherItem()).isEqualTo(201);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    /** Unlike {@link #createItem}, it sends one request. */
    private int tryCreateOtherItem() {
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("name", "Caviar"));
        return simulator
                .await(simulator
                        .getHost(NodeId.ofHub(1, 1))
                        .sendRequest("PUT", "/v1/items/" + OTHER_SKU, Map.of(), body))
                .status();
    }

    private void sellTea() {
        assertThat(createItem("tea")).isIn(200, 201);
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 50))));
        postOperation(1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 5))));
    }

    private void loseHubsAndObjects(String keyPart) {
        simulator.runFor(SETTLE_TIME_MS);
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(1_000);
        repository.getObjects().keySet().removeIf(key -> key.contains(keyPart) && !oldKeys.contains(key));
    }

    private void restoreShards(boolean isLossy) throws IOException {
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            repository.restoreShard(shard, isLossy);
        }
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    private long readSold(String sku) {
        return callHub("GET", "/v1/items/" + sku, null).get("sold").asLong();
    }

    private boolean awaitsFinishRestore(int shard) {
        return callHub("GET", "/v1/backup", null)
                .get("shards")
                .get(shard - 1)
                .get("awaits_finish_restore")
                .asBoolean();
    }
}
