package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import org.jspecify.annotations.Nullable;

/** The operations of some tills of one store, confined to one thread. Item keys are product indexes. */
public interface OperationSource {
    /** @throws IllegalStateException if the store's shelves are empty */
    Operation createOperation(long elapsedMs);

    /**
     * Reports an accepted operation, to which later ones may refer.
     *
     * @param giftCardCode the code that a gift-card issue returned
     */
    void recordSuccess(TillRequest request, @Nullable String giftCardCode);

    /** Reports a refused operation, whose goods and points are then available again. */
    void recordRefusal(Operation operation);

    /** Returns the sale that a generated void undoes, and forgets it. */
    Operation.Sale takeVoidedSale(Operation.VoidSale voidSale);
}
