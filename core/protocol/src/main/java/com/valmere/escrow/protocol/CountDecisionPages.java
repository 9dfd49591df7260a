package com.valmere.escrow.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.CountDecision;
import com.valmere.escrow.protocol.wire.CountDecisions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * A store's {@link CountDecision}s, as the APIs exchange them.
 *
 * @param pages each is a {@link CountDecisions} in Base64, and fits one ledger command
 */
public record CountDecisionPages(List<String> pages) {
    private static final int PAGE_SIZE = 2_000;

    /** Includes the decisions at {@code minPosition}, because an import row does not advance the store's position. */
    public static CountDecisionPages encodeDecisions(List<CountDecision> decisions, long minPosition) {
        return new CountDecisionPages(decisions.stream()
                .filter(decision -> decision.getPosition() >= minPosition)
                .gather(Gatherers.windowFixed(PAGE_SIZE))
                .map(page -> CountDecisions.newBuilder().addAllDecisions(page).build())
                .map(page -> Base64.getEncoder().encodeToString(page.toByteArray()))
                .toList());
    }

    /** @throws IllegalArgumentException if a page is not in Base64 */
    public List<CountDecision> decodeDecisions() throws InvalidProtocolBufferException {
        List<CountDecision> decisions = new ArrayList<>();
        for (String page : pages) {
            decisions.addAll(
                    CountDecisions.parseFrom(Base64.getDecoder().decode(page)).getDecisionsList());
        }
        return decisions;
    }
}
