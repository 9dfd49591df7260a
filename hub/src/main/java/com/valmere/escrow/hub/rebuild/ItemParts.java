package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.TillRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** Splits an operation into one for each of its items, whose size does not depend on the other lines. */
final class ItemParts {
    private final List<Line> lines = new ArrayList<>(1);
    private final List<CountedLine> countedLines = new ArrayList<>(0);
    private final List<Line> foundLines = new ArrayList<>(0);
    private final List<StockEffect> effects = new ArrayList<>(0);

    private ItemParts() {}

    /** Passes each item key of {@code recorded} that {@code isSelected} accepts, and its part, to {@code consumer}. */
    static void splitOperation(
            RecordedOperation recorded, LongPredicate isSelected, BiConsumer<Long, RecordedOperation> consumer) {
        Map<Long, ItemParts> partsByKey = new HashMap<>();
        List<Line> allLines = recorded.getLines();
        List<CountedLine> allCountedLines = recorded.stock().countedLines();
        for (int index = 0; index < allLines.size(); index++) {
            Line line = allLines.get(index);
            if (isSelected.test(line.itemKey())) {
                ItemParts parts = partsByKey.computeIfAbsent(line.itemKey(), _ -> new ItemParts());
                parts.lines.add(line);
                if (!allCountedLines.isEmpty()) {
                    parts.countedLines.add(allCountedLines.get(index));
                }
            }
        }
        recorded.foundLines()
                .forEach(line -> Optional.ofNullable(partsByKey.get(line.itemKey()))
                        .ifPresent(parts -> parts.foundLines.add(line)));
        recorded.stock()
                .effects()
                .forEach(effect -> Optional.ofNullable(partsByKey.get(effect.itemKey()))
                        .ifPresent(parts -> parts.effects.add(effect)));
        partsByKey.forEach((key, parts) -> consumer.accept(key, parts.createOperation(recorded)));
    }

    private RecordedOperation createOperation(RecordedOperation whole) {
        Operation voidedMovement = whole.stock().voidedMovement();
        StockOutcome stock = new StockOutcome(
                List.copyOf(countedLines),
                voidedMovement == null ? null : selectLines(voidedMovement),
                List.copyOf(effects),
                whole.stock().replaces());
        return new RecordedOperation(
                whole.position(),
                whole.recordedAtMs(),
                whole.mode(),
                new TillRequest(
                        whole.request().identity(), selectLines(whole.request().operation()), null, null),
                whole.voidedSale() == null ? null : selectSaleLines(whole.voidedSale()),
                List.copyOf(foundLines),
                whole.hasRequestId(),
                stock.isEmpty() ? StockOutcome.NONE : stock);
    }

    private Operation selectLines(Operation operation) {
        return switch (operation) {
            case Operation.Sale sale -> selectSaleLines(sale);
            case Operation.Return saleReturn ->
                new Operation.Return(List.copyOf(lines), Operation.NO_ACCOUNT, 0, saleReturn.restock(), null);
            case Operation.Delivery delivery -> new Operation.Delivery(List.copyOf(lines), delivery.reason());
            case Operation.WriteOff writeOff -> new Operation.WriteOff(List.copyOf(lines), writeOff.reason());
            case Operation.Count _ -> new Operation.Count(List.copyOf(lines));
            case Operation.ItemBlock block -> new Operation.ItemBlock(List.copyOf(lines), block.isBlocked());
            default -> operation;
        };
    }

    private Operation.Sale selectSaleLines(Operation.Sale sale) {
        return new Operation.Sale(
                List.copyOf(lines), Operation.NO_ACCOUNT, 0, 0, List.of(), sale.hasGoodsInHand(), sale.fulfillment());
    }
}
