package com.valmere.escrow.bench.chain;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.StoreSizes;
import com.valmere.escrow.traffic.SyntheticBaskets;
import com.valmere.escrow.traffic.Traffic;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Products, accounts and stock to import into a chain that is already selling. No till sells them. */
public final class NewCatalog {
    public static final int ITEM_COUNT = 400_000;
    public static final int DELIVERY_LINE_COUNT = 5_000;

    /** The time for which a scenario stocks the shelves of the products that are sold meanwhile. */
    public static final Duration EXPECTED_DURATION = Duration.ofMinutes(8);

    private static final int MANUFACTURER_COUNT = 10_000;
    private static final String ACCOUNT_PREFIX = "8";

    private final Traffic traffic;
    private final List<Product> products;
    private final int deliveryLineCount;

    /** @param divisor divides the items, the accounts, the assortments and the deliveries */
    public NewCatalog(int storeCount, int itemCount, int accountCount, int divisor) {
        StoreSizes sizes = new StoreSizes(storeCount, storeCount);
        this.traffic = new Traffic(
                        0,
                        sizes,
                        new SyntheticBaskets(sizes, itemCount / divisor, divisor),
                        new Members(accountCount / divisor, storeCount),
                        OperationMix.SALES_ONLY)
                .withShelves(_ -> new SalesPlan(0, Duration.ZERO));
        Iterator<String> barcodes = generateBarcodes().iterator();
        this.products = traffic.getProducts().stream()
                .map(product -> new Product(barcodes.next(), product.isWeighed(), 0, false))
                .toList();
        this.deliveryLineCount = DELIVERY_LINE_COUNT / divisor;
    }

    public List<Product> getProducts() {
        return products;
    }

    public int getAccountCount() {
        return traffic.members().accountCount();
    }

    /** Returns when connected stores have the products, their slices of the accounts, and every allowance. */
    public void importProductsAndAccounts(Chain chain) {
        Members members = traffic.members();
        ChainImport.importProductsAndAccounts(
                chain, products, members, index -> ACCOUNT_PREFIX + members.getAccount(index));
    }

    /** Returns when {@code stores} hold their slices. */
    public void importStock(Chain chain, List<Integer> stores) {
        ChainImport.importStock(chain, products, stores, this::drawStock);
    }

    /** Returns one night's deliveries to {@code store}: its best sellers, by product index. */
    public List<Line> drawDeliveries(int store) {
        return drawStock(store).stream().limit(deliveryLineCount).toList();
    }

    private List<Line> drawStock(int store) {
        return Objects.requireNonNull(traffic.inventory()).drawStock(store);
    }

    /** Returns 13-digit numbers in no order. Consecutive ones would compress far better than a real catalog. */
    private static Stream<String> generateBarcodes() {
        SplittableRandom random = new SplittableRandom(0);
        long[] prefixes =
                random.longs(MANUFACTURER_COUNT, 1_000_000, 10_000_000).toArray();
        return LongStream.generate(
                        () -> prefixes[random.nextInt(prefixes.length)] * 1_000_000 + random.nextInt(1_000_000))
                .distinct()
                .mapToObj(Long::toString);
    }
}
