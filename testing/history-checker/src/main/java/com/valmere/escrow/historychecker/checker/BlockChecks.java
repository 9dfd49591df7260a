package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A block of an account or a gift card stops every connected store, and lasts. */
record BlockChecks(History history, Report report) {
    void checkAll() {
        Map<Key, List<Operation>> blocksByKey = groupBlocks();
        for (Operation sale : history.listAccepted("sales")) {
            streamSpentKeys(sale)
                    .flatMap(key -> blocksByKey.getOrDefault(key, List.of()).stream())
                    .filter(block -> block.getAnsweredUs() < sale.sentUs())
                    .forEach(block -> report.checkFact(
                            Rule.BLOCKED_BALANCE_IS_NOT_SPENT,
                            block.identity().store() != sale.identity().store()
                                    && (block.getMode().equals("partitioned")
                                            || !sale.getMode().equals("connected")),
                            () -> sale + " follows " + block));
        }
        checkFinalState();
    }

    void checkFinalState() {
        Set<Key> blockedKeys = groupBlocks().keySet();
        history.listFinalEntries("balances").stream()
                .filter(entry -> entry.has("account"))
                .forEach(entry -> checkFlag(blockedKeys.contains(Key.parse(entry)), entry));
        history.listEvents(Kind.FINAL_STORE_STATE)
                .forEach(state -> state.response()
                        .path("gift_cards")
                        .forEachEntry((code, card) ->
                                checkFlag(blockedKeys.contains(new Key(Key.Type.GIFT_CARD, code)), card)));
    }

    /** Returns whether a block of a key that {@code refusal} spends or credits was sent before its answer. */
    boolean hasCause(Operation refusal) {
        Set<Key> keys = Stream.concat(
                        streamSpentKeys(refusal), Stream.of(Key.parse(refusal.getBody()), refusal.getTransferTarget()))
                .collect(Collectors.toSet());
        return history.listOperations().stream()
                .anyMatch(block -> block.isBlock()
                        && block.isAccepted()
                        && keys.contains(Key.parse(block.getBody()))
                        && block.sentUs() < refusal.getAnsweredUs());
    }

    private void checkFlag(boolean isBlocked, JsonNode entry) {
        report.checkFact(
                Rule.BLOCKED_BALANCE_IS_NOT_SPENT,
                entry.path("blocked").asBoolean(false) == isBlocked,
                () -> "blocked should be " + isBlocked + " in " + entry);
    }

    private Map<Key, List<Operation>> groupBlocks() {
        return history.listAccepted().stream()
                .filter(Operation::isBlock)
                .collect(Collectors.groupingBy(block -> Key.parse(block.getBody())));
    }

    private static Stream<Key> streamSpentKeys(Operation sale) {
        return Stream.concat(
                        sale.listGiftCards().stream(),
                        Stream.of(sale.getBody()).filter(body -> body.has("redeem_points")))
                .map(Key::parse);
    }
}
