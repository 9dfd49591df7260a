package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P3;

import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.model.TillOperation.Change;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Everything that tills sent and were told, and the rules that hold between those answers alone. */
public final class History {
    private final List<TillOperation> operations = new ArrayList<>();
    private final Map<Integer, NavigableMap<Long, TillOperation>> acceptedByStore = new HashMap<>();

    private final Map<List<Long>, List<Long>> bookedFindsByEvent = new HashMap<>();

    public List<TillOperation> getOperations() {
        return operations;
    }

    public List<TillOperation> findOperations(Predicate<TillOperation> condition) {
        return operations.stream().filter(condition).toList();
    }

    /** Returns the store's acknowledged operations by position. */
    public NavigableMap<Long, TillOperation> getAccepted(int store) {
        return acceptedByStore.computeIfAbsent(store, _ -> new TreeMap<>());
    }

    boolean mayBeBlocked(Key key) {
        return operations.stream().anyMatch(operation -> !operation.isRefused() && operation.blocksKey(key));
    }

    public long getLastPosition(int store) {
        return getAccepted(store).isEmpty() ? 0 : getAccepted(store).lastKey();
    }

    void recordBookedFinds(int store, long position, List<Long> quantities) {
        bookedFindsByEvent.put(List.of((long) store, position), quantities);
    }

    /** Returns the units of {@code item} that the accepted {@code sale} has found, and that are not final. */
    long getBookedFoundQuantity(TillOperation sale, Key item) {
        sale.bookedFinds = bookedFindsByEvent.get(List.of((long) sale.store, sale.getPosition()));
        return sale.getBookedFoundQuantity(item);
    }

    void recordRequest(TillOperation operation) {
        operation.precedingPosition = getLastPosition(operation.store);
        operations.add(operation);
    }

    /** Records a final answer, which may be the first or a repeated one. */
    public void recordOutcome(TillOperation operation, int status, JsonNode response) {
        P1.check(status / 100 == 2 || status == 409, "%s got %d %s", operation, status, response);
        if (operation.hasOutcome()) {
            P1.check(
                    status == operation.status && response.equals(operation.response),
                    "%s was replayed as %d %s",
                    operation,
                    status,
                    response);
            return;
        }
        operation.status = status;
        operation.response = response;
        if (operation.isAccepted()) {
            TillOperation other = getAccepted(operation.store).put(operation.getPosition(), operation);
            P1.check(other == null, "%s has the position of %s", operation, other);
            P1.check(
                    operation.getPosition() > operation.precedingPosition,
                    "%s precedes position %d, which was acknowledged earlier",
                    operation,
                    operation.precedingPosition);
            checkUniqueAction(operation);
            if (operation.isMovement() && response.has("replaces")) {
                operation.rebooked = findRebooked(operation);
            }
        }
    }

    /** The tills send no {@code replaces} in a delivery or a write-off, so a till must have voided the one that the receipt names. */
    private TillOperation findRebooked(TillOperation rebooking) {
        String id = formatId(rebooking.store, rebooking.response.required("replaces"));
        List<TillOperation> voids = findOperations(operation -> operation.undoesMovement()
                && !operation.isRefused()
                && operation.original.type == rebooking.type
                && operation.original.getId().equals(id));
        P1.check(!voids.isEmpty(), "%s replaces no voided operation of its kind", rebooking);
        return voids.getFirst().original;
    }

    /**
     * Reads a hub's list of the operations of {@code store}. Adds those that no till has sent, which book pending deliveries and
     * import rows or void a retiring store's orders, and returns them.
     */
    public List<TillOperation> recordListing(int store, List<JsonNode> archived) {
        int knownCount = operations.size();
        for (JsonNode listed : archived) {
            long position = listed.required("position").asLong();
            String till = listed.required("till").asString();
            if (till.startsWith("escrow:")
                    && !till.equals(TillOperation.REPLACEMENT_TILL)
                    && !getAccepted(store).containsKey(position)) {
                operations.add(createOwnOperation(store, till, listed));
                recordOutcome(operations.getLast(), 201, listed);
            }
            if (getAccepted(store).containsKey(position)) {
                getAccepted(store).get(position).listed = listed;
                getAccepted(store).get(position).bookedFinds = bookedFindsByEvent.get(List.of((long) store, position));
            }
        }
        return List.copyOf(operations.subList(knownCount, operations.size()));
    }

    private TillOperation createOwnOperation(int store, String till, JsonNode listed) {
        long sequence = listed.required("sequence").asLong();
        return switch (till) {
            case TillOperation.IMPORT_TILL -> new TillOperation(store, OperationKind.COUNT, till, sequence);
            case TillOperation.RETIREMENT_TILL -> {
                String id = formatId(store, listed.required("original"));
                List<TillOperation> orders =
                        findOperations(order -> order.isOrder() && order.getId().equals(id));
                P1.check(orders.size() == 1, "%s voids no order", listed);
                TillOperation voiding = new TillOperation(store, OperationKind.VOID, till, sequence);
                voiding.setOriginal(orders.getFirst());
                yield voiding;
            }
            default -> findPendingDelivery(store, listed).createBooking(listed);
        };
    }

    private static String formatId(int store, JsonNode identity) {
        return store + "/" + identity.required("till").asString() + "/" + identity.required("sequence");
    }

    private TillOperation findPendingDelivery(int store, JsonNode booking) {
        List<TillOperation> deliveries = findOperations(operation -> operation.store == store
                && operation.isPendingDelivery()
                && operation.sequence
                        == booking.required("original").required("sequence").asLong());
        P1.check(deliveries.size() == 1, "%s books no pending delivery", booking);
        return deliveries.getFirst();
    }

