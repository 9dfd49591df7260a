package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.StockRecordPage;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A store reports a count as a stamped difference, and a correction as a change of the count that it names. */
class CountTest {
    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 100);

    @Test
    void aCorrectionAfterASaleChangesTheOriginalDifferenceAndKeepsTheSale() {
        Answer mistyped = postMilk("counts", 35);
        store.sellItem("milk", 1);

        JsonNode line = getLine(postCorrection(mistyped, 12));

        assertThat(line.required("difference").asLong()).isEqualTo(-23);
        assertThat(line.get("effective_at")).isEqualTo(getLine(mistyped).get("effective_at"));
        assertThat(getStock()).isEqualTo(11);
        assertGainAndLoss(12, 0);
        assertThat(store.getMergedTotals(milk).withdrawn).isEqualTo(23);
    }

    @Test
    void theNextCountAbsorbsACorrection() {
        Answer mistyped = postMilk("counts", 35);
        store.sellItem("milk", 1);
        postMilk("counts", 11);
        assertGainAndLoss(35, 23);

        postCorrection(mistyped, 12);

        assertThat(getStock()).isEqualTo(11);
        assertGainAndLoss(12, 0);
    }

    @Test
    void aCountWithoutAnOperationInBetweenCorrectsTheFirstOfItsSeries() {
        postMilk("counts", 350);
        postMilk("counts", 53);

        JsonNode line = getLine(postMilk("counts", 35));

        assertThat(line.required("corrects").required("sequence").asLong()).isEqualTo(1);
        assertGainAndLoss(35, 0);
    }

    @Test
    void aCorrectionMayNameAnotherCorrection() {
        Answer first = postMilk("counts", 350);
        Answer second = postCorrection(first, 53);

        postCorrection(second, 35);

        assertGainAndLoss(35, 0);
    }

    @Test
    void aCorrectionAfterASaleDoesNotMakeTheNextCountACorrection() {
        Answer mistyped = postMilk("counts", 35);
        store.sellItem("milk", 1);
        postCorrection(mistyped, 12);

        assertThat(getLine(postMilk("counts", 11)).has("corrects")).isFalse();

        assertThat(getStock()).isEqualTo(11);
    }

    @Test
    void correctsNullDisablesTheOneHourRule() {
        postMilk("counts", 35);

        postCount(null, "milk", 12);

        assertGainAndLoss(35, 23);
    }

    @Test
    void aCorrectionMustNameARetainedCountOfItsItems() {
        store.addItem("tea", 0);
        Answer count = postMilk("counts", 5);
        Answer sale = store.sellItem("milk", 1);

        assertThat(postCorrection(sale, 1).getSummary()).isEqualTo("not_a_count");
        assertThat(postCount(Map.of("till", "other", "sequence", 1), "milk", 1).getSummary())
                .isEqualTo("original_not_found");
        assertThat(postCount(getIdentity(count), "tea", 1).getSummary()).isEqualTo("original_not_found");
        for (int i = 0; i < StockRecord.MAX_STEP_COUNT; i++) {
            postCount(null, "milk", 4);
        }
        assertThat(postCorrection(count, 1).getSummary()).isEqualTo("original_expired");
        assertThat(getStock()).isEqualTo(4);
    }

    @Test
    void aStoreOfVersion3RejectsCorrects() {
        StoreFixture oldStore = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V3);
        oldStore.addItem("milk", 0);
        Map<String, Object> body = oldStore.createBody(StoreFixture.createBasket("milk", 1));
        body.put("corrects", null);

        assertThat(oldStore.post("/v1/counts", body).getSummary()).isEqualTo("upgrade_incomplete");
    }

    @Test
    void aCountIsNotStampedBeforeAKnownAdjustment() {
        Instant adjustmentTime = Instant.parse("2100-01-01T00:00:00Z");
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setGrant(ScriptedHubs.createQuantity(milk, 1))
                        .setAdjustmentStampMs(adjustmentTime.toEpochMilli()));

        postMilk("counts", 5);

        assertThat(store.getMergedTotals(milk).differences)
                .map(CountDifference::getStampMs)
                .containsExactly(adjustmentTime.toEpochMilli());
    }

    @Test
    void anImportRowAppliesOnceAndKeepsTheSalesThatTheShardLacked() {
        store.sellItem("milk", 3);

        importRow(20);
        importRow(20);

        assertThat(getStock()).isEqualTo(17);
        assertThat(store.getMergedTotals(milk).differences)
                .containsExactly(CountDifference.newBuilder()
                        .setKey(milk)
                        .setStampMs(1_000)
                        .setGain(20)
                        .setIsRow(true)
                        .build());
    }

    @Test
    void anImportRowOfACountedItemIsSkipped() {
        postMilk("counts", 5);

        importRow(20);

        assertThat(getStock()).isEqualTo(5);
    }

    @Test
    void aCountCorrectsAMistypedImportRow() {
        importRow(200);

        postMilk("counts", 20);

        assertGainAndLoss(20, 0);
    }

    @ParameterizedTest
    @CsvSource({"999, true", "1000, true", "1001, false"})
    void onlyAnAdjustmentAfterTheCountEndsTheOneHourRule(long adjustmentStampMs, boolean isCorrection) {
        importRow(10);
        store.applyDirectives(
                milk, Directive.newBuilder().setAdjustedItems(ScriptedHubs.createQuantity(milk, adjustmentStampMs)));

        assertThat(getLine(postMilk("counts", 30)).has("corrects")).isEqualTo(isCorrection);
    }

    @Test
    void restoredRecordsApplyOnceAndACountClosesTheirFinds() {
        Directive.Builder records = Directive.newBuilder()
                .setStockRecords(StockRecordPage.newBuilder()
                        .addKeys(milk)
                        .addBooks(-5)
                        .addOpenFound(3)
                        .addDrawn(7)
                        .addFoundSinceCount(4)
                        .addUnfilled(0)
                        .addIsCounted(true));
        store.applyDirectives(milk, records, records);
        importRow(20);
        assertThat(getStock()).isEqualTo(-2);

        postMilk("counts", 0);

        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.getBookChange(), totals.openFound, totals.drawn, totals.foundSinceCount))
                .containsExactly(5L, -3L, -7L, -4L);
    }

    @Test
    void aRowThatPrecedesTheRestoredRecordsStaysCorrectable() {
        importRow(200);
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setStockRecords(StockRecordPage.newBuilder()
                                .addKeys(milk)
                                .addBooks(0)
                                .addOpenFound(0)
                                .addDrawn(0)
                                .addFoundSinceCount(0)
                                .addUnfilled(0)
                                .addIsCounted(true)));

        postMilk("counts", 20);

        assertGainAndLoss(20, 0);
    }

    private void importRow(long quantity) {
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setStockRows(StockRows.newBuilder()
                                .setStampMs(1_000)
                                .addKeys(milk)
                                .addQuantities(quantity)
                                .addBooks(0)));
    }

    private Answer postMilk(String collection, long quantity) {
        return store.postOperation("/v1/" + collection, StoreFixture.createBasket("milk", quantity));
    }

    private Answer postCorrection(Answer original, long quantity) {
        return postCount(getIdentity(original), "milk", quantity);
    }

    private Answer postCount(Map<String, Object> corrects, String sku, long quantity) {
        Map<String, Object> fields = new HashMap<>(StoreFixture.createBasket(sku, quantity));
        fields.put("corrects", corrects);
        return store.postOperation("/v1/counts", fields);
    }

    private static Map<String, Object> getIdentity(Answer receipt) {
        return Map.of("till", StoreFixture.TILL, "sequence", receipt.body().required("sequence"));
    }

    private static JsonNode getLine(Answer receipt) {
        return receipt.body().required("lines").required(0);
    }

    private long getStock() {
        return store.get("/v1/items/milk").body().required("stock").asLong();
    }

    private void assertGainAndLoss(long gain, long loss) {
        List<CountDifference> differences = store.getMergedTotals(milk).differences;
        assertThat(List.of(
                        differences.stream().mapToLong(CountDifference::getGain).sum(),
                        differences.stream().mapToLong(CountDifference::getLoss).sum()))
                .containsExactly(gain, loss);
    }
}
