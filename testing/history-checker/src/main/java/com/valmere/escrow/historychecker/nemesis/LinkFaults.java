package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.util.List;
import java.util.Random;

/** Injects one fault into the wide-area links, and returns when they are healed. */
final class LinkFaults {
    enum Fault {
        CUT_STORE,
        /** Longer than the session timeout plus the reclaim delay. */
        CUT_STORE_UNTIL_RECLAIM,
        CUT_STORE_ONE_WAY,
        FLAP_STORE,
        /** Cuts again right after the heal of a long cut. */
        CUT_DURING_MERGE,
        CUT_HUB,
        CUT_HUB_FROM_HUB,
        CUT_REGION,
        CUT_ALL;

        boolean cutsHubLinks() {
            return this == CUT_HUB || this == CUT_HUB_FROM_HUB || this == CUT_REGION || this == CUT_ALL;
        }
    }

    private static final int RECLAIM_CUT_MS = 21_000;
    private static final int CUT_COUNT = 4;

    private final LocalChain chain;
    private final HistoryFile history;
    private final List<Integer> stores;
    private final Random random;

    LinkFaults(LocalChain chain, HistoryFile history, List<Integer> stores, long seed) {
        this.chain = chain;
        this.history = history;
        this.stores = stores;
        random = new Random(seed);
    }

    /** Returns a description of the target. */
    String injectFault(Fault fault) {
        List<Integer> targets = random.ints(Math.max(1, stores.size() - 1), 0, stores.size())
                .distinct()
                .mapToObj(stores::get)
                .toList();
        String storeOption = "--stores "
                + String.join(",", targets.stream().map(String::valueOf).toList());
        int hub = 1 + random.nextInt(3);
        int durationMs = random.nextInt(4000, RECLAIM_CUT_MS);
        String direction = " --direction " + (random.nextBoolean() ? "inbound" : "outbound");
        return switch (fault) {
            case CUT_STORE -> cutLinks(storeOption, "", targets, random.nextInt(4000, 10_000));
            case CUT_STORE_UNTIL_RECLAIM -> cutLinks(storeOption, "", targets, RECLAIM_CUT_MS);
            case CUT_STORE_ONE_WAY -> cutLinks(storeOption, direction, List.of(), durationMs);
            case FLAP_STORE -> flapLinks(storeOption, targets);
            case CUT_DURING_MERGE -> interruptMerge(storeOption, targets);
            case CUT_HUB -> cutLinks("--hub " + hub, "", List.of(), durationMs);
            case CUT_HUB_FROM_HUB ->
                cutLinks("--hub " + hub, " --from-hub " + (hub % 3 + 1) + direction, List.of(), durationMs);
            case CUT_REGION -> cutLinks("--region " + hub, "", List.of(), RECLAIM_CUT_MS);
            case CUT_ALL -> cutLinks("--all", "", stores, durationMs);
        };
    }

    /** Cuts the store off while {@code duringCut} runs, and returns a description of the target. */
    String cutStore(int store, Runnable duringCut) {
        String target = "--stores " + store;
        holdCut(target, List.of(store), duringCut);
        chain.runClusterCommand("heal " + target);
        return target;
    }

    private String flapLinks(String target, List<Integer> isolatedStores) {
        for (int index = 0; index < CUT_COUNT; index++) {
            Tasks.sleepMs(random.nextInt(2000));
            cutLinks(target, "", isolatedStores, random.nextInt(6000));
        }
        return target;
    }

    /** A command takes longer to start than a merge takes, so the next cut starts while the heal still runs. */
    private String interruptMerge(String target, List<Integer> isolatedStores) {
        holdCut(target, isolatedStores, () -> Tasks.sleepMs(RECLAIM_CUT_MS));
        for (int index = 0; index < CUT_COUNT; index++) {
            int delayMs = random.nextInt(100, 600 * (index + 1));
            Tasks.runConcurrently(List.<Runnable>of(() -> chain.runClusterCommand("heal " + target), () -> {
                Tasks.sleepMs(delayMs);
                chain.runClusterCommand("cut " + target);
            }));
            Tasks.sleepMs(random.nextInt(4000));
        }
        chain.runClusterCommand("heal " + target);
        return target;
    }

    private String cutLinks(String target, String options, List<Integer> isolatedStores, int durationMs) {
        holdCut(target + options, isolatedStores, () -> Tasks.sleepMs(durationMs));
        chain.runClusterCommand("heal " + target);
        return target + options;
    }

    private void holdCut(String arguments, List<Integer> isolatedStores, Runnable duringCut) {
        chain.runClusterCommand("cut " + arguments);
        long startUs = history.getTimeUs();
        duringCut.run();
        isolatedStores.forEach(
                store -> history.appendInterval(Kind.CUT, startUs, store, arguments, 0, Json.createObject()));
    }
}
