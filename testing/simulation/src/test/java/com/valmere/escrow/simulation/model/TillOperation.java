package com.valmere.escrow.simulation.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** One write that a till sent, what it means for the balances if accepted, and its outcome once the till knows it. */
public final class TillOperation {
    public enum OperationKind {
        SALE("/v1/sales"),
        VOID("/v1/voids"),
        RETURN("/v1/returns"),
        DELIVERY("/v1/deliveries"),
        WRITE_OFF("/v1/write-offs"),
        COUNT("/v1/counts"),
        ACCOUNT_SIGNUP("/v1/accounts"),
        GIFT_CARD_ISSUE("/v1/gift-cards"),
        SUPPLIER_CHARGE("/v1/supplier-charges"),
        POINT_ADJUSTMENT("/v1/point-adjustments"),
        ACCOUNT_BLOCK("/v1/account-blocks"),
        GIFT_CARD_LOAD("/v1/gift-card-loads"),
        GIFT_CARD_TRANSFER("/v1/gift-card-transfers"),
        GIFT_CARD_BLOCK("/v1/gift-card-blocks"),
        ITEM_BLOCK("/v1/item-blocks");

        public final String path;

        OperationKind(String path) {
            this.path = path;
        }
    }

    /** A signed change of a balance. */
    public record Change(Key key, long quantity) {}

    public record Line(String sku, long quantity) {}

    /** The till under which a store books a line of an earlier delivery, once it knows the line's item. */
    public static final String PENDING_DELIVERY_TILL = "escrow:pending-delivery";

    /** The till under which a store logs the rows of a stock import. */
    static final String IMPORT_TILL = "escrow:import";

    /** The till under which a store voids a replaced order. */
    static final String REPLACEMENT_TILL = "escrow:replacement";

    /** The till under which a retiring store voids its open orders. */
    static final String RETIREMENT_TILL = "escrow:retirement";

    public final int store;
    public final OperationKind type;
    public final String till;
    public final long sequence;
    public final Map<String, Object> body = new LinkedHashMap<>();

    private final List<Line> lines = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();

    /** The sale that a return names, or the operation that a void names. */
    TillOperation original;

    /** The order that this sale voids. The model applies both at the position of the sale, so no report may separate them. */
    TillOperation replacedOrder;

    /** The voided delivery or write-off that the receipt of this one names as {@code replaces}. */
    TillOperation rebooked;

    /** The highest position that the store had acknowledged when this operation was first sent. */
    long precedingPosition;

    int status;
    JsonNode response;
    /** This operation in a hub's history. */
    JsonNode listed = MissingNode.getInstance();
    /** For each of a sale's {@code found_lines}, the units that are not final. */
    List<Long> bookedFinds;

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

    /** Returns a text that identifies this operation in the whole chain. */
    public String getId() {
        return store + "/" + till + "/" + sequence;
    }

    public void addChange(Key key, long quantity) {
        changes.add(new Change(key, quantity));
    }

    public void addLine(String sku, long quantity) {
        lines.add(new Line(sku, quantity));
        body.put("lines", lines);
    }

    public List<Line> getLines() {
        return lines;
    }

    public void setReplacedOrder(TillOperation order) {
        replacedOrder = order;
        body.put("replaces", order.getIdentity());
    }

    public boolean isOrder() {
        return body.containsKey("order");
    }

    boolean isLocalOnly() {
        return isOrder() || body.containsKey("local_only");
    }

    /** Returns the units of {@code item} that the void of the replaced order credits. */
    public long getReplacedQuantity(Key item) {
        return sumChanges(streamReplacedChanges(), item);
    }

    /** Returns how this accepted operation changes the units of {@code item} in open orders. */
    long getOrderedChange(Key item) {
        boolean changesOrder = isOrder() || (type == OperationKind.VOID && original.isOrder());
        return -(changesOrder ? getNetChange(item) : getReplacedQuantity(item));
    }

    private Stream<Change> streamReplacedChanges() {
        return replacedOrder == null ? Stream.empty() : replacedOrder.streamUndoingChanges();
    }

    private Stream<Change> streamUndoingChanges() {
        return changes.stream().map(change -> new Change(change.key(), -change.quantity()));
    }

    public void setOriginal(TillOperation operation) {
        original = operation;
    }

    /** A void undoes its sale, if the till knows that the sale was accepted, and leaves the units that the sale found. */
    public List<Change> getChanges() {
        if (type == OperationKind.VOID && original.isAccepted()) {
            return getRequestedChanges();
        }
        if (type == OperationKind.GIFT_CARD_ISSUE && isAccepted()) {
            return List.of(new Change(Key.ofGiftCard(getText("code")), (long) body.getOrDefault("amount", 0L)));
        }
        if (isAccepted() && response.has("found_lines")) {
            return Stream.concat(getRequestedChanges().stream(), streamFoundChanges())
                    .toList();
        }
        return replacedOrder == null ? changes : getRequestedChanges();
    }

