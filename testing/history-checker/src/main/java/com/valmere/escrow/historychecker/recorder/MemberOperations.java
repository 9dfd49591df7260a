package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Workload.Write;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Draws adjustments, loads, transfers, blocks, preprinted issues and payments with two cards. */
record MemberOperations(Workload workload, Random random) {
    /** A block is permanent, so the other accounts never get one. */
    private static final int BLOCKABLE_ACCOUNT_COUNT = 3;

    private static final long PREPRINTED_CODE_INTERVAL_US = 2_000_000;

    /** @param writeFactory takes a collection, such as "sales", and a body */
    Write drawOperation(BiFunction<String, ObjectNode, Write> writeFactory) {
        int permille = random.nextInt(1_000);
        List<String> accounts = workload.catalog.listAccounts();
        ObjectNode body = Json.createObject();
        if (permille < 2) {
            body.put("account", accounts.get(random.nextInt(BLOCKABLE_ACCOUNT_COUNT)));
            return permille == 0
                    ? writeFactory.apply("account-blocks", body)
                    : writeFactory.apply(
                            "point-adjustments", body.put("points", 1L).put("reason", "closure"));
        }
        if (permille < 350) {
            int index = random.nextInt(accounts.size());
            String reason = Tasks.pickElement(random, List.of("goodwill", "expiry", "transfer"));
            body.put("account", accounts.get(index))
                    .put("points", random.nextLong(1, 60))
                    .put("reason", reason);
            if (reason.equals("transfer")) {
                body.put("to_account", accounts.get((index + 1) % accounts.size()));
            }
            return writeFactory.apply("point-adjustments", body);
        }
        String code = workload.pickGiftCardCode(random).orElse("");
        String otherCode = workload.pickGiftCardCode(random).orElse("");
        if (permille < 450 || code.isEmpty() || code.equals(otherCode)) {
            // Every till derives the code from the time, so that issues race.
            long index = workload.client.getHistory().getTimeUs() / PREPRINTED_CODE_INTERVAL_US;
            return writeFactory.apply(
                    "gift-cards",
                    body.put("code", "CARD" + workload.catalog.runId() + index).put("amount", 100L));
        }
        if (permille < 650) {
            body.putArray("lines");
            ArrayNode cards = body.putArray("gift_cards");
            List.of(code, otherCode)
                    .forEach(cardCode -> cards.addObject().put("code", cardCode).put("amount", random.nextLong(1, 30)));
            return writeFactory.apply("sales", body);
        }
        body.put("code", code);
        if (permille < 720) {
            return writeFactory.apply("gift-card-blocks", body);
        }
        body.put("amount", random.nextLong(1, 40));
        return permille < 860
                ? writeFactory.apply("gift-card-loads", body)
                : writeFactory.apply("gift-card-transfers", body.put("to_code", otherCode));
    }
}
