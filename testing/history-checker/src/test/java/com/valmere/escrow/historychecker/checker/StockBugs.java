package com.valmere.escrow.historychecker.checker;

import static com.valmere.escrow.historychecker.checker.HistoryEditor.addToField;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Planted bugs in standby parts, stock records, finds, shortage causes, refunds and pending deliveries. */
final class StockBugs {
    static final String GOLDEN_NAME = "history-v2";

    private StockBugs() {}

    static List<Bug> listBugs() {
        return List.of(
                createBug(
                        "standby is spent while connected",
                        Rule.STANDBY_IS_SPENT_ONLY_IN_CUT,
                        StockBugs::spendStandbyWhileConnected),
                createBug("a flap renews the standby part at the hub", Rule.SLICES_ARE_WITHIN_LIMIT, editor -> {
                    JsonNode item = editor.findLastEvent(
                                    Kind.HUB_BALANCE_READ, read -> isOfClass(read.response(), "LOCATED"))
                            .response();
                    ((ObjectNode) item)
                            .put("held", BalanceChecks.getNetBalance(item) + Json.getLong(item, "oversell_limit") + 1);
                }),
                createBug(
                        "a flap renews the standby part at the store",
                        Rule.OVERSELL_IS_WITHIN_LIMIT,
                        StockBugs::spendStandbyInTwoCuts),
                createBug("a count is applied to the balance twice", Rule.STOCK_RECORDS_SUM_TO_BALANCE, editor -> {
                    JsonNode adjustment = findAdjustment(editor, data -> isOfClass(data, "COUNTED"));
                    long quantity = Json.getLong(adjustment, "quantity");
                    ObjectNode item = editor.findHubEntry(
                            "items", entry -> Key.parse(entry).equals(Key.parse(adjustment)));
                    addToField(adjustment, "quantity", quantity);
                    addToField(item, "on_hand", quantity);
                    addToField(item, "unlocated", quantity);
                }),
                createBug(
                        "a count's adjustment names a store that sent no count",
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        editor -> findCountAdjustment(editor).put("store", 99)),
                createBug(
                        "an item that was never counted is adjusted",
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        editor -> findCountAdjustment(editor)
                                .set("sku", findItem(editor, "PLENTIFUL").get("sku"))),
                createBug(
                        "a store's adjustment has an undocumented reason",
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        editor -> findCountAdjustment(editor).put("reason", "correction")),
                createBug("a repeated count resets a store's record", Rule.STOCK_RECORD_MATCHES_HISTORY, editor -> {
                    Event state = editor.findLastEvent(Kind.FINAL_STORE_STATE);
                    JsonNode line = editor.findOperation(count ->
                                    count.isIn("counts") && count.identity().store() == state.store())
                            .getBody()
                            .at("/lines/0");
                    Stream.of("stock", "hub_stock")
                            .forEach(field -> ((ObjectNode) state.response().get(field))
                                    .set(Json.getText(line, "sku"), line.get("quantity")));
                }),
                createBug(
                        "a store serves an old record",
                        Rule.STOCK_RECORD_MATCHES_HISTORY,
                        editor -> addToField(
                                editor.findLastEvent(Kind.SLICE_READ, read -> isOfClass(read.response(), "LOCATED"))
                                        .response(),
                                "stock",
                                100)),
                createBug(
                        "the hubs have another record than the store",
                        Rule.STOCK_RECORD_MATCHES_HISTORY,
                        editor -> ((ObjectNode) editor.findLastEvent(Kind.FINAL_STORE_STATE)
                                        .response())
                                .putObject("hub_stock")),
                createBug(
                        "a find is cancelled although there was none",
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        editor -> editor.original
                                .listAccepted("sales")
                                .forEach(sale -> getResponse(sale).remove("found_lines"))),
                createBug(
                        "derived_total is not the sum of the derived adjustments",
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        editor -> findCountAdjustment(editor).put("derived_total", 1_000_000)),
                createBug("finds exceed the limit by one", Rule.FIND_IS_WITHIN_LIMIT, editor -> addFind(editor, 1)),
                createBug(
                        "a later shortfall excuses a find of one unit above the limit",
                        Rule.FIND_IS_WITHIN_LIMIT,
                        editor -> {
                            addFind(editor, 1);
                            addFinalShortfall(editor);
                        }),
                createBug(
                        "a sale without goods in hand finds units",
                        Rule.FIND_IS_WITHIN_LIMIT,
                        editor -> ((ObjectNode) editor.findOperation(sale -> !getResponse(sale)
                                                .path("found_lines")
                                                .isEmpty())
                                        .getBody())
                                .remove("goods_in_hand")),
                createBug(
                        "a find that stays is not listed",
                        Rule.FIND_IS_LISTED_FOR_RECOUNT,
                        editor -> editor.getHubList("recounts").removeAll()),
                createBug("a shortfall is one unit above its causes", Rule.BALANCE_MATCHES_HISTORY, editor -> {
                    ObjectNode item = editor.findHubEntry(
                            "items", entry -> isOfClass(entry, "ADJUSTED") && Json.getLong(entry, "debt") > 0);
                    var ledger = new Ledger(editor.original);
                    long shortfall = ledger.sumDerivedDecreases(Key.parse(item))
                            + ledger.sumExposedWriteOffs(Key.parse(item))
                            + ledger.sumExposedSalesInHand(Key.parse(item))
                            + 1;
                    addToField(item.put("shortfall", shortfall), "debt", -shortfall);
                }),
                createBug(
                        "a shortfall is one unit above the found limit of a cut's sale in hand",
                        Rule.BALANCE_MATCHES_HISTORY,
                        StockBugs::addShortfallBeyondFoundLimit),
                createBug(
                        "a store deducts a find that its record did not cover",
                        Rule.FIND_IS_LISTED_FOR_RECOUNT,
                        editor -> addDeductedFind(editor, 1)),
                createBug(
                        "an order within the record is not_in_store",
                        Rule.SHORTAGE_CAUSE_IS_CORRECT,
                        editor -> addLocalRefusal(editor, 0, 0)),
                createBug(
                        "not_in_store understates the record",
                        Rule.SHORTAGE_CAUSE_IS_CORRECT,
                        editor -> addLocalRefusal(editor, 0, -1)),
                createBug(
                        "a pending line is never booked",
                        Rule.PENDING_LINE_IS_BOOKED_ONCE,
                        editor -> editor.getHubList("operations").removeIf(StockBugs::isBookedPendingLine)),
                createBug(
                        "a pending line is booked twice",
                        Rule.PENDING_LINE_IS_BOOKED_ONCE,
                        editor -> editor.getHubList("operations")
                                .add(editor.findHubEntry("operations", StockBugs::isBookedPendingLine))),
                createBug(
                        "a partitioned store reports a borrow timeout",
                        Rule.SHORTAGE_CAUSE_IS_CORRECT,
                        editor -> getResponse(findShortage(editor, "insufficient_funds", "partitioned"))
                                .put("cause", "borrow_timeout")),
                createBug(
                        "a plentiful item is reported as exhausted",
                        Rule.SHORTAGE_CAUSE_IS_CORRECT,
                        editor -> ((ObjectNode) getResponse(findShortage(editor, "insufficient_stock", "exhausted"))
                                        .at("/short_lines/0"))
                                .set("sku", findItem(editor, "PLENTIFUL").get("sku"))),
                createBug(
                        "a gift-card refund is lost",
                        Rule.GIFT_CARD_BALANCE_MATCHES_HISTORY,
                        editor -> findLocalReturn(editor)
                                .putObject("gift_card")
                                .put("code", editor.findAccepted("gift-cards").getCode())
                                .put("amount", 1L)),
                createBug(
                        "a store refunds more points than the sale redeemed",
                        Rule.SALE_IS_REVERSED_ONCE,
                        editor -> findLocalReturn(editor).put("restore_points", 1_000L)));
    }

