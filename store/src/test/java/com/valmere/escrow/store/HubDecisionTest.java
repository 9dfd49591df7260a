package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.createBasket;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.Retirement;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The operations that need the hub: signups, gift-card issues and supplier charges, and what the hub forbids. */
class HubDecisionTest {
    private static final Map<String, Object> CHARGE =
            Map.of("supplier", "dairy", "amount", 500, "reference", "invoice 9");

    private static final Map<String, Object> ISSUE_WITH_SECRET =
            Map.of("amount", 2_500, "client_secret", "6f1c0a9e4b7d2385");

    private final StoreFixture store = new StoreFixture();

    @Test
    void aPartitionedStoreRefusesWhatTheRuleTableBlocks() {
        store.addItem("milk", 0);
        store.partitionStore();

        assertThat(List.of(
                        store.postOperation("/v1/accounts", Map.of("account", "42")),
                        store.postOperation("/v1/gift-cards", Map.of("amount", 10)),
                        store.postOperation(
                                "/v1/deliveries",
                                Map.of("lines", createBasket("milk", 1).get("lines"), "reason", "found"))))
                .extracting(Answer::getSummary)
                .containsOnly("blocked_while_partitioned");
        assertThat(store.get("/v1/rules").body().path("rules").findValuesAsString("rule"))
                .contains("allow", "bounded", "block", "queue");
    }

    @Test
    void aGiftCardCodeStaysInTheStoreAndIsReplayed() {
        List<String> sentToHubs = new ArrayList<>();
        store.simulator
                .getNetwork()
                .addFilter((_, recipient, _, payload) ->
                        recipient.role() == NodeId.Role.STORE || sentToHubs.add(payload.toStringUtf8()));
        Map<String, Object> issue = store.createBody(Map.of("amount", 2_500));
        CompletableFuture<HttpResponse> pending = store.sendPost(store.getLeader(), "/v1/gift-cards", issue);
        Intent intent = waitForIntent();
        decideIntent(intent, Decision.Result.RESULT_ACCEPTED);

        Answer receipt = store.await(pending);
        String code = receipt.body().required("code").asString();

        assertThat(code).hasSize(20);
        assertThat(intent.getKey()).isEqualTo(GiftCardHasher.createInsecure().computeKey(code));
        assertThat(intent.getAmount()).isEqualTo(2_500);
        assertThat(store.post("/v1/gift-cards", issue).body()).isEqualTo(receipt.body());
        assertThat(sentToHubs).isNotEmpty().noneMatch(message -> message.contains(code));
    }

    @Test
    void aReadOfAGiftCardIssueRevealsNeitherItsCodeNorItsRequest() {
        Map<String, Object> issue =
                store.createBody(Map.of("amount", 2_500, "reference", "r-81", "business_date", "2027-01-31"));
        CompletableFuture<HttpResponse> pending = store.sendPost(store.getLeader(), "/v1/gift-cards", issue);
        decideIntent(waitForIntent(), Decision.Result.RESULT_ACCEPTED);
        assertThat(store.await(pending).status()).isEqualTo(201);

        assertThat(store.get("/v1/operations/7/1").body().propertyNames())
                .containsExactlyInAnyOrder("store", "till", "sequence", "type", "position", "recorded_at", "mode");
    }

    @Test
    void anotherClientThatGuessesAnIssuesAmountGetsNoCode() {
        issueGiftCard(ISSUE_WITH_SECRET);

        assertThat(List.of(1_000L, 2_500L, 5_000L)).map(this::repeatIssue).noneMatch(Optional::isPresent);
    }

    @Test
    void anotherClientThatReadsAnIssueFromTheLogGetsNoCode() throws IOException {
        issueGiftCard(ISSUE_WITH_SECRET);

        String page = store.get("/internal/logs/current").body().path("page").asString();
        Block block =
                Block.parse(LogPage.parseFrom(Base64.getDecoder().decode(page)).getBlock());
        Operation.GiftCardIssue issue = (Operation.GiftCardIssue)
                new BlockDecoder(block).readNext().request().operation();

        assertThat(repeatIssue(issue.giftCard().amount())).isEmpty();
    }

    /** The store receives the same requests as from a client that guesses the amount. */
    @Test
    void aRetryOfAnIssueGetsItsCodeAfterAnotherClientsConflict() {
        String code = issueGiftCard(Map.of("amount", 2_500));

        assertThat(repeatIssue(1_000)).isEmpty();
        assertThat(repeatIssue(2_500)).contains(code);
    }

    @Test
    void onlyARetryWithTheSameSecretGetsTheCode() {
        String code = issueGiftCard(ISSUE_WITH_SECRET);
        Map<String, Object> retry = store.createBody(ISSUE_WITH_SECRET);
        retry.put("sequence", 1);

        assertThat(store.post("/v1/gift-cards", retry).body().required("code").asString())
                .isEqualTo(code);
        retry.put("client_secret", "0000000000000000");
        assertThat(store.post("/v1/gift-cards", retry).getSummary()).isEqualTo("idempotency_conflict");
    }

