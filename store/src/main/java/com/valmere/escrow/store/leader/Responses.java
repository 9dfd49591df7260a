package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.OperationRule;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.ShortageCauses;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.Shortage;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** Renders responses. The body of an outcome depends on its log record alone, so a replay has the same bytes. */
public record Responses(int store, Catalog catalog) {

    private record RuleView(String operation, String appliesTo, String rule, String reason) {}

    public static HttpResponse listRules() {
        List<RuleView> rules = Arrays.stream(OperationRule.values())
                .map(row -> new RuleView(
                        row.getType().getApiName(),
                        row.getScope(),
                        row.getRule().getApiName(),
                        row.getReason()))
                .toList();
        return HttpResponse.ofJson(200, Map.of("rules", rules));
    }

    public static HttpResponse describeOverload(String detail) {
        return Problem.ofOverload(detail).toResponse();
    }

    static Problem createHubUnavailableProblem() {
        return new Problem(503, "hub_unavailable", "the hub did not answer; send the request again");
    }

    static HttpResponse describeRejection(Result.Rejected rejection) {
        return switch (rejection) {
            case IDEMPOTENCY_CONFLICT ->
                new Problem(422, "idempotency_conflict", "this till and sequence were used with a different body")
                        .toResponse();
            case IDENTITY_EXPIRED ->
                new Problem(
                                410,
                                "identity_expired",
                                "the outcome of this till and sequence has expired; the hub has its record")
                        .toResponse();
            case TOO_MANY_TILLS ->
                new Problem(
                                413,
                                "too_many_tills",
                                "till is new, and the store has its limit of " + EventLog.MAX_TILL_COUNT
                                        + " new tills in one retention period, or of "
                                        + EventLog.MAX_LIFETIME_TILL_COUNT + " in all")
                        .addMember("field", "till")
                        .toResponse();
            case SUPERSEDED ->
                new Problem(
                                503,
                                "store_superseded",
                                "the hubs cannot continue this store's log; run 'escrow store salvage'")
                        .toResponse();
            case SPECULATIVE_REFUSAL ->
                new Problem(409, "conflict", "the store would refuse this request").toResponse();
            case OUTDATED_CHECK -> describeOverload("too many events follow the checked_position of this retry");
            case HUB_UNAVAILABLE -> createHubUnavailableProblem().toResponse();
            case QUEUE_FULL -> describeOverload("too many requests of this kind are waiting for the hub");
        };
    }

    HttpResponse describeOutcome(LogRecord record) {
        return record.getOutcome().hasRefusal() ? describeRefusal(record.getOutcome()) : describeReceipt(record);
    }

    /**
     * Answers a read, which any till may send. For a gift-card issue it omits the code, and the fields with which the reader
     * could replay the request to get the code.
     */
    byte[] encodeOutcomeForRead(LogRecord record) {
        Outcome outcome = record.getOutcome();
        return outcome.getRequest().getType() == EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE && !outcome.hasRefusal()
                ? OperationWriter.encodeObject(json -> writeSuccessFields(json, record))
                : describeOutcome(record).body();
    }

    private void writeSuccessFields(JsonGenerator json, LogRecord record) {
        Outcome outcome = record.getOutcome();
        OperationWriter.writeSuccessFields(
                json,
                store,
                RequestCodec.getIdentity(outcome.getRequest()),
                RequestCodec.getType(outcome.getRequest()),
                record.getPosition(),
                outcome.getRecordedAtMs(),
                ModeCodec.decodeMode(outcome.getMode()));
    }

