package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.json.OperationWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A chain's traffic. Immutable; the seed and the accepted operations determine every generated operation.
 *
 * <p>Generated operations differ from parsed ones in two ways: an item key is an index into {@link #getProducts()}, and
 * a gift card's {@code codeSuffix} is its whole code. {@link #createWriter} turns them into request bodies.
 */
public record Traffic(long seed, StoreSizes stores, BasketModel baskets, Members members, OperationMix mix) {
    public static Traffic createSynthetic(
            long seed, int storeCount, double salesPerSecond, int itemCount, int accountCount, OperationMix mix) {
        StoreSizes stores = new StoreSizes(storeCount, salesPerSecond);
        return new Traffic(
                seed, stores, new SyntheticBaskets(stores, itemCount), new Members(accountCount, storeCount), mix);
    }

    public List<Product> getProducts() {
        return baskets.getProducts();
    }

    /** Returns the same catalog and accounts with other operations, one variant for each load of a run. */
    public Traffic forLoad(int loadIndex) {
        return new Traffic(seed + ((long) loadIndex << Integer.SIZE), stores, baskets, members, mix);
    }

    /** Returns the operations of {@code store}. Sources with different {@code stream} numbers are independent. */
    public OperationSource createSource(int store, int stream) {
        return new StoreTraffic(this, store, createRandom(store, stream));
    }

    /** Returns a generator that depends only on the seed and the arguments. */
    public SplittableRandom createRandom(int store, int stream) {
        long streamId = (long) store << Integer.SIZE | Integer.toUnsignedLong(stream);
        return new SplittableRandom(HashCommon.murmurHash3(HashCommon.murmurHash3(seed) ^ streamId));
    }

    public static OperationWriter createWriter(List<Product> products) {
        return new OperationWriter(index -> products.get((int) index).sku(), Operation.GiftCardAmount::codeSuffix);
    }
}