    /** Returns the new card's code. */
    private String issueGiftCard(Map<String, Object> fields) {
        CompletableFuture<HttpResponse> pending =
                store.sendPost(store.getLeader(), "/v1/gift-cards", store.createBody(fields));
        decideIntent(waitForIntent(), Decision.Result.RESULT_ACCEPTED);
        return store.await(pending).body().required("code").asString();
    }

    /** Posts an issue under the till's last sequence, and returns the card's code if the answer has it. */
    private Optional<String> repeatIssue(long amount) {
        long sequence = store.get("/v1/tills/7").body().path("last_sequence").asLong();
        return Optional.of(store.post("/v1/gift-cards", Map.of("till", "7", "sequence", sequence, "amount", amount)))
                .filter(answer -> answer.status() == 201 && answer.body().has("code"))
                .map(answer -> answer.body().get("code").asString());
    }

    @Test
    void aLostDecisionIsUnknownThroughACutAndAFailover() {
        Map<String, Object> signup = store.createBody(Map.of("account", "42"));
        CompletableFuture<HttpResponse> pending = store.sendPost(store.getLeader(), "/v1/accounts", signup);
        Intent intent = waitForIntent();
        store.partitionStore();
        assertThat(store.await(pending).getSummary()).isEqualTo("outcome_unknown");
        store.getHost(store.getLeader()).crash();

        assertThat(store.post("/v1/accounts", signup).getSummary()).isEqualTo("outcome_unknown");
        assertThat(store.get("/v1/operations/7/1").getSummary()).isEqualTo("outcome_unknown");
        assertThat(store.get("/v1/tills/7").body().path("last_sequence").asLong())
                .isEqualTo(1);
        assertThat(store.post("/v1/accounts", Map.of("till", "7", "sequence", 1, "account", "43"))
                        .status())
                .isEqualTo(422);

        store.reconnectStore();
        decideIntent(intent, Decision.Result.RESULT_ACCEPTED);
        assertThat(store.post("/v1/accounts", signup).status()).isEqualTo(201);
        assertThat(store.hubs.getShardOfKey(intent.getKey()).intents).hasSize(1);
    }

    @Test
    void aSignupThatTheShardRejectsIsRefused() {
        CompletableFuture<HttpResponse> pending =
                store.sendPost(store.getLeader(), "/v1/accounts", store.createBody(Map.of("account", "42")));

        decideIntent(waitForIntent(), Decision.Result.RESULT_ALREADY_EXISTS);

        assertThat(store.await(pending).getSummary()).isEqualTo("already_exists");
    }

    @Test
    void aQueuedChargeRunsOnceAndOnlyAfterClaimsCloseAndTheLogIsArchived() {
        List<SupplierCharge> charges = store.hubs.shards.getFirst().charges;
        store.partitionStore();
        assertThat(store.postOperation("/v1/supplier-charges", CHARGE).status()).isEqualTo(202);
        store.hubs.shards.getLast().hasOpenClaim = true;
        store.simulator.getNetwork().healAll();
        store.waitForMode("recovery");
        store.simulator.runFor(5_000);
        assertThat(store.postOperation("/v1/supplier-charges", CHARGE).getMode())
                .isEqualTo("recovery");
        store.simulator.runFor(1_000);
        assertThat(charges).isEmpty();

        store.hubs.isArchiving = false;
        store.partitionStore();
        store.postOperation("/v1/supplier-charges", CHARGE);
        store.hubs.shards.getLast().hasOpenClaim = false;
        store.simulator.getNetwork().healAll();
        store.simulator.runFor(5_000);
        assertThat(charges).isEmpty();

        store.getHost(store.getLeader()).crash();
        store.hubs.isArchiving = true;
        store.waitForMode("connected");
        store.simulator.runFor(2_000);
        assertThat(charges).extracting(SupplierCharge::getSequence).containsExactly(1L, 2L, 3L);
        assertThat(charges.getFirst().getReference()).isEqualTo("invoice 9");
    }

    @Test
    void aBlockedItemCannotBeSoldButCanBeReturnedAndWrittenOff() {
        long milk = store.addItem("milk", 5);
        store.hubs.pushDirectives(
                store.hubs.getShardOfKey(milk),
                Directive.newBuilder().setBlockedItems(KeyList.newBuilder().addKeys(milk)));
        store.waitForDirectives();

        assertThat(store.sellItem("milk", 1).getSummary()).isEqualTo("item_blocked");
        assertThat(store.postOperation("/v1/returns", createBasket("milk", 1)).status())
                .isEqualTo(201);
        assertThat(store.postOperation("/v1/write-offs", createBasket("milk", 5))
                        .status())
                .isEqualTo(201);
        assertThat(store.getMergedTotals(milk).unsold).isEqualTo(5);
    }

