package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P3;

import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.Comparator;
import java.util.List;

/** Compares the stores' sales with their own item blocks, all of which name one item. Every outcome must be known. */
public record ItemBlockModel(History history) {
    public void checkSales() {
        List<TillOperation> blocks = history.findOperations(
                operation -> operation.type == OperationKind.ITEM_BLOCK && operation.isAccepted());
        for (TillOperation sale :
                history.findOperations(operation -> operation.type == OperationKind.SALE && operation.isAccepted())) {
            blocks.stream()
                    .filter(block -> block.store == sale.store && block.getPosition() < sale.getPosition())
                    .max(Comparator.comparingLong(TillOperation::getPosition))
                    .filter(block -> block.body.get("blocked").equals(true))
                    .ifPresent(block -> P3.check(
                            sale.getLines().stream()
                                    .noneMatch(line -> block.body.get("skus").equals(List.of(line.sku()))),
                            "%s was accepted after %s",
                            sale,
                            block));
        }
    }
}
