package com.valmere.escrow.cluster.node;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM options of a store node under a high load. Those of {@link NodeCommandLine} keep thousands of nodes cheap, but
 * hold a saturated store to about half of its throughput. journal/sale-path.md has what each option gains.
 *
 * <p>The serial collector resizes the young generation only in a full collection, in proportion to the old one, whose
 * size follows the free ratios. The old generation's unused part takes no memory.
 */
final class HighLoadOptions {
    private static final Logger LOGGER = LoggerFactory.getLogger(HighLoadOptions.class);

    static final Map<String, Number> VALUES = Map.of(
            "Tier2ProfileDelayFactor", 1.0,
            "Tier4InvocationThreshold", 5_000L,
            "Tier4MinInvocationThreshold", 600L,
            "Tier4CompileThreshold", 15_000L,
            "Tier4BackEdgeThreshold", 40_000L,
            "MinHeapFreeRatio", 95L,
            "MaxHeapFreeRatio", 100L,
            "NewRatio", 2L);

    private final Map<String, Number> originalValues = new HashMap<>();

    /** Applies the options, or restores the command line's. Pauses the process for one full collection. */
    synchronized void setEnabled(boolean isEnabled) {
        try {
            HotSpotFlags flags = new HotSpotFlags();
            if (isEnabled) {
                VALUES.forEach((name, value) -> originalValues.put(name, flags.replaceValue(name, value)));
            } else {
                originalValues.forEach(flags::replaceValue);
            }
            System.gc();
            LOGGER.info("The JVM options for a high load are {}", isEnabled ? "on" : "off");
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot change the JVM options for a high load, so throughput may be lower", e);
        }
    }
}
