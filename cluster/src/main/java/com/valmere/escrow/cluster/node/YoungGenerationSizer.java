package com.valmere.escrow.cluster.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Gives a busy store node a large young generation, and takes it back afterwards. The small one, which keeps thousands
 * of nodes cheap, would fill up 100 times a second, each time with every open request still live. The large one
 * is collected so rarely that fewer than 1% of requests wait for it. Thread-safe.
 *
 * <p>The serial collector resizes the young generation only in a full collection, in proportion to the old one, whose
 * size follows the free ratios. The old generation's unused part takes no memory.
 */
final class YoungGenerationSizer {
    private static final String MIN_FREE_RATIO = "MinHeapFreeRatio";
    private static final String MAX_FREE_RATIO = "MaxHeapFreeRatio";

    private String idleMinFreeRatio = "";
    private String idleMaxFreeRatio = "";

    /** Calls must alternate, starting with true. Each pauses the process for one full collection. */
    synchronized void setEnlarged(boolean isEnlarged) {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (isEnlarged) {
            idleMinFreeRatio = options.getVMOption(MIN_FREE_RATIO).getValue();
            idleMaxFreeRatio = options.getVMOption(MAX_FREE_RATIO).getValue();
            options.setVMOption(MAX_FREE_RATIO, "100");
            options.setVMOption(MIN_FREE_RATIO, "99");
        } else {
            options.setVMOption(MIN_FREE_RATIO, idleMinFreeRatio);
            options.setVMOption(MAX_FREE_RATIO, idleMaxFreeRatio);
        }
        System.gc();
    }
}