    private HttpResponse describeReceipt(LogRecord record) {
        Outcome outcome = record.getOutcome();
        EncodedRequest request = outcome.getRequest();
        OperationType type = RequestCodec.getType(request);
        Supplier<byte[]> bodyEncoder = () -> OperationWriter.encodeObject(json -> {
            writeSuccessFields(json, record);
            if (request.hasReference()) {
                json.writeStringProperty("reference", request.getReference());
            }
            if (request.hasBusinessDate()) {
                json.writeStringProperty("business_date", request.getBusinessDate());
            }
            OperationWriter.writeFulfillmentFields(json, RequestCodec.decodeFulfillment(request));
            OperationWriter.writeReplaces(json, StockCodec.findReplacedMovement(outcome));
            if (type == OperationType.ACCOUNT_SIGNUP) {
                json.writeStringProperty("account", Keys.formatAccount(request.getAccountKey()));
            } else if (type == OperationType.GIFT_CARD_ISSUE) {
                json.writeStringProperty("code", outcome.getGiftCardCode());
                if (request.getGiftCard().getAmount() > 0) {
                    json.writeNumberProperty("amount", request.getGiftCard().getAmount());
                }
            } else if (type == OperationType.DELIVERY) {
                OperationWriter.writePendingLines(json, RequestCodec.decodePendingLines(request));
            } else if (outcome.getCountResultsCount() > 0) {
                new OperationWriter(catalog::getSku)
                        .writeCountedLines(
                                json,
                                RequestCodec.decodeLines(request),
                                StockCodec.decodeStockOutcome(outcome).countedLines());
            } else if (outcome.hasUncovered()) {
                new OperationWriter(catalog::getSku)
                        .writeLines(json, "uncovered_lines", RequestCodec.decodeQuantities(outcome.getUncovered()));
            } else if (request.getHasGoodsInHand()) {
                new OperationWriter(catalog::getSku)
                        .writeLines(json, "found_lines", RequestCodec.decodeFoundLines(outcome));
            }
        });
        return new HttpResponse(type.getSuccessStatus(), HttpResponse.JSON, bodyEncoder, Map.of());
    }

    private HttpResponse describeRefusal(Outcome outcome) {
        Refusal refusal = outcome.getRefusal();
        EncodedRequest request = outcome.getRequest();
        String code = getApiName(refusal.getCode());
        Problem problem = new Problem(409, code, getDetail(outcome))
                .addMember("store", store)
                .addMember("till", request.getTill())
                .addMember("sequence", request.getSequence())
                .addMember("mode", ModeCodec.decodeMode(outcome.getMode()).getApiName());
        if (request.hasReference()) {
            problem.addMember("reference", request.getReference());
        }
        if (request.hasBusinessDate()) {
            problem.addMember("business_date", request.getBusinessDate());
        }
        if (refusal.hasGiftCardIndex()) {
            problem.addMember("gift_card_index", refusal.getGiftCardIndex());
        }
        if (refusal.getSkusCount() > 0) {
            problem.addMember("skus", List.copyOf(refusal.getSkusList()));
        }
        if (refusal.getShortagesCount() > 0) {
            addShortages(problem, refusal.getShortagesList());
        }
        return problem.toResponse();
    }

    private void addShortages(Problem problem, List<Shortage> shortages) {
        Shortage first = shortages.getFirst();
        if (!Keys.isItem(first.getKey())) {
            describeShortage(first).forEach(problem::addMember);
            return;
        }
        addCause(first, problem::addMember);
        problem.addMember(
                "short_lines",
                shortages.stream()
                        .filter(shortage -> Keys.isItem(shortage.getKey()))
                        .map(this::describeShortage)
                        .toList());
    }

    private Map<String, Object> describeShortage(Shortage shortage) {
        Map<String, Object> members = new LinkedHashMap<>();
        if (Keys.isItem(shortage.getKey())) {
            members.put("sku", catalog.getSku(shortage.getKey()));
        }
        members.put("requested", shortage.getRequested());
        members.put("available", shortage.getAvailable());
        addCause(shortage, members::put);
        return members;
    }

    private static void addCause(Shortage shortage, BiConsumer<String, Object> members) {
        if (shortage.getCause() != ShortageCause.SHORTAGE_CAUSE_UNSPECIFIED) {
            members.accept("cause", ShortageCauses.getApiName(shortage.getCause()));
        }
    }

    private static String getApiName(Refusal.Code code) {
        return code.name().substring("CODE_".length()).toLowerCase(Locale.ROOT);
    }

