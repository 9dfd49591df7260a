package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * An identity whose outcome is known.
 *
 * @param attempts every request with this identity, whatever its body
 * @param outcome the first receipt or refusal that a till received
 * @param sentUs when the body of the outcome was first sent: the earliest time at which it can have had an effect
 */
record Operation(Identity identity, List<Event> attempts, Event outcome, long sentUs) {
    boolean isAccepted() {
        return outcome.isSuccess();
    }

    /** Whether the operation was posted to this collection, such as "sales". */
    boolean isIn(String collection) {
        return outcome.subject().equals("/v1/" + collection);
    }

    JsonNode getBody() {
        return outcome.request();
    }

    long getPosition() {
        return Json.getLong(outcome.response(), "position");
    }

    /** Returns the quantity of the item in the request's lines. */
    long sumLines(Key key) {
        return key.sumQuantities(Json.getList(getBody(), "lines"));
    }

    long sumFoundLines(Key key) {
        return key.sumQuantities(Json.getList(outcome.response(), "found_lines"));
    }

    /** Returns the item's units that an outgoing transfer has taken beyond the chain's balance. */
    long sumUncoveredLines(Key key) {
        return key.sumQuantities(Json.getList(outcome.response(), "uncovered_lines"));
    }

    List<Key> listItems() {
        return Json.getList(getBody(), "lines").stream()
                .map(Key::parse)
                .distinct()
                .toList();
    }

    /** Returns the request's {@code gift_card}, or the elements of its {@code gift_cards}. */
    List<JsonNode> listGiftCards() {
        return getBody().has("gift_card") ? List.of(getBody().get("gift_card")) : Json.getList(getBody(), "gift_cards");
    }

    /** Returns whether this operation, if accepted, blocks the account or the card of its request. */
    boolean isBlock() {
        return isIn("account-blocks")
                || isIn("gift-card-blocks")
                || Json.getText(getBody(), "reason").equals("closure");
    }

    /** Returns the account or the card that receives a transfer. */
    Key getTransferTarget() {
        return isIn("gift-card-transfers")
                ? new Key(Key.Type.GIFT_CARD, Json.getText(getBody(), "to_code"))
                : new Key(Key.Type.ACCOUNT, Json.getText(getBody(), "to_account"));
    }

    String getMode() {
        return Json.getText(outcome.response(), "mode");
    }

    /** Returns the code of a refusal, or of an issued gift card. */
    String getCode() {
        return Json.getText(outcome.response(), "code");
    }

    long getAnsweredUs() {
        return outcome.endUs();
    }

    boolean isOrder() {
        return getBody().has("order");
    }

    boolean isLocalOnly() {
        return isOrder() || getBody().has("local_only");
    }

    boolean isReplacement() {
        return getBody().has("replaces");
    }

    /** Returns the voided delivery or write-off at whose position the store has applied this one. */
    Optional<Identity> findRebooked() {
        return Optional.ofNullable(outcome.response().get("replaces"))
                .filter(_ -> !isIn("sales"))
                .map(replaces -> Identity.parse(identity.store(), replaces));
    }

    boolean isCorrection() {
        return getBody().hasNonNull("corrects");
    }

    /** Whether the operation undoes all of its original. */
    boolean voidsOriginal() {
        return isIn("voids") || isReplacement();
    }

    /** Returns the identity that a void, a return, a replacement or a correction names. */
    Identity getOriginal() {
        JsonNode original = getBody().path(isReplacement() ? "replaces" : isCorrection() ? "corrects" : "original");
        return original.has("store") ? Identity.parse(original) : Identity.parse(identity.store(), original);
    }

    @Override
    public String toString() {
        return outcome.toString();
    }
}
