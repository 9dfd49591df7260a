package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.json.OperationWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A chain's traffic. The seed and the outcomes of earlier operations determine every generated operation.
 *
 * <p>Generated operations differ from parsed ones in two ways: an item key is an index into {@link #getProducts()}, and
 * a gift card's {@code codeSuffix} is its whole code. {@link #createWriter} turns them into request bodies.
 *
 * @param inventory limits what customers buy and redeem; if null, stock and points are plentiful
 */
public record Traffic(
        long seed,
        StoreSizes stores,
        BasketModel baskets,
        Members members,
        OperationMix mix,
        @Nullable Inventory inventory) {
    public Traffic(long seed, StoreSizes stores, BasketModel baskets, Members members, OperationMix mix) {
        this(seed, stores, baskets, members, mix, null);
    }

    public static Traffic createSynthetic(
            long seed, int storeCount, double salesPerSecond, int itemCount, int accountCount, OperationMix mix) {
        StoreSizes stores = new StoreSizes(storeCount, salesPerSecond);
        return new Traffic(
                seed, stores, new SyntheticBaskets(stores, itemCount), new Members(accountCount, storeCount), mix);
    }

    public List<Product> getProducts() {
        return inventory == null ? baskets.getProducts() : inventory.getProducts();
    }

    /** Returns this traffic with realistic points balances, and shelves that are sized for {@code planOfStore}. */
    public Traffic withShelves(IntFunction<SalesPlan> planOfStore) {
        Members realisticMembers = new Members(members.accountCount(), members.storeCount(), false);
        return new Traffic(
                seed, stores, baskets, realisticMembers, mix, new Inventory(baskets, realisticMembers, planOfStore));
    }

    /** Returns this traffic with an inventory of its own, from which nothing has been sold. */
    public Traffic withOpeningInventory() {
        return inventory == null ? this : new Traffic(seed, stores, baskets, members, mix, new Inventory(inventory));
    }

    /** Returns the shelf that all sources of {@code store} share. */
    public Shelf getShelf(int store) {
        return inventory == null ? new Shelf(List.of()) : inventory.getShelf(store);
    }

    /** Returns the same catalog, accounts and inventory with other operations, one variant for each load of a run. */
    public Traffic forLoad(int loadIndex) {
        return new Traffic(seed + ((long) loadIndex << Integer.SIZE), stores, baskets, members, mix, inventory);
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