    private static String getDetail(Outcome outcome) {
        Refusal refusal = outcome.getRefusal();
        EncodedRequest.Type type = outcome.getRequest().getType();
        boolean isCount = type == EncodedRequest.Type.TYPE_COUNT;
        // The replay of an earlier outcome keeps its text.
        boolean hasStockVoids = FormatFeature.STOCK_OPERATION_VOIDS.isSupportedBy(outcome.getFormatVersion());
        if (RequestCodec.isReplacement(outcome.getRequest())
                && (refusal.getCode() == Refusal.Code.CODE_ORIGINAL_NOT_FOUND
                        || refusal.getCode() == Refusal.Code.CODE_ORIGINAL_EXPIRED)) {
            return "replaces names no open order of this store";
        }
        return switch (refusal.getCode()) {
            case CODE_INSUFFICIENT_STOCK ->
                hasStockVoids && type == EncodedRequest.Type.TYPE_WRITE_OFF
                        ? "the quantities in short_lines exceed what this store can write off; if its stock record is too low, count the item first"
                        : "the store cannot obtain the quantities in short_lines";
            case CODE_INSUFFICIENT_POINTS ->
                outcome.getRequest().hasBalanceOperation()
                        ? "the store cannot obtain points from the account"
                        : "the store cannot obtain redeem_points from the account";
            case CODE_INSUFFICIENT_FUNDS ->
                outcome.getRequest().hasBalanceOperation()
                        ? "the store cannot obtain amount from the card, or there is no such card"
                        : "the store cannot obtain gift_card.amount from the card, or no card has gift_card.code";
            case CODE_ACCOUNT_BLOCKED ->
                "the account is blocked, so it can neither redeem points nor receive an adjustment";
            case CODE_GIFT_CARD_BLOCKED ->
                "the gift card is blocked, so it can neither pay nor receive a load or a transfer";
            case CODE_UNKNOWN_ACCOUNT -> "the account to credit or to block does not exist; its leading zeros count";
            case CODE_UNKNOWN_GIFT_CARD -> "the gift card to credit or to block does not exist";
            case CODE_BLOCKED_WHILE_PARTITIONED -> "this operation needs the hub, and the store was cut off";
            case CODE_ALREADY_EXISTS -> "the account or gift card exists already";
            case CODE_UNKNOWN_ITEM ->
                "the store's catalog does not have the items in skus, such as "
                        + Identifiers.describeIdentifier(refusal.getSkus(0));
            case CODE_ITEM_BLOCKED -> "the items in skus are blocked from sale";
            case CODE_VOIDED -> "this till and sequence were voided before the request arrived";
            case CODE_ALREADY_VOIDED ->
                outcome.getRequest().hasReplacedMovement()
                        ? "the operation that replaces names was voided, and its items were rebooked already"
                        : "the original was voided already";
            case CODE_EXCEEDS_ORIGINAL -> "with earlier voids and returns, this would undo more than the original did";
            case CODE_NOT_A_SALE ->
                hasStockVoids && type == EncodedRequest.Type.TYPE_VOID
                        ? "the original is not a sale, a delivery or a write-off"
                        : hasStockVoids
                                ? "the original is not a sale, or is an open order"
                                : "the original is not a sale";
            case CODE_NOT_AN_ORDER -> "replaces names an operation that is not an order";
            case CODE_TOO_MANY_ORDERS ->
                "the store has its limit of " + OpenOrders.MAX_ORDER_COUNT + " open orders, or of "
                        + OpenOrders.MAX_LINE_COUNT + " lines in them";
            case CODE_AMBIGUOUS_REBOOKING ->
                "an operation of this kind on the items in skus was voided within the last hour, and their count does not show"
                        + " whether this one replaces it; send it again with replaces, or with infer_rebooking false, or count the items instead";
            case CODE_NOT_A_COUNT -> "corrects names an operation that is not a count";
            case CODE_ORIGINAL_EXPIRED ->
                hasStockVoids
                        ? "the store can no longer undo the original; book a return for a sale, and otherwise a count with corrects null"
                        : "the outcome of the original has expired; book a return instead";
            case CODE_ORIGINAL_NOT_FOUND ->
                outcome.getRequest().hasReplacedMovement()
                        ? "replaces must name an operation of the same kind that this store has accepted"
                        : isCount
                                ? "corrects must name a count that this store has accepted, with a line for each item"
                                : "restore_points and gift_card are refunded only by the store that holds the original, and this store does not";
            case CODE_STORE_RETIRED -> "the store has been retired";
            case CODE_CREDIT_LIMIT_EXCEEDED -> "the store has reached its limit for operations that move 2^32 or more";
            case UNRECOGNIZED -> "the operation was refused";
        };
    }
}