    private static Bug createBug(String name, Rule rule, Consumer<HistoryEditor> edit) {
        return new Bug(GOLDEN_NAME, name, rule, edit);
    }

    /** Adds a last sale that finds {@code excess} units more than {@code found_limit}, of an item without finds or losses. */
    static void addFind(HistoryEditor editor, long excess) {
        long quantity = Json.getLong(editor.original.getSetup().path("settings"), "found_limit") + excess;
        Event sale = addOperation(
                editor,
                editor.findLastEvent(Kind.CUT).store(),
                "sales",
                editor.findLastEvent(Kind.AUDIT).endUs(),
                Key.parse(findItem(editor, "PLENTIFUL")),
                quantity);
        ((ObjectNode) sale.request()).put("goods_in_hand", true);
        ((ObjectNode) sale.response()).set("found_lines", sale.request().get("lines"));
    }

    /** Adds a last sale that finds {@code excess} units more than the record. Its store deducts them all, and no feed entry does. */
    static void addDeductedFind(HistoryEditor editor, long excess) {
        StockRecord record = findPositiveRecord(editor);
        long quantity = record.getFinalState().stock() + excess;
        long startUs = editor.events.stream().mapToLong(Event::endUs).max().orElseThrow() + 1;
        Event sale = addOperation(editor, record.store(), "sales", startUs, record.key(), quantity);
        ((ObjectNode) sale.request()).put("goods_in_hand", true);
        ((ObjectNode) sale.response())
                .put("position", 1_000_000_000L)
                .set("found_lines", sale.request().get("lines"));
        JsonNode state = editor.findLastEvent(Kind.FINAL_STORE_STATE, event -> event.store() == record.store())
                .response();
        addToField(state.get("stock"), record.key().name(), -quantity);
        editor.getHubList("recounts")
                .removeIf(recount ->
                        Key.parse(recount).equals(record.key()) && Json.getLong(recount, "store") == record.store());
    }

