package com.valmere.escrow.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A till's client of one store. Every call fails over between the store's nodes, and repeats a request only in its
 * original form, so that it is applied at most once. Thread-safe; calls block for at most the timeout.
 */
public final class TillClient {
    /** The statuses of a write that hold for its earlier attempts too. */
    private static final Set<Integer> FINAL_STATUSES = Set.of(201, 202, 400, 409, 410, 413, 422);

    static final Set<Integer> WRITE_REJECTION_STATUSES = Set.of(401, 403, 404);
    private static final Set<Integer> READ_REJECTION_STATUSES = Set.of(401, 403);

    /** The fields of an operation's saved form that the API does not have. */
    private static final Set<String> SAVED_ONLY_FIELDS = Set.of("@type", "is_new");

    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    static final Map<Class<?>, String> OPERATION_PATHS = Map.ofEntries(
            Map.entry(Operation.Sale.class, "/v1/sales"),
            Map.entry(Operation.VoidSale.class, "/v1/voids"),
            Map.entry(Operation.Return.class, "/v1/returns"),
            Map.entry(Operation.Delivery.class, "/v1/deliveries"),
            Map.entry(Operation.WriteOff.class, "/v1/write-offs"),
            Map.entry(Operation.Count.class, "/v1/counts"),
            Map.entry(Operation.ItemBlock.class, "/v1/item-blocks"),
            Map.entry(Operation.AccountSignup.class, "/v1/accounts"),
            Map.entry(Operation.GiftCardIssue.class, "/v1/gift-cards"),
            Map.entry(Operation.PointAdjustment.class, "/v1/point-adjustments"),
            Map.entry(Operation.AccountBlock.class, "/v1/account-blocks"),
            Map.entry(Operation.GiftCardLoad.class, "/v1/gift-card-loads"),
            Map.entry(Operation.GiftCardBlock.class, "/v1/gift-card-blocks"),
            Map.entry(Operation.GiftCardTransfer.class, "/v1/gift-card-transfers"),
            Map.entry(Operation.SupplierCharge.class, "/v1/supplier-charges"));

    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    private final StoreNodes nodes;

    /**
     * @param httpClient stays the caller's to close; for HTTPS it must trust the deployment's {@code ca.pem}
     * @param nodeUrls the base URLs of the store's three nodes
     */
    public TillClient(HttpClient httpClient, List<URI> nodeUrls, String tillToken, Duration timeout) {
        this(new StoreNodes(httpClient, nodeUrls, tillToken, timeout));
    }

    private TillClient(StoreNodes nodes) {
        this.nodes = nodes;
    }

    /** Returns a client whose staff writes have {@code actor} in the store's log of administrative actions. */
    public TillClient withActor(String actor) {
        return new TillClient(nodes.withActor(actor));
    }

    public Result submit(Identity identity, Operation operation) {
        return submit(new Request(identity, operation));
    }

    /**
     * Sends a write. Sending an equal request again, from any process, returns the first outcome for 7 days.
     *
     * @throws StoreException if the store rejects the request as invalid, unauthorized, or in conflict with an earlier
     *     one of this identity
     */
    public Result submit(Request request) {
        String path =
                Objects.requireNonNull(OPERATION_PATHS.get(request.operation().getClass()));
        return decodeResult(nodes.sendRequest(path, encodeRequest(request), WRITE_REJECTION_STATUSES));
    }

    static Result decodeResult(StoreNodes.Exchange exchange) {
        HttpResponse<byte[]> response = exchange.response();
        // A revoked token or one node's wrong URL says nothing about an earlier attempt.
        if (response == null || (exchange.lastFailure() != null && !FINAL_STATUSES.contains(response.statusCode()))) {
            return new Result.Unknown(String.valueOf(exchange.lastFailure()));
        }
        try {
            return switch (response.statusCode()) {
                case 201, 202 -> MAPPER.readValue(response.body(), Result.Accepted.class);
                case 409 -> MAPPER.readValue(response.body(), Result.Refused.class);
                case 410 -> new Result.Expired();
                default -> {
                    StoreException rejection = createException(response);
                    // A stalled node may still apply an earlier attempt after the upgrade.
                    if (exchange.lastFailure() != null && rejection.getCode().equals("upgrade_incomplete")) {
                        yield new Result.Unknown(exchange.lastFailure());
                    }
                    throw rejection;
                }
            };
        } catch (JacksonException e) {
            return new Result.Unknown("the body of a response with status " + response.statusCode() + " is unreadable");
        }
    }

    /**
     * Returns the recorded outcome, without a gift card's code: submit the issue again for that. Empty does not mean
     * refused: a request in flight may still be applied.
     */
    public Optional<Result> findOutcome(Identity identity) {
        HttpResponse<byte[]> response =
                requireResponse("/v1/operations/" + encodeSegment(identity.till()) + "/" + identity.sequence(), null);
        if (response.statusCode() == 410) {
            return Optional.of(new Result.Expired());
        }
        return parseBody(response)
                .map(body -> body.has("position")
                        ? MAPPER.treeToValue(body, Result.Accepted.class)
                        : MAPPER.treeToValue(body, Result.Refused.class));
    }

