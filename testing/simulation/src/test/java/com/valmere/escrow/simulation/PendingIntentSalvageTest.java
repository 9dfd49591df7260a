package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A surviving disk has an acknowledged gift-card issue without its decision, and the hubs were restored from before it. */
class PendingIntentSalvageTest extends SalvageFixture {
    private static final int CARD_AMOUNT = 500;
    private static final long COMMIT_TIME_MS = 100;

    private final List<StoppedLog> pendingLogs = new ArrayList<>();

    PendingIntentSalvageTest() {
        simulator.enableGroupSecrets();
    }

    @Test
    @WithoutRepository
    void pendingIssueOfAnOldCopyStaysValid() throws IOException {
        String code = issueCardAndRollBack();

        salvage.restartStores(STORES, List.of());

        assertCardIsRecovered(code);
    }

    @Test
    @WithoutRepository
    void pendingIssueOfAStoppedDiskStaysValid() throws IOException {
        String code = issueCardAndRollBack();

        rebuildStore(pendingLogs);
        salvage.restartStores(STORES, List.of());

        assertCardIsRecovered(code);
    }

    @Test
    @WithoutRepository
    void pendingIssueStaysValidWhenTheHubsAreRestoredFromAnOldCopyToo() throws IOException {
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        String code = acceptAndRollBackStoreAndHubs(issue).required("code").asString();

        assertRecovered(0);
        assertThat(client.await(issue).required("code").asString()).isEqualTo(code);
        assertThat(payByCard(2, code, CARD_AMOUNT + 1)).isEqualTo(409);
        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }

