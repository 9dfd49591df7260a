package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** The reference model: the change that each accepted operation makes to each key. Immutable. */
final class Ledger {
    /**
     * One change of a balance. It took effect between {@code sentUs} and {@code answeredUs}, and had reached the hubs
     * by {@code mergedUs}.
     *
     * @param store 0 for an import or an adjustment
     * @param soldDelta the change of an item's {@code sold}
     */
    record Effect(EffectType type, int store, long delta, long soldDelta, long sentUs, long answeredUs, long mergedUs) {
        boolean isSpend() {
            return type == EffectType.CONNECTED_SPEND || type == EffectType.EXPOSED_SPEND;
        }
    }

    enum EffectType {
        IMPORT,
        CREDIT,
        /** A spend in connected mode that was merged before its slice could be reclaimed. */
        CONNECTED_SPEND,
        /** Any other spend: its store may have been cut off. */
        EXPOSED_SPEND,
        /** The void of an exposed spend. */
        EXPOSED_REFUND,
        /** A debit that needs no slice: reversed points, or a negative adjustment. */
        UNBOUNDED_DEBIT
    }

    /** The documented delay between a shard's marking of a session as partitioned, and a reclaim. */
    private static final long RECLAIM_DELAY_US = 10_000_000;

    private final History history;
    private final Map<Key, List<Effect>> effectsByKey = new LinkedHashMap<>();

    Ledger(History history) {
        this.history = history;
        Json.getList(history.getSetup(), "items").forEach(item -> addImport(item, "stock"));
        Json.getList(history.getSetup(), "accounts").forEach(account -> addImport(account, "points"));
        history.listAdjustments().forEach(this::addAdjustment);
        history.listAccepted().forEach(this::addOperation);
    }

    Set<Key> listKeys() {
        return effectsByKey.keySet();
    }

    List<Effect> listEffects(Key key) {
        return effectsByKey.getOrDefault(key, List.of());
    }

    long getBalance(Key key) {
        return listEffects(key).stream().mapToLong(Effect::delta).sum();
    }

    long sumDeltas(Key key, EffectType... types) {
        return listEffects(key).stream()
                .filter(effect -> List.of(types).contains(effect.type()))
                .mapToLong(Effect::delta)
                .sum();
    }

    private void addImport(JsonNode row, String field) {
        addEffect(Key.parse(row), new Effect(EffectType.IMPORT, 0, Json.getLong(row, field), 0, 0, 0, 0));
    }

    private void addAdjustment(List<Event> attempts) {
        attempts.stream().filter(Event::isSuccess).findFirst().ifPresent(outcome -> {
            long quantity = Json.getLong(outcome.request(), "quantity");
            EffectType type = quantity > 0 ? EffectType.CREDIT : EffectType.UNBOUNDED_DEBIT;
            addEffect(
                    Key.parseItemPath(outcome.subject()),
                    new Effect(
                            type,
                            0,
                            quantity,
                            0,
                            History.findSentUs(attempts, outcome),
                            outcome.endUs(),
                            outcome.endUs()));
        });
    }

    private void addOperation(Operation operation) {
        JsonNode body = operation.getBody();
        EffectType spendType = isConnected(operation) ? EffectType.CONNECTED_SPEND : EffectType.EXPOSED_SPEND;
        switch (operation.outcome().subject()) {
            case "/v1/sales" -> addSale(operation, body, -1, spendType, EffectType.CREDIT);
            case "/v1/voids" ->
                history.findAcceptedSale(operation.getOriginal())
                        .ifPresent(sale -> addSale(
                                operation,
                                sale.getBody(),
                                1,
                                isConnected(sale) ? EffectType.CREDIT : EffectType.EXPOSED_REFUND,
                                EffectType.UNBOUNDED_DEBIT));
            case "/v1/returns" -> {
                if (!Json.getText(body, "restock").equals("false")) {
                    addLines(operation, body, EffectType.CREDIT, 1, 0);
                }
                addChange(operation, body, EffectType.UNBOUNDED_DEBIT, -Json.getLong(body, "reverse_points"), 0);
            }
            case "/v1/deliveries" -> addLines(operation, body, EffectType.CREDIT, 1, 0);
            case "/v1/write-offs" -> addLines(operation, body, spendType, -1, 0);
            case "/v1/gift-cards" ->
                addChange(
                        operation, operation.outcome().response(), EffectType.CREDIT, Json.getLong(body, "amount"), 0);
            default -> {}
        }
    }

    private boolean isConnected(Operation operation) {
        return operation.getMode().equals("connected")
                && getMergedUs(operation) - operation.sentUs() < RECLAIM_DELAY_US;
    }

    private long getMergedUs(Operation operation) {
        return history.getMergedUs(operation.identity().store(), operation.getPosition());
    }

    /** The sign is -1 for the sale, and 1 for its void. */
    private void addSale(Operation operation, JsonNode sale, int sign, EffectType spendType, EffectType earnType) {
        addLines(operation, sale, spendType, sign, -sign);
        addChange(operation, sale, spendType, sign * Json.getLong(sale, "redeem_points"), 0);
        addChange(operation, sale, earnType, -sign * Json.getLong(sale, "earn_points"), 0);
        JsonNode giftCard = sale.path("gift_card");
        addChange(operation, giftCard, spendType, sign * Json.getLong(giftCard, "amount"), 0);
    }

    private void addLines(Operation operation, JsonNode body, EffectType type, int sign, int soldSign) {
        for (JsonNode line : Json.getList(body, "lines")) {
            long quantity = Json.getLong(line, "quantity");
            addChange(operation, line, type, sign * quantity, soldSign * quantity);
        }
    }

    private void addChange(Operation operation, JsonNode keyHolder, EffectType type, long delta, long soldDelta) {
        if (delta != 0) {
            int store = operation.identity().store();
            addEffect(
                    Key.parse(keyHolder),
                    new Effect(
                            type,
                            store,
                            delta,
                            soldDelta,
                            operation.sentUs(),
                            operation.getAnsweredUs(),
                            getMergedUs(operation)));
        }
    }

    private void addEffect(Key key, Effect effect) {
        effectsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(effect);
    }
}