    /** Returns the highest sequence that the store has recorded for {@code till}. */
    public Optional<Long> findLastSequence(String till) {
        return parseBody(requireResponse("/v1/tills/" + encodeSegment(till), null))
                .filter(body -> body.hasNonNull("last_sequence"))
                .map(body -> body.get("last_sequence").longValue());
    }

    /** Returns what the store may sell of an item without a borrow, or empty if it has no such item. */
    public Optional<Long> findItemSlice(String sku) {
        return findItem(sku).map(Item::slice);
    }

    public Optional<Item> findItem(String sku) {
        return parseBody(requireResponse("/v1/items/" + encodeSegment(sku), null))
                .map(body -> {
                    // A store of release 0.1.0 has the same slice in every mode.
                    ((ObjectNode) body).putIfAbsent("slice_if_cut", body.required("slice"));
                    ((ObjectNode) body).putIfAbsent("blocked", MAPPER.valueToTree(false));
                    ((ObjectNode) body).putIfAbsent("ordered", MAPPER.valueToTree(0));
                    return MAPPER.treeToValue(body, Item.class);
                });
    }

    public Optional<Balance> findAccount(String account) {
        return findBalance("/v1/accounts/" + encodeSegment(account), null);
    }

    public Optional<Balance> findGiftCard(String code) {
        return findBalance("/v1/gift-cards/lookup", MAPPER.writeValueAsBytes(Map.of("code", code)));
    }

    /** Finds a card by the {@code gift_card_key} that the history shows. */
    public Optional<Balance> findGiftCardByKey(String giftCardKey) {
        return findBalance("/v1/gift-cards/lookup", MAPPER.writeValueAsBytes(Map.of("gift_card_key", giftCardKey)));
    }

    /**
     * Returns the sums of up to 1,000 tills for {@code businessDate}, also while the store is cut off.
     *
     * @param after the {@link DayTotals#next} of the previous page, or null for the first
     */
    public DayTotals readTotals(String businessDate, @Nullable String after) {
        return nodes.readJson(
                "/v1/totals" + formatTotalsQuery(businessDate, after), READ_REJECTION_STATUSES, DayTotals.class);
    }

    /** Tells the store about the basket so far, so that any borrow is over before payment. Never blocks or fails. */
    public void prefetchLines(List<Line> lines) {
        nodes.sendHint("/v1/prefetch", MAPPER.writeValueAsBytes(Map.of("lines", lines)));
    }

    /** Tells the store that points of {@code account} may be redeemed soon. Never blocks or fails. */
    public void prefetchAccount(String account) {
        nodes.sendHint("/v1/prefetch", MAPPER.writeValueAsBytes(Map.of("account", account)));
    }

    private Optional<Balance> findBalance(String path, byte @Nullable [] body) {
        return parseBody(requireResponse(path, body)).map(balance -> {
            // A store before release 0.4.0 knows no blocks.
            ((ObjectNode) balance).putIfAbsent("blocked", MAPPER.valueToTree(false));
            return MAPPER.treeToValue(balance, Balance.class);
        });
    }

    private HttpResponse<byte[]> requireResponse(String path, byte @Nullable [] body) {
        StoreNodes.Exchange exchange = nodes.sendRequest(path, body, READ_REJECTION_STATUSES);
        if (exchange.response() == null) {
            throw new StoreException(StoreException.UNAVAILABLE, String.valueOf(exchange.lastFailure()));
        }
        return exchange.response();
    }

    private static Optional<JsonNode> parseBody(HttpResponse<byte[]> response) {
        return switch (response.statusCode()) {
            case 200 -> Optional.of(MAPPER.readTree(response.body()));
            case 404 -> Optional.empty();
            default -> throw createException(response);
        };
    }

    static StoreException createException(HttpResponse<byte[]> response) {
        JsonNode problem = MAPPER.readTree(response.body());
        return new StoreException(
                problem.path("code").stringValue("status_" + response.statusCode()),
                problem.path("detail").stringValue(""));
    }

    static byte[] encodeRequest(Request request) {
        ObjectNode body = MAPPER.valueToTree(request.identity());
        body.setAll(MAPPER.<ObjectNode>valueToTree(request.operation()));
        body.remove(SAVED_ONLY_FIELDS);
        if (request.operation() instanceof Operation.Count count && count.isNew()) {
            body.putNull("corrects");
        }
        if (request.reference() != null) {
            body.put("reference", request.reference());
        }
        if (request.businessDate() != null) {
            body.put("business_date", request.businessDate());
        }
        return MAPPER.writeValueAsBytes(body);
    }

    static String formatTotalsQuery(String businessDate, @Nullable String after) {
        return "?business_date=" + encodeSegment(businessDate)
                + (after == null ? "" : "&after=" + encodeSegment(after));
    }

    static String encodeSegment(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