    /**
     * Returns the most that operations can have added to {@code key}, where an unanswered credit counts and an unanswered
     * debit does not. Once every operation has an outcome, it is exact.
     */
    public long getMaxNetChange(Key key) {
        return sumChanges(key, operation -> !operation.isRefused(), 1)
                + operations.stream()
                        .mapToLong(operation -> operation.getMaxUnknownCredit(key))
                        .sum()
                - sumChanges(key, TillOperation::isAccepted, -1);
    }

    /** Sums the magnitudes of the changes of {@code key} that have {@code sign}. */
    public long sumChanges(Key key, Predicate<TillOperation> condition, int sign) {
        long sum = 0;
        for (TillOperation operation : operations) {
            if (condition.test(operation)) {
                sum += sumChanges(operation, key, sign);
            }
        }
        return sum;
    }

    /** Checks a hub's list of the store's operations: once every operation has an outcome, it must match exactly. */
    public void checkArchive(int store, List<JsonNode> listed, long completeThrough) {
        List<JsonNode> archived = OrderModel.removeReplacementVoids(listed);
        List<TillOperation> expected =
                List.copyOf(getAccepted(store).headMap(completeThrough, true).values());
        P1.check(
                archived.size() == expected.size(),
                "store %d has %d accepted operations through position %d, and a hub lists %d",
                store,
                expected.size(),
                completeThrough,
                archived.size());
        for (int i = 0; i < expected.size(); i++) {
            TillOperation operation = expected.get(i);
            JsonNode request = Json.MAPPER.readTree(Json.MAPPER.writeValueAsBytes(operation.body));
            for (String field : List.of(
                    "till",
                    "sequence",
                    "lines",
                    "account",
                    "amount",
                    "redeem_points",
                    "restore_points",
                    "points",
                    "to_account",
                    "empty",
                    "reason",
                    "skus",
                    "blocked",
                    "to_store",
                    "from_store",
                    "order",
                    "local_only",
                    "replaces")) {
                String listedField =
                        field.equals("lines") && operation.response.has("pending_lines") ? "pending_lines" : field;
                P1.check(
                        !request.has(field)
                                || request.get(field)
                                        .equals(removeCountResults(
                                                archived.get(i).path(listedField))),
                        "a hub lists %s for %s",
                        archived.get(i),
                        operation);
            }
            P1.check(
                    archived.get(i).required("position").asLong() == operation.getPosition(),
                    "a hub lists %s for %s",
                    archived.get(i),
                    operation);
        }
    }

    private static JsonNode removeCountResults(JsonNode field) {
        if (!field.isArray() || field.path(0).isString()) {
            return field;
        }
        JsonNode copy = field.deepCopy();
        copy.forEach(line -> ((ObjectNode) line).remove(List.of("difference", "effective_at", "corrects", "ordered")));
        return copy;
    }

    /** Checks that a sale's void and its returns at the same store follow it, and together undo no more than it did. */
    public void checkReversals() {
        for (TillOperation reversal :
                findOperations(operation -> operation.isAccepted() && isLocalReversal(operation))) {
            TillOperation sale = reversal.original;
            if (!sale.isAccepted()) {
                continue;
            }
            P1.check(
                    reversal.type == OperationKind.RETURN || reversal.getPosition() > sale.getPosition(),
                    "%s was accepted after %s",
                    sale,
                    reversal);
            Predicate<TillOperation> undoesSale = operation -> operation.isAccepted()
                    && isLocalReversal(operation)
                    && sale.equals(operation.original)
                    && operation.getPosition() > sale.getPosition();
            for (Change change : reversal.getChanges()) {
                int sign = Long.signum(change.quantity());
                P1.check(
                        sumChanges(change.key(), undoesSale, sign) <= sumChanges(sale, change.key(), -sign),
                        "reversals exceed %s",
                        sale);
            }
        }
    }

    private static boolean isLocalReversal(TillOperation operation) {
        return operation.original != null && operation.original.store == operation.store;
    }

    private static long sumChanges(TillOperation operation, Key key, int sign) {
        long sum = 0;
        for (Change change : operation.getChanges()) {
            sum += change.key().equals(key) ? Math.max(0, sign * change.quantity()) : 0;
        }
        return sum;
    }

    private void checkUniqueAction(TillOperation accepted) {
        boolean isBlockedInCut = accepted.type == OperationKind.ACCOUNT_SIGNUP
                || accepted.type == OperationKind.GIFT_CARD_ISSUE
                || accepted.type == OperationKind.GIFT_CARD_LOAD
                || accepted.type == OperationKind.GIFT_CARD_TRANSFER
                || (accepted.type == OperationKind.POINT_ADJUSTMENT && !"goodwill".equals(accepted.body.get("reason")))
                || "found".equals(accepted.body.get("reason"));
        P3.check(!isBlockedInCut || !accepted.isPartitioned(), "%s was accepted in a cut", accepted);
        if (accepted.type == OperationKind.GIFT_CARD_ISSUE) {
            List<TillOperation> issues = findOperations(operation -> operation.type == OperationKind.GIFT_CARD_ISSUE
                    && operation.isAccepted()
                    && operation.getText("code").equals(accepted.getText("code")));
            P3.check(issues.size() == 1, "one card was issued twice: %s", issues);
        }
        if (accepted.type == OperationKind.ACCOUNT_SIGNUP) {
            List<TillOperation> signups = findOperations(operation -> operation.type == OperationKind.ACCOUNT_SIGNUP
                    && operation.isAccepted()
                    && operation.body.get("account").equals(accepted.body.get("account")));
            P3.check(signups.size() == 1, "one account was created twice: %s", signups);
        }
    }
}
