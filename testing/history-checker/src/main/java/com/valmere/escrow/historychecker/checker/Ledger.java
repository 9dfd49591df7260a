package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
        /** A debit that needs no slice: reversed points, a negative adjustment, a rebooked write-off, a count's decrease or a cancelled find. */
        UNBOUNDED_DEBIT
    }

    /** The documented delay between a shard's marking of a session as partitioned, and a reclaim. */
    private static final long RECLAIM_DELAY_US = 10_000_000;

    private final History history;
    private final Map<Key, Long> derivedDecreases = new HashMap<>();
    private final Map<Key, Long> derivedTotals = new HashMap<>();
    private final Map<Key, List<StockRecord>> recordsByKey;
    private final Map<Key, List<Effect>> effectsByKey = new LinkedHashMap<>();

    Ledger(History history) {
        this.history = history;
        recordsByKey = StockRecord.replayHistory(history).stream().collect(Collectors.groupingBy(StockRecord::key));
        Json.getList(history.getSetup(), "items").forEach(item -> addImport(item, getImportedStock(item)));
        Json.getList(history.getSetup(), "accounts")
                .forEach(account -> addImport(account, Json.getLong(account, "points")));
        history.listAdjustments().forEach(this::addAdjustment);
        history.listAccepted().forEach(this::addOperation);
        addStoreAdjustments();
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

    /** Returns a lower bound of the key's balance at the hubs between the two instants. */
    long getMinimumBalance(Key key, long startUs, long endUs) {
        return sumDeltas(key, effect -> effect.delta() > 0 ? effect.mergedUs() <= startUs : effect.sentUs() < endUs);
    }

    /** Returns an upper bound of every balance that the key has had at the hubs. */
    long computeMaxBalance(Key key) {
        List<Effect> effects = listEffects(key);
        Timeline balances = Timeline.createSum(
                effects, effect -> effect.delta() > 0 ? effect.sentUs() : effect.mergedUs(), Effect::delta);
        return effects.stream()
                .mapToLong(effect -> balances.getValueBefore(effect.sentUs() + 1))
                .reduce(0, Math::max);
    }

    /** Returns what the requests say about the item's counts and finds. */
    CountEffects getCountEffects(Key key) {
        return CountEffects.sumEffects(recordsByKey.getOrDefault(key, List.of()));
    }

    /** Returns the sum of the feed's adjustments for the item's counts and finds. */
    long getDerivedTotal(Key key) {
        return derivedTotals.getOrDefault(key, 0L);
    }

    /** Returns the units that counts and cancelled finds have removed. */
    long sumDerivedDecreases(Key key) {
        return derivedDecreases.getOrDefault(key, 0L);
    }

    /** Returns the units that stores have written off while they may have been cut off, or have transferred beyond the balance. */
    long sumExposedWriteOffs(Key key) {
        return history.listAccepted("write-offs").stream()
                .mapToLong(writeOff -> isConnected(writeOff) ? writeOff.sumUncoveredLines(key) : writeOff.sumLines(key))
                .sum();
    }

    /** Returns the units that stores have sold with goods in hand while they may have been cut off, up to the found limit in each backlog. */
    long sumExposedSalesInHand(Key key) {
        Map<List<Long>, Long> unitsByBacklog = history.listAccepted("sales").stream()
                .filter(sale -> !isConnected(sale)
                        && sale.getBody().path("goods_in_hand").asBoolean())
                .collect(Collectors.groupingBy(
                        sale -> List.of((long) sale.identity().store(), getMergedUs(sale)),
                        Collectors.summingLong(sale -> sale.sumLines(key))));
        return unitsByBacklog.entrySet().stream()
                .mapToLong(backlog -> Math.min(
                        backlog.getValue(),
                        getMaxFoundLimit(key, backlog.getKey().getLast())))
                .sum();
    }

    /** Returns the highest found limit that the item can have had before {@code endUs}. */
    long getMaxFoundLimit(Key key, long endUs) {
        boolean isStrict = Json.getList(history.getSetup(), "items").stream()
                .anyMatch(row -> Key.parse(row).equals(key)
                        && Json.getText(row, "oversell_limit").equals("0"));
        return isStrict
                ? 0
                : Json.getLong(history.getSetup().path("settings"), "found_limit") + sumLossesBeyondBalance(key, endUs);
    }

    /** Sums the losses that may have left the item's balance below 0 before {@code endUs}. Each raises its found limit. */
    private long sumLossesBeyondBalance(Key key, long endUs) {
        return -sumDeltas(
                key,
                effect -> effect.type() == EffectType.UNBOUNDED_DEBIT
                        && effect.store() == 0
                        && effect.sentUs() < endUs
                        && getMinimumBalance(key, effect.sentUs(), Math.min(effect.mergedUs(), endUs)) < 0);
    }

    /** Returns whether a shard has derived {@code adjustment} from counts or finds. */
    static boolean isDerived(JsonNode adjustment) {
        return adjustment.hasNonNull("store") || adjustment.hasNonNull("derived_total");
    }

    long sumDeltas(Key key, EffectType... types) {
        return sumDeltas(key, effect -> List.of(types).contains(effect.type()));
    }

    long sumDeltas(Key key, Predicate<Effect> isCounted) {
        return listEffects(key).stream()
                .filter(isCounted)
                .mapToLong(Effect::delta)
                .sum();
    }

    /** The stock import takes unlocated units first. */
    private long getImportedStock(JsonNode item) {
        return Math.max(
                Json.getLong(item, "stock"),
                Json.getLong(item, "stock_per_store")
                        * history.getSetup().path("stores").size());
    }

    private void addImport(JsonNode row, long quantity) {
        addEffect(Key.parse(row), new Effect(EffectType.IMPORT, 0, quantity, 0, 0, 0, 0));
    }

    /**
     * The feed gives the time of each effect of a count or a find: it was committed after the start of the preceding last
     * page. {@link StockChecks} compares their sum with {@link CountEffects}.
     */
    private void addStoreAdjustments() {
        long earliestUs = 0;
        for (Event page : history.listSuccesses(Kind.FEED_READ)) {
            for (JsonNode entry : Json.getList(page.response(), "entries")) {
                JsonNode data = entry.path("data");
                if (Json.getText(entry, "type").equals("adjustment")
                        && isDerived(data)
                        && Json.getText(data, "sku").startsWith(Json.getText(history.getSetup(), "run_id"))) {
                    long quantity = Json.getLong(data, "quantity");
                    addEffect(
                            Key.parse(data),
                            new Effect(
                                    classifyAdjustment(quantity),
                                    0,
                                    quantity,
                                    0,
                                    earliestUs,
                                    page.endUs(),
                                    page.endUs()));
                    derivedTotals.merge(Key.parse(data), quantity, Long::sum);
                    derivedDecreases.merge(Key.parse(data), Math.max(0, -quantity), Long::sum);
                }
            }
            if (!page.response().hasNonNull("next")) {
                earliestUs = page.startUs();
            }
        }
    }

    private static EffectType classifyAdjustment(long quantity) {
        return quantity > 0 ? EffectType.CREDIT : EffectType.UNBOUNDED_DEBIT;
    }

    private void addAdjustment(List<Event> attempts) {
        attempts.stream().filter(Event::isSuccess).findFirst().ifPresent(outcome -> {
            long quantity = Json.getLong(outcome.request(), "quantity");
            EffectType type = classifyAdjustment(quantity);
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
            case "/v1/sales" -> addSale(operation, operation, -1, spendType, EffectType.CREDIT);
            case "/v1/voids" ->
                history.findAccepted(operation.getOriginal()).ifPresent(original -> addVoid(operation, original));
            case "/v1/returns" -> {
                if (!Json.getText(body, "restock").equals("false")) {
                    addLines(operation, EffectType.CREDIT, 1);
                }
                addChange(
                        operation,
                        Key.parse(body),
                        EffectType.UNBOUNDED_DEBIT,
                        -Json.getLong(body, "reverse_points"),
                        0);
                addChange(operation, Key.parse(body), EffectType.CREDIT, Json.getLong(body, "restore_points"), 0);
                for (JsonNode giftCard : operation.listGiftCards()) {
                    addChange(operation, Key.parse(giftCard), EffectType.CREDIT, Json.getLong(giftCard, "amount"), 0);
                }
            }
            case "/v1/deliveries" -> addLines(operation, EffectType.CREDIT, 1);
            case "/v1/write-offs" -> addWriteOff(operation, spendType);
            case "/v1/point-adjustments", "/v1/gift-card-loads", "/v1/gift-card-transfers" ->
                addBalanceChange(operation, spendType);
            case "/v1/gift-cards" ->
                addChange(
                        operation,
                        Key.parse(operation.outcome().response()),
                        EffectType.CREDIT,
                        Json.getLong(body, "amount"),
                        0);
            default -> {}
        }
    }

    /** A rebooking spends no slice, nor do a transfer's units beyond the balance. */
    private void addWriteOff(Operation writeOff, EffectType spendType) {
        for (Key key : writeOff.listItems()) {
            long unbounded =
                    writeOff.findRebooked().isPresent() ? writeOff.sumLines(key) : writeOff.sumUncoveredLines(key);
            addChange(writeOff, key, EffectType.UNBOUNDED_DEBIT, -unbounded, 0);
            addChange(writeOff, key, spendType, unbounded - writeOff.sumLines(key), 0);
        }
    }

    private void addVoid(Operation operation, Operation original) {
        if (original.isIn("sales")) {
            EffectType refundType = isConnected(original) ? EffectType.CREDIT : EffectType.EXPOSED_REFUND;
            addSale(operation, original, 1, refundType, EffectType.UNBOUNDED_DEBIT);
        } else if (original.isIn("deliveries") || original.isIn("write-offs")) {
            for (Key key : original.listItems()) {
                long delta = original.isIn("deliveries") ? -original.sumLines(key) : original.sumLines(key);
                addChange(operation, key, classifyAdjustment(delta), delta, 0);
            }
        }
    }

    private void addBalanceChange(Operation operation, EffectType spendType) {
        JsonNode body = operation.getBody();
        long amount = Json.getLong(body, body.has("points") ? "points" : "amount");
        boolean isCredit = operation.isIn("gift-card-loads")
                || Json.getText(body, "reason").equals("goodwill");
        addChange(operation, Key.parse(body), isCredit ? EffectType.CREDIT : spendType, isCredit ? amount : -amount, 0);
        if (body.has("to_account") || body.has("to_code")) {
            addChange(operation, operation.getTransferTarget(), EffectType.CREDIT, amount, 0);
        }
    }

    private boolean isConnected(Operation operation) {
        return operation.getMode().equals("connected")
                && getMergedUs(operation) - operation.sentUs() < RECLAIM_DELAY_US;
    }

    private long getMergedUs(Operation operation) {
        return history.getMergedUs(operation.identity().store(), operation.getPosition());
    }

    /** The sign is -1 for the sale, and 1 for its void. A sale spends no found unit, and its void adds them to the stock. */
    private void addSale(Operation operation, Operation original, int sign, EffectType spendType, EffectType earnType) {
        for (Key key : sign < 0 ? history.listMovedItems(original) : original.listItems()) {
            // A replacement spends only its net increase.
            long quantity = original.sumLines(key) - history.sumReplacedLines(operation, key);
            long found = original.sumFoundLines(key);
            addChange(
                    operation,
                    key,
                    quantity < 0 ? EffectType.CREDIT : spendType,
                    sign * (quantity - found),
                    -sign * quantity);
            addChange(operation, key, EffectType.CREDIT, sign > 0 ? found : 0, 0);
        }
        JsonNode sale = original.getBody();
        addChange(operation, Key.parse(sale), spendType, sign * Json.getLong(sale, "redeem_points"), 0);
        addChange(operation, Key.parse(sale), earnType, -sign * Json.getLong(sale, "earn_points"), 0);
        for (JsonNode giftCard : original.listGiftCards()) {
            addChange(operation, Key.parse(giftCard), spendType, sign * Json.getLong(giftCard, "amount"), 0);
        }
    }

    private void addLines(Operation operation, EffectType type, int sign) {
        operation.listItems().forEach(key -> addChange(operation, key, type, sign * operation.sumLines(key), 0));
    }

    private void addChange(Operation operation, Key key, EffectType type, long delta, long soldDelta) {
        if (delta != 0 || soldDelta != 0) {
            int store = operation.identity().store();
            addEffect(
                    key,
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
