package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import java.util.Random;
import tools.jackson.databind.node.ObjectNode;

/** Follows {@code /v1/feed}, and resumes at a random hub node for every page. One thread at a time drives it. */
final class FeedConsumer {
    private static final List<Integer> PAGE_LIMITS = List.of(1, 7, 100, 1000, 10_000);

    private final Workload workload;
    private final Random random;
    private ObjectNode request = Json.createObject();

    FeedConsumer(Workload workload, long seed) {
        this.workload = workload;
        random = new Random(seed);
    }

    /** Returns whether the page was the last one, with no lagging store. */
    boolean readPage() {
        Event page = workload.client.recordPost(
                Kind.FEED_READ,
                workload.pickNode(0, random),
                "/v1/feed?limit=" + Tasks.pickElement(random, PAGE_LIMITS),
                request);
        if (!page.response().hasNonNull("cursor")) {
            return false;
        }
        // A 409 ledger_restored also has the cursor from which to continue.
        request = Json.createObject().put("after", Json.getText(page.response(), "cursor"));
        return page.isSuccess()
                && !page.response().hasNonNull("next")
                && Json.getList(page.response(), "lagging_stores").isEmpty();
    }
}
