package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A sale or a return, prepared for a database: products are resolved to integers, and repeated lines are summed.
 *
 * @param products ordered from the least to the most popular, so that locks cannot deadlock and hot ones are held least
 * @param debits the units to take of each product; negative for a return
 */
record Transaction(
        Identity identity,
        String body,
        int[] products,
        long[] debits,
        long accountKey,
        long pointsCredit,
        long pointsDebit) {
    static Transaction ofRequest(TillRequest request, Traffic traffic) {
        return switch (request.operation()) {
            case Operation.Sale sale ->
                create(request, traffic, sale.lines(), 1, sale.accountKey(), sale.earnPoints(), sale.redeemPoints());
            case Operation.Return goods ->
                create(request, traffic, goods.lines(), -1, goods.accountKey(), -goods.reversePoints(), 0);
            default -> throw new IllegalArgumentException("a baseline takes only sales and returns, got: " + request);
        };
    }

    long getDebit(int product) {
        for (int i = 0; i < products.length; i++) {
            if (products[i] == product) {
                return debits[i];
            }
        }
        throw new IllegalArgumentException(identity + " has no line of product " + product);
    }

    private static Transaction create(
            TillRequest request,
            Traffic traffic,
            List<Line> lines,
            int sign,
            long accountKey,
            long credit,
            long debit) {
        List<Product> catalog = traffic.getProducts();
        Map<Integer, Long> debits = new TreeMap<>(Comparator.<Integer>comparingLong(
                        product -> catalog.get(product).stock())
                .thenComparing(Comparator.naturalOrder()));
        lines.forEach(line -> debits.merge((int) line.itemKey(), sign * line.quantity(), Math::addExact));
        return new Transaction(
                request.identity(),
                new String(Traffic.createWriter(traffic.getProducts()).encodeRequest(request), StandardCharsets.UTF_8),
                debits.keySet().stream().mapToInt(Integer::intValue).toArray(),
                debits.values().stream().mapToLong(Long::longValue).toArray(),
                accountKey,
                credit,
                debit);
    }
}
