package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard has created a gift card, and its store is lost before the issue's outcome reaches the history. */
class RejectedIssueTest extends RestoreFixture {
    private static final int CARD_AMOUNT = 500;
    private static final long DECISION_DELAY_MS = 30_000;

    private final List<StoppedLog> logsWithOutcome = new ArrayList<>();

    RejectedIssueTest() {
        simulator.enableGroupSecrets();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectionRemovesTheCardOfADestroyedStore(boolean hasDisks) throws IOException {
        List<StoppedLog> logs = destroyStoreBeforeDecision(createIssue());
        rebuildStore(hasDisks ? logs : List.of());

        rejectIssue();

        assertNoCard();
        salvage.restartStores(List.of(1), logs);
        assertNoCard();
        restoreHubs();
        assertNoCard();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectionRemovesTheCardOfARetiredStore(boolean hasDisks) throws IOException {
        List<StoppedLog> logs = destroyStoreBeforeDecision(createIssue());
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), hasDisks ? logs : List.of());

        salvage.setDecisions(new Decisions(1, List.of(), createIdentities(1), false));
        salvage.rebuildStores(List.of(1), List.of());

        assertNoCard();
    }

    @Test
    void rejectionRemovesTheCardOfARestoredStore() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut replyFilter = sendIssueWithoutDecision(createIssue());
        restoreBackups(STORE_NODES, backups);
        replyFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();

        rejectIssue();

        assertNoCard();
    }

    @Test
    void retryAfterTheRejectionFundsOneCard() throws IOException {
        Request issue = createIssue();
        rebuildStore(destroyStoreBeforeDecision(issue));
        rejectIssue();
        assertNoCard();

        String code = client.await(issue).required("code").asString();

        salvageStore();
        assertOneCard(code, CARD_AMOUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectionKeepsTheCardOfAnEarlierRetry(boolean hasDisks) throws IOException {
        Request issue = createIssue();
        List<StoppedLog> logs = destroyStoreBeforeDecision(issue);
        rebuildStore(hasDisks ? logs : List.of());
        String code = client.await(issue).required("code").asString();

        rejectIssue();

        assertOneCard(code, CARD_AMOUNT);
    }

    @Test
    void confirmationKeepsACardThatNoLogHas() throws IOException {
        String code = issueCardAndDestroyStore();
        rebuildStore(List.of());

        confirmOperations(1);

        salvageStore();
        assertOneCard(code, CARD_AMOUNT);
    }

    @Test
    void rejectionKeepsACardThatWasUsed() throws IOException {
        String code = issueCardAndDestroyStore();
        rebuildStore(List.of());
        assertThat(payByCard(2, code, 100)).isEqualTo(201);

        rejectIssue();

        assertOneCard(code, CARD_AMOUNT - 100);
    }

    @Test
    void foundLogWithTheOutcomeRestoresARejectedCard() throws IOException {
        String code = issueCardAndDestroyStore();
        rebuildStore(List.of());
        rejectIssue();
        assertNoCard();
        assertThat(payByCard(2, code, 1)).isEqualTo(409);

        salvage.restartStores(List.of(1), logsWithOutcome);

        assertOneCard(code, CARD_AMOUNT);
    }

    /** The restarted store keeps its pending retry, whose acceptance it has not received. */
    @Test
    void storeHandsOutNoCodeOfARejectedCard() throws IOException {
        Request issue = createIssue();
        rebuildStore(destroyStoreBeforeDecision(issue));
        sendIssueWithDelayedDecision(issue);

        rejectIssue();

        assertThat(client.awaitAnswer(issue).status()).isEqualTo(409);
        assertNoCard();
    }

    @Test
    void pendingIssueOfAnIntactStoreIsNotListed() throws IOException {
        Request issue = createIssue();
        sendIssueWithDelayedDecision(issue);

        salvageStore();

        assertOneCard(client.await(issue).required("code").asString(), CARD_AMOUNT);
    }

    private void sendIssueWithDelayedDecision(Request issue) {
        SimulatedNetwork.Cut decisionFilter = simulator
                .getNetwork()
                .addFilter(
                        (_, recipient, channel, payload) -> !isStore(recipient, 1) || !hasDecision(channel, payload));
        simulator.schedule(DECISION_DELAY_MS, decisionFilter::heal);
        findStoreLeader().sendPost(issue.target(), Json.MAPPER.writeValueAsString(issue.body()));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    /** The till gets the code, but the store's later messages are lost, and so are its nodes. */
    private String issueCardAndDestroyStore() {
        AtomicBoolean isDecided = new AtomicBoolean();
        SimulatedNetwork.Cut reportFilter = simulator.getNetwork().addFilter((sender, recipient, channel, payload) -> {
            if (isStore(recipient, 1) && hasDecision(channel, payload)) {
                isDecided.set(true);
            }
            return !isDecided.get() || !isStore(sender, 1) || recipient.role() != NodeId.Role.HUB;
        });
        String code = client.await(createIssue()).required("code").asString();
        logsWithOutcome.addAll(copyLogs());
        STORE_NODES.forEach(this::destroyNode);
        reportFilter.heal();
        return code;
    }

    private static boolean hasDecision(Channel channel, ByteString payload) {
        return CompensationFixture.hasReply(
                channel, payload, reply -> reply.getDirectivesList().stream().anyMatch(Directive::hasDecision));
    }

    private Request createIssue() {
        return createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
    }

    private SimulatedNetwork.Cut sendIssueWithoutDecision(Request issue) {
        SimulatedNetwork.Cut replyFilter = simulator
                .getNetwork()
                .cutOneWay((sender, recipient) -> sender.role() == NodeId.Role.HUB && isStore(recipient, 1));
        findStoreLeader().sendPost(issue.target(), Json.MAPPER.writeValueAsString(issue.body()));
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(countGiftCards()).isOne();
        return replyFilter;
    }

    private List<StoppedLog> destroyStoreBeforeDecision(Request issue) {
        SimulatedNetwork.Cut replyFilter = sendIssueWithoutDecision(issue);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        replyFilter.heal();
        return logs;
    }

    private void rejectIssue() {
        assertThat(listUnconfirmedSequences()).containsExactly(1L);
        applyDecisions(new Decisions(1, List.of(), createIdentities(1), false));
    }

    private void assertNoCard() {
        assertThat(countGiftCards()).isZero();
        assertThat(callHub("GET", "/v1/discrepancies", null).findValuesAsString("kind"))
                .isSubsetOf("history_gap");
        assertCleanAudit();
    }

    private void assertOneCard(String code, int expectedBalance) {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(countGiftCards()).isOne();
        assertThat(listUnconfirmedSequences()).isEmpty();
        runAudit("?book_gaps=1");
        assertCleanAudit();
        assertThat(payByCard(2, code, expectedBalance + 1)).isEqualTo(409);
        assertThat(payByCard(2, code, expectedBalance)).isEqualTo(201);
    }
}
