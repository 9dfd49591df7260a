package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.wire.AvailabilityResult;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.runtime.http.Json;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** Collects the shards' results for one request, and writes the response's body. */
final class ResultMerger {
    private static final int ESTIMATED_CELL_SIZE_BYTES = 80;
    private static final SerializableString SKU = new SerializedString("sku");
    private static final SerializableString STOCK = new SerializedString("stock");
    private static final SerializableString AVAILABLE = new SerializedString("available");
    private static final SerializableString BLOCKED = new SerializedString("blocked");

    private record ItemCells(int resultIndex, int firstCell) {}

    private final Selection selection;
    private final List<AvailabilityResult> results = new ArrayList<>();
    private final @Nullable ItemCells[] cellsBySkuIndex;

    ResultMerger(Selection selection) {
        this.selection = selection;
        this.cellsBySkuIndex = new ItemCells[selection.skus().size()];
    }

    /** @param skuIndexes for each sku of the query, its index in the selection */
    void addResult(AvailabilityResult result, IntList skuIndexes) {
        if (result.getTooManyStores()) {
            throw Selection.createSizeProblem("skus");
        }
        for (int i = 0; i < skuIndexes.size(); i++) {
            if (result.getFirstCells(i) >= 0) {
                cellsBySkuIndex[skuIndexes.getInt(i)] = new ItemCells(results.size(), result.getFirstCells(i));
            }
        }
        results.add(result);
    }

    boolean isKnownSku(int skuIndex) {
        return cellsBySkuIndex[skuIndex] != null;
    }

    byte[] encodeBody() {
        AvailabilityResult firstResult = results.getFirst();
        ByteArrayOutputStream body = new ByteArrayOutputStream(
                (firstResult.getStoresCount() + 1) * (cellsBySkuIndex.length + 1) * ESTIMATED_CELL_SIZE_BYTES / 2);
        try (JsonGenerator json = Json.MAPPER.createGenerator(body)) {
            json.writeStartObject().writeArrayPropertyStart("stores");
            IntList unknownStores = new IntArrayList();
            int[] storeIndexes = new int[results.size()];
            for (int store : selection.stores().isEmpty() ? firstResult.getStoresList() : selection.stores()) {
                if (seekStore(store, storeIndexes)) {
                    writeStore(json, store, storeIndexes);
                } else if (!selection.stores().isEmpty()) {
                    unknownStores.add(store);
                }
            }
            json.writeEndArray()
                    .writeName("unknown_stores")
                    .writeArray(unknownStores.toIntArray(), 0, unknownStores.size());
            json.writeArrayPropertyStart("unknown_skus");
            for (int skuIndex = 0; skuIndex < cellsBySkuIndex.length; skuIndex++) {
                if (!isKnownSku(skuIndex)) {
                    json.writeString(selection.skus().get(skuIndex));
                }
            }
            json.writeEndArray();
            long ageMs = 0;
            for (AvailabilityResult result : results) {
                ageMs = getOlderAgeMs(ageMs, result.getReplicaAgeMs());
            }
            writeAge(json, "replica_age_ms", ageMs);
            json.writeEndObject();
        }
        return body.toByteArray();
    }

    /** Advances each result's index to {@code store}. Returns false if a shard lacks it, as while it is being opened. */
    private boolean seekStore(int store, int[] storeIndexes) {
        for (int i = 0; i < storeIndexes.length; i++) {
            AvailabilityResult result = results.get(i);
            while (storeIndexes[i] < result.getStoresCount() && result.getStores(storeIndexes[i]) < store) {
                storeIndexes[i]++;
            }
            if (storeIndexes[i] == result.getStoresCount() || result.getStores(storeIndexes[i]) != store) {
                return false;
            }
        }
        return true;
    }

    private void writeStore(JsonGenerator json, int store, int[] storeIndexes) {
        Mode worstMode = Mode.CONNECTED;
        long silenceMs = 0;
        for (int i = 0; i < storeIndexes.length; i++) {
            Mode mode = ModeCodec.decodeMode(results.get(i).getModes(storeIndexes[i]));
            worstMode = mode.compareTo(worstMode) > 0 ? mode : worstMode;
            silenceMs = getOlderAgeMs(silenceMs, results.get(i).getSilencesMs(storeIndexes[i]));
        }
        json.writeStartObject().writeNumberProperty("store", store).writeStringProperty("mode", worstMode.getApiName());
        writeAge(json, "silence_ms", silenceMs);
        json.writeArrayPropertyStart("items");
        for (int skuIndex = 0; skuIndex < cellsBySkuIndex.length; skuIndex++) {
            ItemCells cells = cellsBySkuIndex[skuIndex];
            if (cells != null) {
                int cell = cells.firstCell() + storeIndexes[cells.resultIndex()];
                writeCell(json, selection.skus().get(skuIndex), results.get(cells.resultIndex()), cell);
            }
        }
        json.writeEndArray().writeEndObject();
    }

    private static void writeCell(JsonGenerator json, String sku, AvailabilityResult result, int cell) {
        json.writeStartObject().writeName(SKU).writeString(sku).writeName(STOCK);
        if (result.getIsCarried(cell)) {
            json.writeNumber(result.getStocks(cell));
        } else {
            json.writeNull();
        }
        json.writeName(AVAILABLE).writeNumber(result.getAvailableQuantities(cell));
        json.writeName(BLOCKED).writeBoolean(result.getIsBlocked(cell)).writeEndObject();
    }

    private static long getOlderAgeMs(long firstMs, long secondMs) {
        return firstMs == LinkSampler.UNKNOWN || secondMs == LinkSampler.UNKNOWN
                ? LinkSampler.UNKNOWN
                : Math.max(firstMs, secondMs);
    }

    private static void writeAge(JsonGenerator json, String name, long ageMs) {
        if (ageMs == LinkSampler.UNKNOWN) {
            json.writeNullProperty(name);
        } else {
            json.writeNumberProperty(name, ageMs);
        }
    }
}
