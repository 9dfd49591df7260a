package com.valmere.escrow.cluster.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives a busy store node a large young generation, and takes it back afterwards. The small one, which keeps thousands
 * of nodes cheap, would fill up 100 times a second, each time with every open request still live. The largest one
 * is collected so rarely that fewer than 1% of requests wait for it. Thread-safe.
 *
 * <p>The serial collector resizes the young generation only in a full collection, in proportion to the old one, whose
 * size follows the free ratios. The old generation's unused part takes no memory.
 */
final class YoungGenerationSizer {
    private static final String MIN_FREE_RATIO = "MinHeapFreeRatio";
    private static final String MAX_FREE_RATIO = "MaxHeapFreeRatio";

    private record FreeRatios(String min, String max) {}

    private @Nullable FreeRatios normalRatios;

    /** Pauses the process for one full collection. */
    synchronized void resizeGeneration(LoadMonitor.Level level) {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (normalRatios == null) {
            normalRatios = new FreeRatios(
                    options.getVMOption(MIN_FREE_RATIO).getValue(),
                    options.getVMOption(MAX_FREE_RATIO).getValue());
        }
        // With the full catalog, the young generation gets 5, 125 or 500 MiB.
        FreeRatios ratios = switch (level) {
            case NORMAL -> normalRatios;
            case ELEVATED -> new FreeRatios("96", "96");
            case HIGH -> new FreeRatios("99", "99");
        };
        // The JVM rejects a minimum above the maximum at each step.
        options.setVMOption(MIN_FREE_RATIO, "0");
        options.setVMOption(MAX_FREE_RATIO, ratios.max());
        options.setVMOption(MIN_FREE_RATIO, ratios.min());
        System.gc();
    }
}
