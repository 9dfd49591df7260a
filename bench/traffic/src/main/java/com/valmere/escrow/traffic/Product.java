package com.valmere.escrow.traffic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One item of generated traffic. Generated lines name it by its index in {@link BasketModel#getProducts()}.
 *
 * @param stock the chain's initial units, or grams if {@code isWeighed}
 * @param isScarce whether the traffic may ask for more than the stock
 */
public record Product(String sku, boolean isWeighed, long stock, boolean isScarce) {
    public Product withStock(long newStock) {
        return new Product(sku, isWeighed, newStock, isScarce);
    }

    public static Map<String, Integer> indexBySku(List<Product> products) {
        Map<String, Integer> indexOfSku = HashMap.newHashMap(products.size());
        for (int index = 0; index < products.size(); index++) {
            indexOfSku.put(products.get(index).sku(), index);
        }
        return indexOfSku;
    }
}