    /** Adds a cut's sale in hand beyond the balance. Every hub's item includes it, with all missing units as shortfall. */
    private static void addShortfallBeyondFoundLimit(HistoryEditor editor) {
        ObjectNode item = editor.findHubEntry("items", entry -> isOfClass(entry, "PLENTIFUL"));
        Key key = Key.parse(item);
        var ledger = new Ledger(editor.original);
        long shortfall = ledger.sumDerivedDecreases(key)
                + ledger.sumExposedWriteOffs(key)
                + ledger.sumExposedSalesInHand(key)
                + Json.getLong(editor.original.getSetup().path("settings"), "found_limit")
                + 1;
        long quantity = BalanceChecks.getNetBalance(item) + shortfall;
        long startUs = editor.events.stream().mapToLong(Event::endUs).max().orElseThrow() + 1;
        Event sale = addOperation(editor, editor.findLastEvent(Kind.CUT).store(), "sales", startUs, key, quantity);
        ((ObjectNode) sale.request()).put("goods_in_hand", true);
        ((ObjectNode) sale.response()).put("mode", "partitioned").put("position", 1_000_000_000L);
        for (Event state : editor.original.listEvents(Kind.FINAL_HUB_STATE)) {
            Json.getList(state.response(), "items").stream()
                    .filter(entry -> Key.parse(entry).equals(key))
                    .forEach(entry -> addToField(
                            ((ObjectNode) entry).put("on_hand", 0).put("shortfall", shortfall), "sold", quantity));
        }
    }

    private static StockRecord findPositiveRecord(HistoryEditor editor) {
        return StockRecord.replayHistory(editor.original).stream()
                .filter(record -> record.getFinalState().stock() > 0
                        && record.getFinalState().found() == 0)
                .findFirst()
                .orElseThrow();
    }

    /** Adds a last order, which is refused as {@code not_in_store}. Both of its quantities are relative to a positive record. */
    static void addLocalRefusal(HistoryEditor editor, long requestedOffset, long availableOffset) {
        StockRecord record = findPositiveRecord(editor);
        long stock = record.getFinalState().stock();
        Event order = addOperation(
                editor,
                record.store(),
                "sales",
                editor.findLastEvent(Kind.AUDIT).endUs(),
                record.key(),
                stock + requestedOffset);
        ((ObjectNode) order.request()).put("order", true);
        ((ObjectNode) order.response())
                .put("code", "insufficient_stock")
                .put("cause", "not_in_store")
                .putArray("short_lines")
                .addObject()
                .put("sku", record.key().name())
                .put("cause", "not_in_store")
                .put("requested", stock + requestedOffset)
                .put("available", stock + availableOffset);
        editor.replaceStatus(order, 409);
    }

