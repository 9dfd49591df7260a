package com.valmere.escrow.store;

import static com.valmere.escrow.store.ScriptedHubs.createQuantity;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.BlockVersion;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.ResetRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a store sends to a shard that was restored from a backup. */
class SessionResetTest {
    private static final ResetRequest LOSSLESS = ResetRequest.getDefaultInstance();

    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 10);
    private final ScriptedShard shard = store.hubs.getShardOfKey(milk);
    private final int shardNumber = Keys.getShard(milk, 2);
    private final Consumer<ResetRequest> backup = shard.createBackup();

    @Test
    void resetHasTheLostGrantsButNoEffectOfLaterEvents() {
        store.applyDirectives(
                milk,
                Directive.newBuilder().setGrant(createQuantity(milk, 20)),
                Directive.newBuilder().setStandbyGrant(createQuantity(milk, 4)));
        store.sellItem("milk", 7);
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("milk", 100));
        store.applyDirectives(
                milk,
                Directive.newBuilder().setPromotion(createQuantity(milk, 50)),
                Directive.newBuilder().setRecall(createQuantity(milk, 90)));
        long slice = store.getSlice("milk");

        restoreShard(LOSSLESS);

        assertThat(shard.resetFragments).singleElement().satisfies(reset -> {
            assertThat(reset.getKeysList()).containsExactly(milk);
            assertThat(reset.getSlicesList()).containsExactly(34L);
            assertThat(reset.getStandbyPartsList()).containsExactly(-46L);
            assertThat(reset.hasCatalogPage()).isFalse();
        });
        assertThat(store.getSlice("milk")).isEqualTo(slice);
        assertThat(shard.mergedPosition).isEqualTo(getState().getLog().getPosition());
    }

    @Test
    void backlogThatWasSummedBeforeTheRestoreHasItsUnsettledDebits() {
        store.applyDirectives(milk, Directive.newBuilder().setGrant(createQuantity(milk, 90)));
        store.cutLink();
        store.waitForPartition();
        IntStream.range(0, 60).forEach(_ -> store.sellItem("milk", 1));
        store.simulator.runFor(3_000);
        backup.accept(LOSSLESS);
        shard.acceptedReports.clear();

        store.reconnectStore();

        KeySum total = new KeySum();
        shard.acceptedReports.forEach(
                report -> KeySumsReader.forEach(report.getSums(), sum -> total.unsettledDebit += sum.unsettledDebit));
        assertThat(total.unsettledDebit).isEqualTo(60);
    }

    @Test
    void largeResetContinuesAfterAnElection() {
        long[] keys = LongStream.range(0, 80_000)
                .map(index -> Keys.ofAccount(Long.toString(7_000_000 + index)))
                .filter(key -> Keys.getShard(key, 2) == shardNumber)
                .toArray();
        KeyQuantities.Builder grant = KeyQuantities.newBuilder();
        LongStream.of(keys).forEach(key -> grant.addKeys(key).addQuantities(5));
        store.applyDirectives(milk, Directive.newBuilder().setGrant(grant));
        var leader = store.getLeader();

        backup.accept(LOSSLESS);
        store.simulator.runUntil(() -> shard.resetFragments.size() == 1);
        Reset first = shard.resetFragments.getFirst();
        store.getHost(leader).crash();
        assertThat(store.sellItem("milk", 1).getSummary()).isEqualTo("201");
        store.waitForMode("connected");

        assertThat(shard.resetFragments).hasSize(3).first().isSameAs(first);
        assertThat(shard.resetFragments.stream()
                        .flatMap(reset -> reset.getKeysList().stream())
                        .toList())
                .hasSize(keys.length + 1)
                .isSortedAccordingTo(Long::compareUnsigned);
    }

    @Test
    void blockHasTheIncarnationInWhichItWasApplied() {
        restoreShard(LOSSLESS);
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setBlockedItems(KeyList.newBuilder().addKeys(milk))
                        .setBlockStamp(7));
        shard.resetFragments.clear();

        restoreShard(LOSSLESS);

        assertThat(shard.resetFragments.getFirst().getBlocksList())
                .map(ItemBlock::getVersion)
                .containsExactly(
                        BlockVersion.newBuilder().setIncarnation(1).setStamp(7).build());
    }

    @Test
    void lossyResetHasTheItemsBlocksAndAcceptedIntents() {
        String sku = findValue(text -> Skus.getShard(text, 2) == shardNumber, 0);
        long newItem = store.addItem(sku, 3);
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setBlock(KeyList.newBuilder().addKeys(milk))
                        .setBlockStamp(7));
        Intent accepted = signUp(0, Decision.Result.RESULT_ACCEPTED);
        signUp(1, Decision.Result.RESULT_ALREADY_EXISTS);

        restoreShard(
                ResetRequest.newBuilder().setIsLossy(true).setCatalogSize(1).build());

        assertThat(shard.resetFragments).singleElement().satisfies(reset -> {
            assertThat(reset.getCatalogPage().getFirstIndex()).isOne();
            assertThat(reset.getCatalogPage().getSkusList()).containsExactly(sku);
            assertThat(reset.getBlocksList()).singleElement().satisfies(block -> {
                assertThat(block.getKey()).isEqualTo(milk);
                assertThat(block.getVersion().getStamp()).isEqualTo(7);
            });
            assertThat(reset.getAcceptedIntentsList()).containsExactly(accepted);
            assertThat(reset.getKeysList()).containsExactly(milk, newItem);
        });
    }

    @Test
    void shardThatLostAMergeWithoutANewIncarnationGetsNoReport() {
        store.sellItem("milk", 1);
        store.getMergedTotals(milk);
        store.simulator.runFor(1_000);

        shard.cursor = 0;
        shard.mergedPosition = 0;
        store.simulator.runFor(10_000);

        assertThat(shard.cursor).isZero();
        assertThat(store.sellItem("milk", 1).getMode()).isEqualTo("partitioned");
    }

    private Intent signUp(int accountIndex, Decision.Result result) {
        String account = findValue(text -> Keys.getShard(Keys.ofAccount(text), 2) == shardNumber, accountIndex);
        int intentCount = shard.intents.size();
        CompletableFuture<HttpResponse> signup =
                store.sendPost(store.getLeader(), "/v1/accounts", store.createBody(Map.of("account", account)));
        store.simulator.runUntil(() -> shard.intents.size() > intentCount);
        Intent intent = shard.intents.getLast();
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setDecision(Decision.newBuilder()
                                .setIntentPosition(intent.getPosition())
                                .setResult(result)));
        store.await(signup);
        return intent;
    }

    private static String findValue(Predicate<String> predicate, int index) {
        List<String> values = IntStream.range(1_000, 1_100)
                .mapToObj(Integer::toString)
                .filter(predicate)
                .toList();
        return values.get(index);
    }

    private void restoreShard(ResetRequest request) {
        backup.accept(request);
        store.simulator.runUntil(() -> !shard.resetFragments.isEmpty());
        store.waitForMode("connected");
    }

    private StoreState getState() {
        return store.getState(store.getLeader());
    }
}
