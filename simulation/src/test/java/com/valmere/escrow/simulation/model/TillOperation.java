package com.valmere.escrow.simulation.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One write that a till sent, what it means for the balances if accepted, and its outcome once the till knows it. */
public final class TillOperation {
    public enum OperationKind {
        SALE("/v1/sales"),
        VOID("/v1/voids"),
        RETURN("/v1/returns"),
        DELIVERY("/v1/deliveries"),
        WRITE_OFF("/v1/write-offs"),
        ACCOUNT_SIGNUP("/v1/accounts"),
        GIFT_CARD_ISSUE("/v1/gift-cards"),
        SUPPLIER_CHARGE("/v1/supplier-charges");

        public final String path;

        OperationKind(String path) {
            this.path = path;
        }
    }

    /** A signed change of a balance. */
    public record Change(Key key, long quantity) {}

    public final int store;
    public final OperationKind type;
    public final String till;
    public final long sequence;
    public final Map<String, Object> body = new LinkedHashMap<>();

    private final List<Change> changes = new ArrayList<>();

    /** The sale that a void or a return names. */
    TillOperation original;

    /** The highest position that the store had acknowledged when this operation was first sent. */
    long precedingPosition;

    int status;
    JsonNode response;

    public TillOperation(int store, OperationKind type, String till, long sequence) {
        this.store = store;
        this.type = type;
        this.till = till;
        this.sequence = sequence;
        body.putAll(getIdentity());
    }

    public Map<String, Object> getIdentity() {
        Map<String, Object> identity = new LinkedHashMap<>();
        identity.put("till", till);
        identity.put("sequence", sequence);
        return identity;
    }

    public void addChange(Key key, long quantity) {
        changes.add(new Change(key, quantity));
    }

    public void setOriginal(TillOperation sale) {
        original = sale;
    }

    /** A void undoes its sale, if the till knows that the sale was accepted. */
    public List<Change> getChanges() {
        if (type == OperationKind.VOID && original.isAccepted()) {
            return original.changes.stream()
                    .map(change -> new Change(change.key(), -change.quantity()))
                    .toList();
        }
        if (type == OperationKind.GIFT_CARD_ISSUE && isAccepted()) {
            return List.of(new Change(Key.ofGiftCard(getText("code")), (long) body.get("amount")));
        }
        return changes;
    }

    public boolean hasOutcome() {
        return status != 0;
    }

    public boolean isAccepted() {
        return status / 100 == 2;
    }

    public boolean isRefused() {
        return hasOutcome() && !isAccepted();
    }

    public long getPosition() {
        return response.required("position").asLong();
    }

    /** Returns a field of the response. */
    public String getText(String field) {
        return response.required(field).asString();
    }

    @Override
    public String toString() {
        return type + " at store " + store + " " + body + (hasOutcome() ? " -> " + status + " " + response : "");
    }
}