    /** Adds a loss of more than the balance of the item of {@link #addFind}, after every other event. */
    private static void addFinalShortfall(HistoryEditor editor) {
        long startUs = editor.events.stream().mapToLong(Event::endUs).max().orElseThrow() + 1;
        Event lastPage = editor.findLastEvent(Kind.FEED_READ, Event::isSuccess);
        ((ObjectNode) editor.addCopy(lastPage, startUs, 200, false).response()).putArray("entries");
        JsonNode item = findItem(editor, "PLENTIFUL");
        ((ObjectNode) editor.addCopy(lastPage, startUs + 1, 200, false).response())
                .putArray("entries")
                .addObject()
                .put("type", "adjustment")
                .set(
                        "data",
                        findCountAdjustment(editor)
                                .deepCopy()
                                .put("sku", Key.parse(item).name())
                                .put("quantity", -2 * BalanceChecks.getNetBalance(item)));
    }

    private static void spendStandbyWhileConnected(HistoryEditor editor) {
        Event cut = editor.findLastEvent(Kind.CUT);
        Event read = editor.findLastEvent(
                Kind.SLICE_READ,
                event -> event.store() == cut.store()
                        && cut.contains(event)
                        && Json.getText(event.response(), "mode").equals("connected")
                        && Json.getLong(event.response(), "slice") < Json.getLong(event.response(), "slice_if_cut"));
        addSale(
                editor,
                read.endUs() + 1,
                "connected",
                Key.parse(read.request()),
                Json.getLong(read.response(), "slice_if_cut"));
    }

    /** Sells the whole stock and the whole oversell limit in one cut, and the limit again in the next. */
    private static void spendStandbyInTwoCuts(HistoryEditor editor) {
        JsonNode item = findItem(editor, "LOCATED");
        long limit = Json.getLong(item, "oversell_limit");
        long timeUs = editor.findLastEvent(Kind.AUDIT).endUs();
        addSale(editor, timeUs, "partitioned", Key.parse(item), BalanceChecks.getNetBalance(item) + limit);
        addSale(editor, timeUs + 1, "partitioned", Key.parse(item), limit);
    }

    /** Adds an accepted sale at the store of the last cut, with the position of that store's first sale. */
    private static void addSale(HistoryEditor editor, long startUs, String mode, Key key, long quantity) {
        int store = editor.findLastEvent(Kind.CUT).store();
        ((ObjectNode) addOperation(editor, store, "sales", startUs, key, quantity)
                        .response())
                .put("mode", mode);
    }

    private static Event addOperation(
            HistoryEditor editor, int store, String collection, long startUs, Key key, long quantity) {
        Event event = editor.addUnderNewIdentity(
                editor.findOperation(operation -> operation.isAccepted()
                        && operation.isIn(collection)
                        && operation.identity().store() == store),
                startUs);
        addToField(event.request(), "sequence", startUs);
        ((ObjectNode) event.request())
                .putArray("lines")
                .addObject()
                .put("sku", key.name())
                .put("quantity", quantity);
        return event;
    }

    private static JsonNode findAdjustment(HistoryEditor editor, Predicate<JsonNode> condition) {
        return editor.listFeedEntries("adjustment").stream()
                .map(entry -> entry.get("data"))
                .filter(condition)
                .findFirst()
                .orElseThrow();
    }

    private static ObjectNode findCountAdjustment(HistoryEditor editor) {
        return (ObjectNode)
                findAdjustment(editor, data -> Json.getText(data, "reason").equals("count"));
    }

    private static Operation findShortage(HistoryEditor editor, String code, String cause) {
        return editor.findOperation(refusal -> refusal.getCode().equals(code)
                && Json.getText(getResponse(refusal), "cause").equals(cause));
    }

    private static ObjectNode findLocalReturn(HistoryEditor editor) {
        return (ObjectNode) editor.findOnlyReturn().getBody();
    }

    static JsonNode findItem(HistoryEditor editor, String itemClass) {
        return editor.findHubEntry("items", item -> isOfClass(item, itemClass));
    }

    static boolean isOfClass(JsonNode item, String itemClass) {
        return Json.getText(item, "sku").contains("-" + itemClass + "-");
    }

    private static boolean isBookedPendingLine(JsonNode row) {
        return Identity.parse(row).till().equals(Identity.PENDING_DELIVERY_TILL);
    }

    private static ObjectNode getResponse(Operation operation) {
        return (ObjectNode) operation.outcome().response();
    }
}
