package com.valmere.escrow.bench.check;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Summarizes a multiset of operations in constant space. A lost, repeated, added or altered operation changes the
 * digest, whatever the order in which operations were added.
 *
 * @param hashSum the sum of a 64-bit hash of each operation's identity, position, lines, account and points
 */
public record HistoryDigest(long operationCount, long hashSum, long firstPosition, long lastPosition) {
    public static final HistoryDigest EMPTY = new HistoryDigest(0, 0, Long.MAX_VALUE, 0);

    public static HistoryDigest ofRequest(long position, TillRequest request, List<Product> products) {
        long content = switch (request.operation()) {
            case Operation.Sale sale ->
                hashLines(sale.lines(), products)
                        + hashPoints(sale.accountKey(), sale.earnPoints(), sale.redeemPoints());
            case Operation.Return goods ->
                hashLines(goods.lines(), products) + hashPoints(goods.accountKey(), 0, goods.reversePoints());
            case Operation.Delivery delivery -> hashLines(delivery.lines(), products);
            case Operation.WriteOff writeOff -> hashLines(writeOff.lines(), products);
            case Operation.Count count -> hashLines(count.lines(), products);
            case Operation.AccountSignup signup -> hashPoints(signup.accountKey(), 0, 0);
            case Operation.VoidSale _,
                    Operation.GiftCardIssue _,
                    Operation.SupplierCharge _,
                    Operation.ItemBlock _,
                    BalanceOperation _ -> 0;
        };
        return ofOperation(request.identity().till(), request.identity().sequence(), position, content);
    }

    /** Returns the digest of one element of a hub's {@code operations} list. */
    public static HistoryDigest ofHistoryEntry(JsonNode entry) {
        long content = 0;
        for (JsonNode line : entry.path("lines")) {
            content += hashLine(
                    line.required("sku").stringValue(),
                    line.required("quantity").longValue(),
                    line.path("unit_price").asLong(Line.NO_PRICE));
        }
        if (entry.hasNonNull("account")) {
            content += hashPoints(
                    Keys.ofAccount(entry.get("account").stringValue()),
                    entry.path("earn_points").asLong(0),
                    entry.path("redeem_points").asLong(0)
                            + entry.path("reverse_points").asLong(0));
        }
        return ofOperation(
                entry.required("till").stringValue(),
                entry.required("sequence").longValue(),
                entry.required("position").longValue(),
                content);
    }

    public HistoryDigest plus(HistoryDigest other) {
        return new HistoryDigest(
                operationCount + other.operationCount,
                hashSum + other.hashSum,
                Math.min(firstPosition, other.firstPosition),
                Math.max(lastPosition, other.lastPosition));
    }

    private static HistoryDigest ofOperation(String till, long sequence, long position, long content) {
        return new HistoryDigest(
                1, combineHashes(combineHashes(till.hashCode(), sequence, position), content, 0), position, position);
    }

    private static long hashLines(List<Line> lines, List<Product> products) {
        long sum = 0;
        for (Line line : lines) {
            sum += hashLine(products.get((int) line.itemKey()).sku(), line.quantity(), line.unitPrice());
        }
        return sum;
    }

    private static long hashLine(String sku, long quantity, long unitPrice) {
        return combineHashes(sku.hashCode(), quantity, unitPrice);
    }

    private static long hashPoints(long accountKey, long credit, long debit) {
        return accountKey == Operation.NO_ACCOUNT ? 0 : combineHashes(accountKey, credit, debit);
    }

    private static long combineHashes(long first, long second, long third) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second) + third);
    }
}
