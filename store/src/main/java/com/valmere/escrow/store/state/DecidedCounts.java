package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.wire.CountDecision;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/** The shards' decisions on this store's counts. Only a resync reads them. */
public final class DecidedCounts {
    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<CountDecision> decisionById = new Long2ObjectLinkedOpenHashMap<>();

    DecidedCounts(List<CountDecision> decisions) {
        decisions.forEach(decision -> decisionById.put(decision.getId(), decision));
    }

    public List<CountDecision> listDecisions() {
        return List.copyOf(decisionById.values());
    }

    void addDecision(CountDecision decision) {
        CountDecision earlier = decisionById.get(decision.getId());
        if (!decision.getIsAmendment()) {
            decisionById.putAndMoveToLast(decision.getId(), decision);
            // A revision of the replaced decision does not apply to this one.
            decisionById.remove(decision.getId() + 1);
        } else if (earlier != null) {
            decisionById.put(
                    decision.getId(),
                    earlier.toBuilder()
                            .setUnlocatedChange(earlier.getUnlocatedChange() + decision.getUnlocatedChange())
                            .setRecordChange(earlier.getRecordChange() + decision.getRecordChange())
                            .setIsUncertain(earlier.getIsUncertain() || decision.getIsUncertain())
                            .build());
        }
    }

    void removeBefore(long position) {
        while (!decisionById.isEmpty()
                && decisionById.get(decisionById.firstLongKey()).getPosition() < position) {
            decisionById.removeFirst();
        }
    }
}
