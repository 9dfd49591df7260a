package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.json.StrictJsonReader;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The body of a request. A <em>cell</em> is one item at one store.
 *
 * @param stores ascending and distinct; empty means every store that is not retiring
 */
record Selection(List<Integer> stores, List<String> skus) {
    static final int MAX_CELL_COUNT = 10_000;

    static Selection parseBody(byte[] body) {
        List<Integer> stores = new ArrayList<>();
        List<String> skus = new ArrayList<>();
        new ObjectReader()
                .allowField(
                        Field.STORES,
                        json -> readList(
                                json, "stores", stores, () -> (int) json.readInteger(1, Limits.MAX_STORE_COUNT)))
                .requireField(Field.SKUS, json -> readList(json, "skus", skus, () -> json.readText(1, Skus.MAX_LENGTH)))
                .readBody(body);
        Selection selection = new Selection(
                stores.size() > 1 ? stores.stream().sorted().distinct().toList() : stores, skus);
        if (selection.stores.size() * skus.size() > MAX_CELL_COUNT) {
            throw createSizeProblem("skus");
        }
        return selection;
    }

    int getMaxStoreCount() {
        return stores.isEmpty() ? MAX_CELL_COUNT / skus.size() : stores.size();
    }

    int getMaxCellCount() {
        return getMaxStoreCount() * skus.size();
    }

    static Problem createSizeProblem(String field) {
        return new Problem(
                        413,
                        "too_many_cells",
                        "the number of stores times the number of skus must be at most " + MAX_CELL_COUNT
                                + "; without stores, all stores count")
                .addMember("field", field)
                .addMember("limit", MAX_CELL_COUNT);
    }

    private static <T> void readList(StrictJsonReader json, String field, List<T> elements, Supplier<T> elementReader) {
        json.readArray(() -> {
            if (elements.size() == MAX_CELL_COUNT) {
                throw createSizeProblem(field);
            }
            elements.add(elementReader.get());
        });
        if (elements.isEmpty()) {
            throw Problem.ofInvalidField(field, "must have at least 1 element");
        }
    }
}
