package com.valmere.escrow.historychecker.checker;

import static com.valmere.escrow.historychecker.checker.HistoryEditor.addToField;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Each bug is an edit of a passing history, and must violate the rule that exists for it. */
class PlantedBugTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                Bug.DEFAULT_GOLDEN_NAME,
                StockBugs.GOLDEN_NAME,
                UndoBugs.GOLDEN_NAME,
                FinanceBugs.GOLDEN_NAME,
                DisasterBugs.GOLDEN_NAME
            })
    void uneditedHistoryPasses(String goldenName) throws IOException {
        Report report = Checker.checkHistory(new HistoryEditor(goldenName).events);

        assertThat(report.getViolatedRules()).as(report.formatReport()).isEmpty();
    }

    @Test
    void everyRuleHasAPlantedBug() {
        assertThat(listBugs().map(Bug::rule)).contains(Rule.values());
    }

    @ParameterizedTest
    @CsvSource({"0, 0, true", "1, 0, false", "0, 2000000, false"})
    void originalNotFoundIsAViolationOnlyAtTheStoreThatHoldsTheSale(
            long storeOffset, long sequenceOffset, boolean isViolation) throws IOException {
        var editor = new HistoryEditor(Bug.DEFAULT_GOLDEN_NAME);
        long startUs = editor.findLastEvent(Kind.AUDIT).endUs();
        Event refusal = editor.addCopy(editor.findOnlyReturn().outcome(), startUs, 409, false);
        addToField(refusal.request(), "sequence", 1_000_000);
        addToField(refusal.request().get("original"), "store", storeOffset);
        addToField(refusal.request().get("original"), "sequence", sequenceOffset);
        addToField(refusal.request(), "restore_points", 1);
        ((ObjectNode) refusal.response()).put("code", "original_not_found");
        var report = new Report();

        new OutcomeChecks(new History(editor.events), report).checkAll();

        assertThat(report.getViolatedRules().contains(Rule.REFUSAL_HAS_CAUSE)).isEqualTo(isViolation);
    }

    @Test
    void aFailedReportStartsWithItsViolatedRules() throws IOException {
        var editor = new HistoryEditor(StockBugs.GOLDEN_NAME);
        StockBugs.addFind(editor, 1);

        String text = Checker.checkHistory(editor.events).formatReport();

        assertThat(text.lines().findFirst().orElseThrow()).startsWith("FAILED").contains("FIND_IS_WITHIN_LIMIT");
    }

    @Test
    void aDefaultLimitThatFallsLaterDoesNotBoundEarlierSales() throws IOException {
        var editor = new HistoryEditor(UndoBugs.GOLDEN_NAME);
        editor.getHubList("items").forEach(item -> ((ObjectNode) item).put("oversell_limit", 0));

        assertThat(Checker.checkHistory(editor.events).getViolatedRules()).isEmpty();
    }

    @Test
    void aFindOfExactlyTheLimitIsAllowed() throws IOException {
        var editor = new HistoryEditor(StockBugs.GOLDEN_NAME);

        StockBugs.addFind(editor, 0);

        assertThat(Checker.checkHistory(editor.events).getViolatedRules()).doesNotContain(Rule.FIND_IS_WITHIN_LIMIT);
    }

    @Test
    void anOrderOfOneUnitAboveTheRecordIsNotInStore() throws IOException {
        var editor = new HistoryEditor(StockBugs.GOLDEN_NAME);

        StockBugs.addLocalRefusal(editor, 1, 0);

        assertThat(Checker.checkHistory(editor.events).getViolatedRules())
                .doesNotContain(Rule.SHORTAGE_CAUSE_IS_CORRECT);
    }

    @Test
    void aCoveredFindNeedsNeitherAFeedEntryNorARecount() throws IOException {
        var editor = new HistoryEditor(StockBugs.GOLDEN_NAME);

        StockBugs.addDeductedFind(editor, 0);

        assertThat(Checker.checkHistory(editor.events).getViolatedRules())
                .doesNotContain(Rule.FIND_IS_LISTED_FOR_RECOUNT);
    }

    @Test
    void aCardWithoutAnOperationIsAViolationEvenIfItsIssueIsListed() throws IOException {
        var editor = new HistoryEditor(DisasterBugs.GOLDEN_NAME);
        Event issue = editor.addCopy(editor.findAccepted("gift-cards").outcome(), 1, 503, false);
        addToField(issue.request(), "sequence", 1_000_000);
        ((ObjectNode) issue.request()).put("amount", 79);
        editor.getHubList("balances").addObject().put("gift_card_id", "added").put("balance", 79);
        editor.getHubList("discrepancies")
                .addObject()
                .put("kind", "unconfirmed_operation")
                .put("store", issue.store())
                .setAll(((ObjectNode) issue.request().deepCopy()).retain("till", "sequence"));

        assertThat(Checker.checkHistory(editor.events).getViolatedRules())
                .contains(Rule.GIFT_CARD_BALANCE_MATCHES_HISTORY);
    }

    @ParameterizedTest
    @MethodSource("listBugs")
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void checkerDetectsPlantedBug(Bug bug) throws IOException {
        var editor = new HistoryEditor(bug.goldenName());

        bug.edit().accept(editor);

        assertThat(Checker.checkHistory(editor.events).getViolatedRules()).contains(bug.rule());
    }

    static Stream<Bug> listBugs() {
        return Stream.of(
                        listDurabilityBugs(),
                        listReplayBugs(),
                        listSpendBugs(),
                        listExactlyOnceBugs(),
                        listHubBugs(),
                        listFeedBugs(),
                        listItemEditBugs(),
                        listRunBugs(),
                        StockBugs.listBugs(),
                        UndoBugs.listBugs(),
                        FinanceBugs.listBugs(),
                        DisasterBugs.listBugs())
                .flatMap(List::stream);
    }

    private static List<Bug> listDurabilityBugs() {
        return List.of(
                new Bug(
                        "a hub loses an operation",
                        Rule.LEDGER_HAS_OPERATION_ONCE,
                        editor -> editor.getHubList("operations").remove(5)),
                new Bug(
                        "a hub has an operation twice",
                        Rule.LEDGER_HAS_OPERATION_ONCE,
                        editor -> duplicateFirstEntry(editor, "operations")),
                new Bug(
                        "a hub alters a quantity",
                        Rule.LEDGER_HAS_OPERATION_ONCE,
                        editor -> addToField(
                                getFirstLine(editor.findHubEntry("operations", row -> row.has("lines"))),
                                "quantity",
                                1)),
                new Bug(
                        "a hub invents an operation",
                        Rule.LEDGER_HAS_ONLY_ACCEPTED_OPERATIONS,
                        editor -> addToField(editor.getHubList("operations").get(0), "sequence", 1_000_000)),
                new Bug(
                        "a hub lists unmerged operations of an intact store",
                        Rule.NO_HISTORY_GAP_IS_LISTED,
                        editor -> editor.getHubList("discrepancies").addObject().put("kind", "unmerged_operations")),
                new Bug(
                        "a hub lists a gap in an intact store's history",
                        Rule.NO_HISTORY_GAP_IS_LISTED,
                        editor -> editor.getHubList("discrepancies").addObject().put("kind", "history_gap")),
                new Bug(
                        "a store reuses a position",
                        Rule.POSITIONS_FOLLOW_REAL_TIME,
                        editor -> editor.addUnderNewIdentity(editor.findAccepted("sales"), 1)),
                new Bug("a store forgets an outcome", Rule.STORE_READ_IS_CURRENT, editor -> {
                    Event read = editor.findLastEvent(Kind.OUTCOME_READ, Event::isSuccess);
                    editor.addCopy(read, editor.findLastEvent(Kind.AUDIT).endUs(), 404, false);
                }),
                new Bug(
                        "a store forgets a till's sequence",
                        Rule.STORE_READ_IS_CURRENT,
                        editor -> ((ObjectNode) editor.findLastEvent(Kind.TILL_READ, Event::isSuccess)
                                        .response())
                                .put("last_sequence", 0L)),
                new Bug(
                        "a rolled-back majority acknowledges",
                        Rule.NO_ANSWER_WITHOUT_QUORUM,
                        editor -> surroundOperation(editor, Kind.NO_QUORUM, editor.findAccepted("sales"))));
    }

    private static List<Bug> listReplayBugs() {
        return List.of(
                new Bug(
                        "a retry is applied again",
                        Rule.REPLAY_EQUALS_FIRST_OUTCOME,
                        editor -> addToField(
                                editor.addReplay(editor.findAccepted("sales"), 201)
                                        .response(),
                                "position",
                                1)),
                new Bug("a replay lacks its header", Rule.REPLAY_EQUALS_FIRST_OUTCOME, editor -> {
                    Event outcome = editor.findAccepted("sales").outcome();
                    editor.addCopy(outcome, outcome.endUs() + 1, 201, false);
                }),
                new Bug(
                        "another basket succeeds silently",
                        Rule.CONFLICT_IS_DETECTED,
                        editor -> addToField(
                                getFirstLine(editor.addReplay(editor.findAccepted("sales"), 201)
                                        .request()),
                                "quantity",
                                1)),
                new Bug(
                        "a refused sale succeeds later",
                        Rule.REFUSAL_IS_FINAL,
                        editor -> editor.addReplay(editor.findOperation(operation -> !operation.isAccepted()), 201)),
                new Bug(
                        "a refused sale reaches the hubs",
                        Rule.REFUSAL_IS_FINAL,
                        editor -> editor.replaceStatus(
                                editor.findAccepted("sales").outcome(), 409)),
                new Bug(
                        "a delivery is refused",
                        Rule.REFUSAL_HAS_CAUSE,
                        editor -> editor.replaceStatus(
                                editor.findAccepted("deliveries").outcome(), 409)),
                new Bug(
                        "a sale is voided twice",
                        Rule.SALE_IS_REVERSED_ONCE,
                        editor -> editor.addUnderNewIdentity(
                                editor.findOperation(operation -> operation.isAccepted()
                                        && operation.isIn("voids")
                                        && editor.original
                                                .findAcceptedSale(operation.getOriginal())
                                                .isPresent()),
                                1)));
    }

    private static List<Bug> listSpendBugs() {
        return List.of(
                new Bug(
                        "a connected store sells below zero",
                        Rule.CONNECTED_SPEND_IS_BACKED,
                        editor -> editor.original
                                .getSetup()
                                .get("items")
                                .forEach(item -> ((ObjectNode) item).put("stock", 0L))),
                new Bug("a strict item is oversold", Rule.OVERSELL_IS_WITHIN_LIMIT, editor -> {
                    ObjectNode line = getFirstLine(editor.findAccepted("sales").getBody());
                    line.set(
                            "sku",
                            editor.findHubEntry("items", item -> Json.getLong(item, "oversell_limit") == 0)
                                    .get("sku"));
                    line.put("quantity", 1_000L);
                }),
                new Bug(
                        "a cut-off store exceeds its slice",
                        Rule.CUT_OFF_SPEND_IS_WITHIN_SLICE,
                        PlantedBugTest::exceedSlice),
                new Bug(
                        "a gift card is overspent",
                        Rule.GIFT_CARD_IS_NOT_OVERSPENT,
                        editor -> addToField(
                                editor.findOperation(sale -> sale.isAccepted()
                                                && sale.getBody().has("gift_card"))
                                        .getBody()
                                        .get("gift_card"),
                                "amount",
                                120)),
                new Bug("a blocked card pays", Rule.BLOCKED_BALANCE_IS_NOT_SPENT, editor -> {
                    Operation sale = editor.findOperation(candidate -> candidate.isAccepted()
                            && candidate.isIn("sales")
                            && candidate.getMode().equals("connected")
                            && candidate.getBody().has("gift_card"));
                    ObjectNode block = Json.createObject()
                            .put("till", "desk")
                            .put("sequence", 1L)
                            .put("code", Json.getText(sale.getBody().get("gift_card"), "code"));
                    editor.events.add(new Event(
                            Kind.WRITE,
                            0,
                            1,
                            "",
                            sale.identity().store(),
                            "/v1/gift-card-blocks",
                            block,
                            201,
                            false,
                            Json.createObject().put("mode", "connected")));
                }),
                new Bug("a grant is applied twice", Rule.SLICES_MATCH_HUB, editor -> {
                    JsonNode slices = editor.findLastEvent(Kind.FINAL_STORE_STATE)
                            .response()
                            .get("slices");
                    addToField(slices, slices.propertyNames().iterator().next(), 1);
                }),
                new Bug(
                        "stock is stranded",
                        Rule.WHOLE_STOCK_IS_SELLABLE_ONCE,
                        editor -> editor.replaceStatus(editor.findLastEvent(Kind.DRAIN, Event::isSuccess), 409)),
                new Bug(
                        "more than the stock is sold",
                        Rule.WHOLE_STOCK_IS_SELLABLE_ONCE,
                        editor -> editor.replaceStatus(
                                editor.findLastEvent(Kind.DRAIN, sale -> sale.status() == 409), 201)));
    }

    private static List<Bug> listExactlyOnceBugs() {
        return List.of(
                new Bug(
                        "a cut-off store issues a gift card",
                        Rule.BLOCKED_WHILE_CUT_OFF,
                        editor -> surroundOperation(editor, Kind.CUT, editor.findAccepted("gift-cards"))),
                new Bug(
                        "two signups win",
                        Rule.SIGNUP_IS_UNIQUE,
                        editor -> editor.addUnderNewIdentity(editor.findAccepted("accounts"), 1)),
                new Bug(
                        "a gift-card code repeats",
                        Rule.GIFT_CARD_CODE_IS_UNIQUE,
                        editor -> editor.addUnderNewIdentity(editor.findAccepted("gift-cards"), 1)),
                new Bug(
                        "a charge is never sent",
                        Rule.CHARGE_RUNS_ONCE,
                        editor -> editor.events.remove(editor.findLastEvent(Kind.SUPPLIER_REQUEST, Event::isSuccess))),
                new Bug("a retried charge has a new key", Rule.CHARGE_RUNS_ONCE, editor -> {
                    Event first = editor.findLastEvent(Kind.SUPPLIER_REQUEST);
                    editor.events.add(new Event(
                            first.kind(),
                            1,
                            1,
                            "",
                            first.store(),
                            "new key",
                            first.request(),
                            200,
                            false,
                            first.response()));
                }),
                new Bug(
                        "a charge has another amount",
                        Rule.CHARGE_WAS_ACCEPTED,
                        editor -> addToField(
                                editor.findLastEvent(Kind.SUPPLIER_REQUEST).request(), "amount", 1)),
                new Bug("a charge runs during its cut", Rule.CHARGE_WAITS_FOR_HEAL, editor -> {
                    Operation charge = editor.findAccepted("supplier-charges");
                    editor.addInterval(
                            Kind.CUT,
                            charge.identity().store(),
                            charge.sentUs(),
                            editor.findLastEvent(Kind.AUDIT).endUs());
                }));
    }

    private static List<Bug> listHubBugs() {
        return List.of(
                new Bug(
                        "an overrun has no compensation",
                        Rule.OVERRUN_IS_COMPENSATED_ONCE,
                        editor -> editor.getHubList("compensations").removeIf(compensation -> compensation.has("sku"))),
                new Bug("an overrun is compensated twice", Rule.OVERRUN_IS_COMPENSATED_ONCE, editor -> {
                    ObjectNode copy = editor.findHubEntry("compensations", compensation -> compensation.has("sku"))
                            .deepCopy();
                    editor.getHubList("compensations").add(copy.put("id", "another"));
                    addToField(
                            editor.findHubEntry("items", item -> item.get("sku").equals(copy.get("sku"))),
                            "compensated",
                            Json.getLong(copy, "quantity"));
                }),
                new Bug(
                        "a compensation is too large",
                        Rule.COMPENSATION_HAS_CAUSE,
                        editor -> addToField(editor.getHubList("compensations").get(0), "quantity", 10_000)),
                new Bug(
                        "one hub has another compensation",
                        Rule.HUBS_AGREE,
                        editor -> duplicateFirstEntry(editor, "compensations")),
                new Bug(
                        "a hub serves an old item",
                        Rule.HUB_READ_IS_CURRENT,
                        editor -> repeatFirstRead(editor, Kind.HUB_BALANCE_READ)),
                new Bug(
                        "a hub serves an old merged position",
                        Rule.HUB_READ_IS_CURRENT,
                        editor -> repeatFirstRead(editor, Kind.HUB_PROGRESS_READ)),
                new Bug(
                        "a hub denies an archived operation",
                        Rule.HUB_READ_IS_CURRENT,
                        editor -> editor.replaceStatus(
                                editor.findLastEvent(Kind.HUB_OPERATION_READ, Event::isSuccess), 404)),
                new Bug(
                        "a report is merged twice",
                        Rule.BALANCE_MATCHES_HISTORY,
                        editor -> addToField(editor.getHubList("items").get(0), "on_hand", -1)),
                new Bug(
                        "points are earned twice",
                        Rule.BALANCE_MATCHES_HISTORY,
                        editor -> addToField(
                                editor.findHubEntry("balances", entry -> entry.has("account")), "balance", 1)),
                new Bug(
                        "a gift card loses money",
                        Rule.GIFT_CARD_BALANCE_MATCHES_HISTORY,
                        editor -> addToField(
                                editor.findHubEntry("balances", entry -> entry.has("gift_card_id")), "balance", -1)),
                new Bug(
                        "an excess return is not listed",
                        Rule.EXCESS_RETURN_IS_LISTED,
                        editor -> editor.getHubList("discrepancies").removeAll()),
                new Bug(
                        "an excess of points alone is not listed",
                        Rule.EXCESS_RETURN_IS_LISTED,
                        editor -> addToField(editor.findOnlyReturn().getBody(), "reverse_points", 1_000)),
                new Bug(
                        "a store reverses more points than its sale earned",
                        Rule.SALE_IS_REVERSED_ONCE,
                        editor -> addToField(editor.findOnlyReturn().getBody(), "reverse_points", 1_000)),
                new Bug(
                        "a transfer that no store has booked is listed",
                        Rule.UNMATCHED_TRANSFER_IS_LISTED,
                        editor -> editor.getHubList("discrepancies")
                                .addObject()
                                .put("from_store", 1)
                                .put("to_store", 2)
                                .put("reference", "TR-1")),
                new Bug(
                        "a return without an excess is listed",
                        Rule.EXCESS_RETURN_IS_LISTED,
                        editor -> editor.getHubList("discrepancies")
                                .addObject()
                                .set(
                                        "original",
                                        editor.findOnlyReturn().getBody().get("original"))));
    }

    private static List<Bug> listFeedBugs() {
        List<Bug> bugs = new ArrayList<>();
        for (String type : List.of("operation", "adjustment", "compensation")) {
            Predicate<JsonNode> hasType = entry -> Json.getText(entry, "type").equals(type);
            bugs.add(new Bug(
                    "the feed skips entries of type " + type,
                    Rule.FEED_HAS_ENTRY_ONCE,
                    editor -> editor.findFeedPage(hasType).removeIf(hasType)));
            bugs.add(new Bug(
                    "the feed repeats an entry of type " + type + " under a new id",
                    Rule.FEED_HAS_ENTRY_ONCE,
                    editor -> {
                        ObjectNode copy =
                                editor.listFeedEntries(type).getFirst().deepCopy();
                        editor.findFeedPage(hasType).add(copy.put("id", "another"));
                    }));
        }
        for (String type : List.of("operation", "adjustment")) {
            bugs.add(new Bug("the feed reverses entries of type " + type, Rule.FEED_IS_ORDERED, editor -> {
                List<ObjectNode> entries = editor.listFeedEntries(type);
                List<JsonNode> reversed = entries.stream()
                        .map(entry -> entry.get("data"))
                        .toList()
                        .reversed();
                IntStream.range(0, entries.size())
                        .forEach(index -> entries.get(index).set("data", reversed.get(index)));
            }));
            bugs.add(new Bug("a last page omits entries of type " + type, Rule.FEED_IS_CURRENT, editor -> {
                Predicate<JsonNode> hasType =
                        entry -> Json.getText(entry, "type").equals(type);
                ArrayNode page = editor.findFeedPage(hasType);
                Event lastRead = editor.findLastEvent(Kind.FEED_READ);
                ((ObjectNode) editor.addCopy(lastRead, lastRead.endUs(), 200, false)
                                .response())
                        .putArray("entries")
                        .addAll(page.valueStream().filter(hasType).toList());
                page.removeIf(hasType);
            }));
        }
        return bugs;
    }

    private static List<Bug> listItemEditBugs() {
        return List.of(
                new Bug("an abandoned rename overwrites a later one", Rule.LATER_EDIT_WINS, editor -> {
                    Event abandoned = editor.original.listEvents(Kind.ITEM_EDIT).stream()
                            .filter(edit -> edit.needsRetry() && edit.request().has("name"))
                            .findFirst()
                            .orElseThrow();
                    Event read = editor.findLastEvent(
                            Kind.HUB_BALANCE_READ,
                            event -> event.isSuccess() && event.subject().equals(abandoned.subject()));
                    ((ObjectNode) read.response())
                            .set("name", abandoned.request().get("name"));
                }),
                new Bug("an abandoned unblock undoes a block", Rule.LATER_EDIT_WINS, editor -> {
                    Event block = editor.findLastEvent(
                            Kind.ITEM_EDIT,
                            edit -> edit.isSuccess()
                                    && edit.request().get("blocked").asBoolean());
                    ((ObjectNode) block.response()).put("blocked", false);
                }),
                new Bug(
                        "a connected store sells a blocked item",
                        Rule.CONNECTED_STORE_OBEYS_BLOCK,
                        editor -> editor.original.listOperations().stream()
                                .filter(sale -> sale.getCode().equals("item_blocked"))
                                .forEach(sale -> {
                                    ((ObjectNode) sale.outcome().response()).remove("code");
                                    editor.replaceStatus(sale.outcome(), 201);
                                })),
                new Bug("a store sells an item that it has blocked", Rule.STORE_OBEYS_LOCAL_BLOCK, editor -> {
                    Operation sale = editor.findOperation(candidate -> candidate.isAccepted()
                            && candidate.isIn("sales")
                            && !candidate.listItems().isEmpty());
                    Event copy = editor.addUnderNewIdentity(sale, sale.sentUs());
                    ObjectNode request = ((ObjectNode) copy.request()).put("blocked", true);
                    request.putArray("skus").add(request.remove("lines").get(0).get("sku"));
                    addToField(copy.response(), "position", -1);
                    editor.events.set(
                            editor.events.size() - 1,
                            new Event(
                                    copy.kind(),
                                    copy.startUs(),
                                    copy.endUs(),
                                    copy.node(),
                                    copy.store(),
                                    "/v1/item-blocks",
                                    request,
                                    201,
                                    false,
                                    copy.response()));
                }),
                new Bug(
                        "a store refuses an item that was never blocked",
                        Rule.REFUSAL_HAS_CAUSE,
                        editor -> editor.events.removeIf(event -> event.kind() == Kind.ITEM_EDIT)));
    }

    private static List<Bug> listRunBugs() {
        return List.of(
                new Bug(
                        "a recovery takes 61 s",
                        Rule.RECOVERY_TAKES_AT_MOST_60_S,
                        editor -> editor.addInterval(Kind.WAIT, 0, 0, 61_000_000)),
                new Bug(
                        "the audit fails",
                        Rule.AUDIT_PASSES,
                        editor -> editor.replaceStatus(editor.findLastEvent(Kind.AUDIT), 0)),
                new Bug(
                        "a recent identity has expired",
                        Rule.STATUS_IS_DOCUMENTED,
                        editor -> editor.addReplay(editor.findAccepted("sales"), 410)),
                new Bug(
                        "a node crashes",
                        Rule.NODE_DOES_NOT_EXIT,
                        editor -> editor.addInterval(Kind.NODE_EXIT, 1, 1, 1)),
                new Bug(
                        "an outcome stays unknown",
                        Rule.HISTORY_IS_COMPLETE,
                        editor -> editor.replaceStatus(
                                editor.findAccepted("sales").outcome(), 503)));
    }

    private static void exceedSlice(HistoryEditor editor) {
        Event cut = editor.findLastEvent(Kind.CUT);
        Event read = editor.findLastEvent(
                Kind.SLICE_READ,
                event -> event.store() == cut.store()
                        && event.isSuccess()
                        && event.request().has("sku"));
        read = editor.addCopy(read, cut.startUs() + 1, 200, false);
        ((ObjectNode) read.response()).put("mode", "partitioned");
        Operation sale = editor.findOperation(operation -> operation.isAccepted()
                && operation.isIn("sales")
                && operation.identity().store() == cut.store());
        getFirstLine(editor.addUnderNewIdentity(sale, read.endUs() + 1).request())
                .put("quantity", 1_000L)
                .set("sku", read.request().get("sku"));
    }

    /** Repeats the first successful read that is not about an account, at the end of the run. */
    private static void repeatFirstRead(HistoryEditor editor, Kind kind) {
        Event read = editor.original.listSuccesses(kind).stream()
                .filter(event -> !event.request().has("account"))
                .findFirst()
                .orElseThrow();
        editor.addCopy(read, editor.findLastEvent(Kind.AUDIT).endUs(), 200, false);
    }

    private static void surroundOperation(HistoryEditor editor, Kind kind, Operation operation) {
        editor.addInterval(kind, operation.identity().store(), operation.sentUs(), operation.getAnsweredUs());
    }

    private static void duplicateFirstEntry(HistoryEditor editor, String field) {
        editor.getHubList(field).add(editor.getHubList(field).get(0));
    }

    private static ObjectNode getFirstLine(JsonNode body) {
        return (ObjectNode) body.get("lines").get(0);
    }
}
