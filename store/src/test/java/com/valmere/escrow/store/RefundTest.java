package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.store.StoreFixture.Answer;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A return refunds points and a gift card, within what its original paid in those ways. */
class RefundTest {
    private static final String CODE = "CARD";

    private final StoreFixture store = new StoreFixture();
    private final long account = store.addAccount("42", 100, 100);
    private final long card = GiftCardHasher.createInsecure().computeKey(CODE);

    @BeforeEach
    void payWithPointsAndCard() {
        store.hubs.pushGrant(card, 2_000);
        store.waitForDirectives();
        Answer sale = store.postOperation(
                "/v1/sales",
                Map.of(
                        "lines",
                        List.of(),
                        "account",
                        "42",
                        "redeem_points",
                        40,
                        "gift_card",
                        Map.of("code", CODE, "amount", 2_000)));
        assertThat(sale.status()).isEqualTo(201);
    }

    @Test
    void partialRefundsAddUpToThePayment() {
        assertThat(postRefund(StoreFixture.STORE, "42", 30, CODE, 1_500)).isEqualTo("201");

        assertThat(postRefund(StoreFixture.STORE, "42", 11, CODE, 500)).isEqualTo("exceeds_original");
        assertThat(postRefund(StoreFixture.STORE, "42", 10, CODE, 501)).isEqualTo("exceeds_original");
        assertThat(postRefund(StoreFixture.STORE, "43", 10, CODE, 500)).isEqualTo("exceeds_original");
        assertThat(postRefund(StoreFixture.STORE, "42", 10, "OTHER", 500)).isEqualTo("exceeds_original");
        assertThat(postRefund(StoreFixture.STORE, "42", 10, CODE, 500)).isEqualTo("201");
        assertThat(store.getMergedTotals(account).credited).isEqualTo(40);
        assertThat(store.getMergedTotals(card).credited).isEqualTo(2_000);
    }

    @Test
    void inACutOnlyACheckedRefundReturnsToTheSlice() {
        store.cutLink();
        StoreState state = store.getState(store.getLeader());
        store.simulator.runUntil(() -> !state.getSessionOfKey(account).isLive()
                && !state.getSessionOfKey(card).isLive());

        assertThat(postRefund(StoreFixture.STORE, "42", 30, CODE, 500)).isEqualTo("201");
        assertThat(postRefund(StoreFixture.STORE + 1, "42", 900, CODE, 9_000)).isEqualTo("original_not_found");

        store.reconnectStore();
        assertThat(List.of(account, card))
                .map(key -> store.getMergedTotals(key).retained)
                .containsExactly(30L, 500L);
        assertThat(List.of(account, card))
                .map(key -> store.getMergedTotals(key).credited)
                .containsExactly(30L, 500L);
    }

    @Test
    void aRefundBeforeTheLeaseEndsIsSpendableInTheCut() {
        store.cutLink();
        assertThat(postRefund(StoreFixture.STORE, "42", 30, CODE, 500)).isEqualTo("201");
        store.waitForPartition();

        assertThat(List.of(account, card))
                .map(store.getState(store.getLeader()).getSlices()::getSlice)
                .containsExactly(90L, 500L);
    }

    @Test
    void aRecallLeavesAGiftCardRefundThatTheShardHasNotMerged() {
        assertThat(postRefund(StoreFixture.STORE, "42", 10, CODE, 300)).isEqualTo("201");

        assertThat(getSliceAfterRefundAndEarlierRecall(card)).isEqualTo(500);
    }

    @Test
    void aRecallLeavesAPointsRefundThatTheShardHasNotMerged() {
        assertThat(getSliceAfterRefundAndEarlierRecall(account)).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "0, 99"})
    void aRefundWhoseOriginalThisStoreDoesNotHoldIsRefused(int storeOffset, long sequence) {
        Map<String, Object> original =
                Map.of("store", StoreFixture.STORE + storeOffset, "till", StoreFixture.TILL, "sequence", sequence);

        assertThat(List.<Map<String, Object>>of(
                        Map.of("lines", List.of(), "original", original, "account", "42", "restore_points", 1),
                        Map.of(
                                "lines",
                                List.of(),
                                "original",
                                original,
                                "gift_card",
                                Map.of("code", CODE, "amount", 1))))
                .map(body -> store.postOperation("/v1/returns", body).getSummary())
                .containsOnly("original_not_found");
        assertThat(List.of(account, card))
                .map(key -> store.getMergedTotals(key).credited)
                .containsOnly(0L);
    }

    /** Refunds 30 points and 500 to the card, and applies a recall of all of {@code key} that the shard issued before that. */
    private long getSliceAfterRefundAndEarlierRecall(long key) {
        StoreState state = store.getState(store.getLeader());
        long mergedPosition = state.getLog().getPosition();
        assertThat(postRefund(StoreFixture.STORE, "42", 30, CODE, 500)).isEqualTo("201");
        store.applyDirectives(
                key,
                Directive.newBuilder()
                        .setRecall(ScriptedHubs.createQuantity(key, 0))
                        .setMergedPosition(mergedPosition));
        return state.getSlices().getSlice(key);
    }

    private String postRefund(int originalStore, String accountNumber, long points, String code, long amount) {
        return store.postOperation(
                        "/v1/returns",
                        Map.ofEntries(
                                Map.entry("lines", List.of()),
                                Map.entry(
                                        "original",
                                        Map.of("store", originalStore, "till", StoreFixture.TILL, "sequence", 1)),
                                Map.entry("account", accountNumber),
                                Map.entry("restore_points", points),
                                Map.entry("gift_card", Map.of("code", code, "amount", amount))))
                .getSummary();
    }
}