    /** Returns the changes that the request asks for, whatever its outcome and that of its original. */
    List<Change> getRequestedChanges() {
        return type == OperationKind.VOID
                ? original.streamUndoingChanges().toList()
                : Stream.concat(changes.stream(), streamReplacedChanges()).toList();
    }

    /** Returns the requested changes without those of a replaced order. */
    List<Change> getOwnChanges() {
        return changes;
    }

    public long getNetChange(Key key) {
        return sumChanges(getChanges().stream(), key);
    }

    /** Returns the units of {@code item} that this accepted operation booked as found. */
    public long getFoundQuantity(Key item) {
        return sumChanges(streamFoundChanges(), item);
    }

    long getBookedFoundQuantity(Key item) {
        int index = streamFoundChanges().map(Change::key).toList().indexOf(item);
        return index < 0 ? 0 : bookedFinds.get(index);
    }

    boolean isCountOf(Key item) {
        return type == OperationKind.COUNT
                && streamLines("lines", item).findAny().isPresent();
    }

    /** Returns the lines of {@code item} in a field of {@link #listed}. */
    Stream<JsonNode> streamLines(String field, Key item) {
        return listed.path(field)
                .valueStream()
                .filter(line -> line.required("sku").asString().equals(item.name()));
    }

    /** Returns the units of {@code item} that this transfer takes beyond the chain's balance, or at most will. */
    long getMaxUncoveredQuantity(Key item) {
        if (type != OperationKind.WRITE_OFF || !"transfer".equals(body.get("reason"))) {
            return 0;
        }
        return hasOutcome() ? sumChanges(streamResponseLines("uncovered_lines"), item) : -getNetChange(item);
    }

    boolean isMovement() {
        return type == OperationKind.DELIVERY || type == OperationKind.WRITE_OFF;
    }

    /** Returns the position at which this accepted delivery or write-off changes the stock records. */
    long getStockPosition() {
        return rebooked == null ? getPosition() : rebooked.getStockPosition();
    }

    /** Returns whether this is a void of a delivery or a write-off. */
    public boolean undoesMovement() {
        return type == OperationKind.VOID && original.type != OperationKind.SALE;
    }

    boolean mayBeUnmerged(LedgerStep step) {
        return !hasOutcome()
                || (isAccepted() && getPosition() > step.getSession(store).getMergedPosition());
    }

    /** Returns the most that this void adds to {@code key} through the finds of a sale whose outcome is unknown. */
    long getMaxUnknownCredit(Key key) {
        boolean mayUndoFind = type == OperationKind.VOID
                && !isRefused()
                && !original.hasOutcome()
                && original.body.containsKey("goods_in_hand");
        return mayUndoFind && key.kind() == Key.Kind.ITEM ? sumChanges(original.streamUndoingChanges(), key) : 0;
    }

    /** Returns whether this is a delivery of an item that its store did not know, and has not booked since. */
    public boolean isPendingDelivery() {
        return isAccepted() && !response.path("pending_lines").isEmpty() && !changes.isEmpty();
    }

    /** Moves the credit of this pending delivery to a new operation, which a hub lists as {@code listed}. */
    TillOperation createBooking(JsonNode listed) {
        TillOperation booking = new TillOperation(
                store, type, PENDING_DELIVERY_TILL, listed.required("sequence").asLong());
        booking.body.put("lines", lines);
        booking.body.put("reason", body.get("reason"));
        if (body.containsKey("from_store")) {
            booking.body.put("from_store", body.get("from_store"));
            booking.body.put("reference", body.get("reference"));
        }
        booking.changes.addAll(changes);
        changes.clear();
        return booking;
    }

    /** Returns whether this operation, if accepted, blocks {@code key}. */
    public boolean blocksKey(Key key) {
        return type == OperationKind.GIFT_CARD_BLOCK
                ? key.equals(Key.ofGiftCard((String) body.get("code")))
                : (type == OperationKind.ACCOUNT_BLOCK || "closure".equals(body.get("reason")))
                        && key.equals(Key.ofAccount((String) body.get("account")));
    }

    boolean isPartitioned() {
        return getText("mode").equals("partitioned");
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

    private Stream<Change> streamFoundChanges() {
        return streamResponseLines("found_lines");
    }

    private Stream<Change> streamResponseLines(String field) {
        return response.path(field)
                .valueStream()
                .map(line -> new Change(
                        Key.ofItem(line.required("sku").asString()),
                        line.required("quantity").asLong()));
    }

    private static long sumChanges(Stream<Change> changes, Key key) {
        return changes.filter(change -> change.key().equals(key))
                .mapToLong(Change::quantity)
                .sum();
    }

    @Override
    public String toString() {
        return type + " at store " + store + " " + body + (hasOutcome() ? " -> " + status + " " + response : "");
    }
}
