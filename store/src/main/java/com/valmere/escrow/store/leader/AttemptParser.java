package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.json.InvalidRequestException;
import com.valmere.escrow.protocol.json.OperationParser;
import com.valmere.escrow.protocol.json.ParsedRequest;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.GiftCardSeed;
import org.jspecify.annotations.Nullable;

/** Turns the body of a write into an attempt. Thread-safe. */
public record AttemptParser(GiftCardHasher hasher, boolean hasStrictTills) {
    OperationParser createParser(Catalog catalog) {
        return new OperationParser(catalog::findKey, hasher);
    }

    /** @param giftCardCode the code of the card that a gift-card issue creates; null for any other type */
    Attempt parseAttempt(Catalog catalog, OperationType type, byte[] body, @Nullable String giftCardCode) {
        return createAttempt(createParser(catalog).parseRequest(type, body, giftCardCode), giftCardCode);
    }

    private static Attempt createAttempt(ParsedRequest parsed, @Nullable String giftCardCode) {
        Attempt.Builder attempt = Attempt.newBuilder()
                .setRequest(RequestCodec.encodeRequest(parsed.request()))
                .setFingerprint(parsed.fingerprint());
        if (parsed.preprintedCode() != null) {
            attempt.setGiftCardCode(parsed.preprintedCode()).getRequestBuilder().setIsPreprinted(true);
        } else if (giftCardCode != null) {
            attempt.setGiftCardCode(giftCardCode);
        }
        if (parsed.replacedMovement() != null) {
            attempt.getRequestBuilder().setReplacedMovement(RequestCodec.encodeOriginal(0, parsed.replacedMovement()));
        } else if (!parsed.infersRebooking()) {
            attempt.getRequestBuilder().setIsNewMovement(true);
        }
        if (!parsed.unknownSkus().isEmpty()) {
            attempt.addAllUnknownSkus(parsed.unknownSkus());
        }
        return attempt.build();
    }

    String deriveGiftCardCode(byte[] body, GiftCardSeed seed) {
        ParsedRequest parsed = parseIssue(body);
        return hasher.deriveCode(seed.getValue().toByteArray(), parsed.request().identity(), parsed.fingerprint());
    }

    /** Neither the identity nor the fingerprint depends on a generated code. */
    private ParsedRequest parseIssue(byte[] body) {
        return new OperationParser(_ -> -1, hasher)
                .parseRequest(OperationType.GIFT_CARD_ISSUE, body, "0".repeat(GiftCardCodes.CODE_LENGTH));
    }

    /**
     * Parses on whichever node and thread received the request, to spare the leader's event loop. An item's key is the
     * same on every node, but only the leader's loop may conclude that an item is unknown, or generate a code. A request
     * that needs a later format version is not forwarded as an attempt while the leader may be a node that would misread it.
     *
     * @return null if the leader must parse the body itself
     * @throws InvalidRequestException if the body is malformed
     * @throws NewRequestException if it credits more than the caller's {@code max_points}, lacks a required {@code client_secret}, or
     *     needs a scope that {@code caller} lacks
     */
    public @Nullable Attempt parseEarly(@Nullable StoreState state, OperationType type, byte[] body, Caller caller) {
        if (type == OperationType.GIFT_CARD_ISSUE) {
            checkClientSecret(parseIssue(body));
            return null;
        }
        OperationParser parser =
                state == null ? new OperationParser(_ -> -1, hasher) : createParser(state.getCatalog());
        ParsedRequest parsed = parser.parseRequest(type, body, null);
        checkCreditedPoints(parsed.request(), caller.maxPoints());
        // The hubs show every card's gift_card_key to the scope read, so it proves no claim to the card.
        if (parsed.request().operation() instanceof BalanceOperation change
                && change.kind() == BalanceOperation.Kind.GIFT_CARD_TRANSFER
                && change.source().isNamedByPublicKey()) {
            checkScope(parsed.request(), caller, Access.LOST_CARDS);
        }
        if (type == OperationType.SUPPLIER_CHARGE && hasStrictTills) {
            checkScope(parsed.request(), caller, Access.CHARGES);
        }
        // The leader does not know the token. A void names no item, so any node can parse it.
        if (type == OperationType.VOID && !caller.hasAccess(Access.STOCK)) {
            return createAttempt(parsed, null).toBuilder()
                    .setVoidsSalesOnly(true)
                    .build();
        }
        if (state == null) {
            return null;
        }
        Attempt attempt = createAttempt(parsed, null);
        boolean isSupported = RequestCodec.findRequiredFeature(attempt.getRequest())
                        .map(state::supports)
                        .orElse(true)
                && (state.isUpgraded() || !RequestCodec.needsVersion2(attempt.getRequest()));
        return attempt.getUnknownSkusCount() == 0 && isSupported ? attempt : null;
    }

    private static void checkScope(TillRequest request, Caller caller, Access scope) {
        if (!caller.hasAccess(scope)) {
            throw new NewRequestException(request.identity(), caller.createForbiddenProblem(scope));
        }
    }

    /** The limit belongs to the request's token, so it is no part of a command, and a replayed log does not depend on it. */
    private static void checkCreditedPoints(TillRequest request, long maxPoints) {
        String field = switch (request.operation()) {
            case Operation.Sale sale when sale.earnPoints() > maxPoints -> "earn_points";
            case Operation.Return saleReturn when saleReturn.restorePoints() > maxPoints -> "restore_points";
            case BalanceOperation change
            when change.target().isPresent() && Keys.isAccount(change.target().key()) && change.amount() > maxPoints ->
                "points";
            default -> null;
        };
        if (field != null) {
            throw new NewRequestException(
                    request.identity(), field, "must be at most " + maxPoints + ", the max_points of this token");
        }
    }

    /** Without the secret, a guess of the request yields the code: by a replay, or from a node's credentials. */
    private void checkClientSecret(ParsedRequest issue) {
        if (hasStrictTills && issue.preprintedCode() == null && !issue.hasClientSecret()) {
            throw new NewRequestException(issue.request().identity(), "client_secret", "is required without code");
        }
    }
}
