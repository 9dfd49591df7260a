package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.Skus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogTest {
    private static final int SHARD_COUNT = 3;

    private record Item(long key, String sku) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lookupsMatchAMapOfCanonicalSkus(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Catalog catalog = new Catalog(SHARD_COUNT);
        Map<String, Item> model = new HashMap<>();
        for (int i = 0; i < 10_000; i++) {
            String sku = createSku(random);
            Item item = model.get(Skus.canonicalize(sku));
            assertThat(catalog.findKey(sku)).as(sku).isEqualTo(item == null ? Catalog.UNKNOWN_ITEM : item.key());
            if (item == null) {
                model.put(Skus.canonicalize(sku), new Item(catalog.addItem(random.nextInt(SHARD_COUNT) + 1, sku), sku));
            }
        }
        SnapshotPart snapshot = catalog.captureSnapshot();
        catalog.addItem(1, "added after the capture");

        Catalog restored = restoreCatalog(snapshot);

        assertThat(restored.findKey("added after the capture")).isEqualTo(Catalog.UNKNOWN_ITEM);
        model.forEach((canonicalSku, item) -> {
            assertThat(restored.findKey(canonicalSku)).isEqualTo(item.key());
            assertThat(restored.getSku(item.key())).isEqualTo(item.sku());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, StoreState.MAX_SHARD_COUNT})
    void everyItemIsFoundWhileShardsGrowTheTableUnevenly(int shardCount) {
        SplittableRandom random = new SplittableRandom(shardCount);
        Catalog catalog = new Catalog(shardCount);
        Map<String, Long> keyBySku = new HashMap<>();
        for (int page = 0; page < 100; page++) {
            int shard = random.nextInt(shardCount) + 1;
            for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
                String sku = "item " + keyBySku.size();
                keyBySku.put(sku, catalog.addItem(shard, sku));
            }
            assertThat(keyBySku.entrySet()).allMatch(item -> catalog.findKey(item.getKey()) == item.getValue());
        }
    }

    /** Returns digits of any length, often one small number padded to different lengths, or text up to the limit. */
    private static String createSku(SplittableRandom random) {
        int length = random.nextInt(1, 21);
        return switch (random.nextInt(4)) {
            case 0 -> "0".repeat(length) + random.nextInt(100);
            case 1 -> "9".repeat(length) + random.nextInt(100);
            case 2 -> "item " + random.nextInt(3_000);
            default -> "🧀".repeat(random.nextInt(1, Skus.MAX_LENGTH + 1));
        };
    }

    private static Catalog restoreCatalog(SnapshotPart snapshot) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        snapshot.writeTo(output);
        output.flush();
        return Catalog.readFrom(CodedInputStream.newInstance(bytes.toByteArray()), SHARD_COUNT);
    }
}
