package com.valmere.escrow.traffic;

/**
 * One item of generated traffic. Generated lines name it by its index in {@link BasketModel#getProducts()}.
 *
 * @param stock the chain's initial units, or grams if {@code isWeighed}
 * @param isScarce whether the traffic may exhaust the stock; any other product holds a week of demand
 */
public record Product(String sku, boolean isWeighed, long stock, boolean isScarce) {}