    /** The lost ledger may instead have accepted another store's signup of that number. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    @WithoutRepository
    void pendingSignupStaysValidWhenTheHubsAreRestoredFromAnOldCopyToo() throws IOException {
        Request signup = createWrite(1, "/v1/accounts", Map.of("account", "99"));
        acceptAndRollBackStoreAndHubs(signup);

        assertThat(client.awaitAnswer(signup).status()).isEqualTo(201);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    @WithoutRepository
    void pendingPreprintedCardStaysValidWhenTheHubsAreRestoredFromAnOldCopyToo() throws IOException {
        String code = "PREPRINTED01";
        acceptAndRollBackStoreAndHubs(createWrite(1, "/v1/gift-cards", Map.of("code", code, "amount", CARD_AMOUNT)));

        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }

    @Test
    @WithoutRepository
    void expiredIssueFundsNoCardWhenTheHubsAreRestoredFromAnOldCopy() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = cutStore();
        client.send(createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT)), _ -> {});
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/balances", null).findValuesAsString("kind"))
                .doesNotContain("gift_card");
        assertCleanAudit();
    }

    @Test
    void pendingIssueOfAnUndetectedOldCopyStaysValid() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        client.send(issue, _ -> {});
        simulator.runFor(COMMIT_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        cut.heal();
        String code = client.await(issue).required("code").asString();

        restoreBackups(STORE_NODES, backups);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        confirmOperations(1);

        assertRecovered(0);
        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }

    @Test
    @WithoutRepository
    void issueThatBothBranchesAcceptedFundsOneCard() throws IOException {
        List<NodeId> nodes =
                Stream.concat(listHubNodes().stream(), STORE_NODES.stream()).toList();
        Map<NodeId, SimulatedDisk> backups = createBackups(nodes);
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        String code = client.await(issue).required("code").asString();
        List<StoppedLog> lostLogs = copyLogs();
        restoreBackups(nodes, backups);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(client.await(issue).required("code").asString()).isEqualTo(code);

        salvage.restartStores(STORES, lostLogs);

        assertOneCard(code);
    }

    /** No log has the first card, whose decision the store never received. */
    @Test
    void issueThatARollbackErasedFundsOneCard() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut replyFilter = simulator
                .getNetwork()
                .addFilter((sender, recipient, _, _) -> sender.role() != NodeId.Role.HUB || !isStore(recipient, 1));
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        client.send(issue, _ -> {});
        simulator.runFor(1_000);
        restoreBackups(STORE_NODES, backups);
        replyFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/tills/t"))
                        .path("last_sequence")
                        .asLong(0))
                .isOne();

        String code = client.await(issue).required("code").asString();

        assertOneCard(code);
    }

    @Test
    void repeatedIssueWhoseOutcomeWasReportedIsExpired() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        client.await(issue);
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(STORE_NODES, backups);
        uploadFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();

        assertThat(client.awaitAnswer(issue).status()).isEqualTo(410);
    }

    /** Nothing distinguishes the second customer's request from a retry. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    @WithoutRepository
    void equalIssueUnderAReusedSequenceFundsAnotherCard() throws IOException {
        List<NodeId> nodes =
                Stream.concat(listHubNodes().stream(), STORE_NODES.stream()).toList();
        Map<NodeId, SimulatedDisk> backups = createBackups(nodes);
        Map<String, ?> issue = Map.of("amount", CARD_AMOUNT);
        String firstCode =
                postOperation(1, "/v1/gift-cards", issue).required("code").asString();
        restoreBackups(nodes, backups);
        simulator.runFor(SETTLE_TIME_MS);
        lastSequence = (int) client.await(Request.ofGet(STORE_NODES, "/v1/tills/t"))
                .path("last_sequence")
                .asLong(0);

        assertThat(postOperation(1, "/v1/gift-cards", issue).required("code").asString())
                .isNotEqualTo(firstCode);
    }

    @Test
    @WithoutRepository
    void issueRetriedAfterARollbackAcrossARebuildFundsOneCard() throws IOException {
        assertThat(countCardsAfterRetriedIssue(() -> rebuildStore(List.of()))).isOne();
    }

    @Test
    void equalIssuesOfTwoStoresFundTwoCards() {
        Map<String, ?> issue = Map.of("amount", CARD_AMOUNT);
        String firstCode =
                postOperation(1, "/v1/gift-cards", issue).required("code").asString();
        lastSequence--;

        assertThat(postOperation(2, "/v1/gift-cards", issue).required("code").asString())
                .isNotEqualTo(firstCode);
    }

    @Test
    void issueThatAnotherBranchRefusedIsNotBookedByALaterSalvage() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        client.send(issue, _ -> {});
        simulator.runFor(COMMIT_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        assertThat(client.awaitAnswer(issue).status()).isEqualTo(409);
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> refusingLogs = copyLogs();
        cut = cutStore();
        restoreBackups(STORE_NODES, backups);
        sellItems(1, 1);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(STORES, refusingLogs);

        salvageStore();

        assertThat(listArchivedSequences()).containsExactly(2L);
    }

    /** Returns the acceptance. Store 1 then runs from a copy in which {@code request} is pending, and the hubs from an earlier one. */
    private JsonNode acceptAndRollBackStoreAndHubs(Request request) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = cutStore();
        client.send(request, _ -> {});
        simulator.runFor(COMMIT_TIME_MS);
        backups.putAll(createBackups(STORE_NODES));
        cut.heal();
        JsonNode acceptance = client.await(request);

        restoreBackups(
                Stream.concat(listHubNodes().stream(), STORE_NODES.stream()).toList(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        return acceptance;
    }

    private void assertOneCard(String code) {
        assertRecovered(0);
        assertThat(countGiftCards()).isOne();
        assertThat(payByCard(2, code, CARD_AMOUNT + 1)).isEqualTo(409);
        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }

    /** Returns the card's code. Store 1 then runs from a copy with the pending issue, and the hubs have another branch. */
    private String issueCardAndRollBack() throws IOException {
        Map<NodeId, SimulatedDisk> initialBackups = createBackups(listHubNodes());
        initialBackups.putAll(createBackups(STORE_NODES));
        SimulatedNetwork.Cut cut = cutStore();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        client.send(issue, _ -> {});
        simulator.runFor(COMMIT_TIME_MS);
        Map<NodeId, SimulatedDisk> pendingBackups = createBackups(STORE_NODES);
        pendingLogs.addAll(copyLogs());
        cut.heal();
        String code = client.await(issue).required("code").asString();

        restoreBackups(
                Stream.concat(listHubNodes().stream(), STORE_NODES.stream()).toList(), initialBackups);
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        salvage.restartStores(STORES, List.of());
        restoreBackups(STORE_NODES, pendingBackups);
        simulator.runFor(SETTLE_TIME_MS);
        return code;
    }

    private void assertCardIsRecovered(String code) {
        confirmOperations(1);
        assertRecovered(1);
        assertThat(payByCard(2, code, CARD_AMOUNT + 1)).isEqualTo(409);
        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }
}
