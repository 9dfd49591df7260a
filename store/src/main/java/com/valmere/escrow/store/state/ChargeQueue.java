package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** The accepted supplier charges that wait for the store to be connected, oldest first. */
public final class ChargeQueue {
    private static final int MAX_CHARGE_COUNT = 50_000;

    private List<SupplierCharge> charges;

    ChargeQueue(List<SupplierCharge> charges) {
        this.charges = new ArrayList<>(charges);
    }

    public int getChargeCount() {
        return charges.size();
    }

    boolean isFull() {
        return charges.size() >= MAX_CHARGE_COUNT;
    }

    void addCharge(LogRecord record) {
        EncodedRequest request = record.getOutcome().getRequest();
        SupplierCharge.Builder charge = SupplierCharge.newBuilder()
                .setPosition(record.getPosition())
                .setTill(request.getTill())
                .setSequence(request.getSequence())
                .setSupplier(request.getSupplier())
                .setAmount(request.getAmount())
                .setHasRequestId(record.getOutcome().getFormatVersion() >= FormatVersion.V3);
        if (request.hasReference()) {
            charge.setReference(request.getReference());
        }
        if (request.hasBusinessDate()) {
            charge.setBusinessDate(request.getBusinessDate());
        }
        charges.add(charge.build());
    }

    List<SupplierCharge> drainCharges() {
        List<SupplierCharge> drained = charges;
        charges = new ArrayList<>();
        return drained;
    }

    List<SupplierCharge> getCharges() {
        return charges;
    }
}