    @Test
    void aRetiredStoreReleasesEverythingAndOnlyReplays() {
        long milk = store.addItem("milk", 5);
        long account = store.addAccount("42", 30, 30);
        Map<String, Object> sale = store.createBody(createBasket("milk", 1));
        store.post("/v1/sales", sale);

        store.hubs.shards.forEach(shard -> store.hubs.pushDirectives(
                shard, Directive.newBuilder().setRetirement(Retirement.getDefaultInstance())));
        store.waitForDirectives();

        assertThat(store.getMergedTotals(milk).released).isEqualTo(4);
        assertThat(store.getMergedTotals(account).released).isEqualTo(30);
        assertThat(store.postOperation("/v1/deliveries", createBasket("milk", 1))
                        .getSummary())
                .isEqualTo("store_retired");
        assertThat(store.post("/v1/sales", sale).status()).isEqualTo(201);
    }

    enum Fault {
        NONE,
        /** Stopping the three nodes causes one, and the new leader has time for one report. */
        LEADER_CHANGE,
        PARTITION
    }

    @ParameterizedTest
    @EnumSource
    void aRetiredStoreReportsNothingAfterItsRetirement(Fault fault) {
        store.addItem("milk", 5);
        store.hubs.shards.forEach(shard -> store.hubs.pushDirectives(
                shard, Directive.newBuilder().setRetirement(Retirement.getDefaultInstance())));
        store.waitForDirectives();
        long retirementPosition =
                store.get("/v1/status").body().required("position").asLong();

        store.hubs.isArchiving = false;
        store.postOperation("/v1/sales", createBasket("milk", 1));
        switch (fault) {
            case NONE -> {}
            case LEADER_CHANGE -> store.getHost(store.getLeader()).crash();
            case PARTITION -> {
                store.partitionStore();
                store.simulator.getNetwork().healAll();
            }
        }
        store.simulator.runFor(10_000);
        assertThat(store.hubs.shards).allMatch(shard -> shard.mergedPosition <= retirementPosition);

        store.hubs.isArchiving = true;
        store.simulator.runFor(10_000);
        assertThat(store.hubs.shards).allMatch(shard -> shard.mergedPosition == retirementPosition);
    }

    @Test
    void aRetirementWhoseReportWasLostIsMergedWhileATillKeepsSending() {
        long milk = store.addItem("milk", 5);
        store.simulator.getNetwork().cutOneWay((_, receiver) -> receiver.role() == NodeId.Role.HUB);
        store.postOperation("/v1/sales", createBasket("milk", 1));
        store.hubs.shards.forEach(shard -> store.hubs.pushDirectives(
                shard, Directive.newBuilder().setRetirement(Retirement.getDefaultInstance())));
        store.waitForMode("partitioned");

        store.hubs.isArchiving = false;
        store.simulator.getNetwork().healAll();
        for (int i = 0; i < 100; i++) {
            assertThat(store.postOperation("/v1/sales", createBasket("milk", 1)).getSummary())
                    .isEqualTo("store_retired");
            store.simulator.runFor(50);
        }

        KeySum totals = store.hubs.getShardOfKey(milk).getTotals(milk);
        assertThat(totals.spent).isEqualTo(1);
        assertThat(totals.released).isEqualTo(4);
    }

    /** The operator stops a store's nodes once its retirement is acknowledged, which may be during recovery. */
    @Test
    void aRetiredStoreHandsItsQueuedChargesOverBeforeItAcknowledges() {
        store.partitionStore();
        store.postOperation("/v1/supplier-charges", CHARGE);
        store.hubs.isArchiving = false;
        store.simulator.getNetwork().healAll();
        store.waitForMode("recovery");
        store.simulator.runFor(1_000);

        store.hubs.shards.forEach(shard -> store.hubs.pushDirectives(
                shard, Directive.newBuilder().setRetirement(Retirement.getDefaultInstance())));
        store.waitForDirectives();

        assertThat(store.hubs.shards.getFirst().charges).hasSize(1);
    }

    private Intent waitForIntent() {
        store.simulator.runUntil(() -> store.hubs.shards.stream().anyMatch(shard -> !shard.intents.isEmpty()));
        return store.hubs.shards.stream()
                .flatMap(shard -> shard.intents.stream())
                .findFirst()
                .orElseThrow();
    }

    private void decideIntent(Intent intent, Decision.Result result) {
        Decision.Builder decision =
                Decision.newBuilder().setIntentPosition(intent.getPosition()).setResult(result);
        store.hubs.pushDirectives(
                store.hubs.getShardOfKey(intent.getKey()),
                Directive.newBuilder().setDecision(decision));
    }
}
