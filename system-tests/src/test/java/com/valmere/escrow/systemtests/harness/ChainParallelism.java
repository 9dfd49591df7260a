package com.valmere.escrow.systemtests.harness;

import org.junit.platform.engine.ConfigurationParameters;
import org.junit.platform.engine.support.hierarchical.ParallelExecutionConfiguration;
import org.junit.platform.engine.support.hierarchical.ParallelExecutionConfigurationStrategy;

/**
 * The number of test classes, and so of chains, that run at once. A test mostly waits for the protocol's timers, so even
 * two cores run two. {@code -Dchains=N} overrides it.
 */
public final class ChainParallelism implements ParallelExecutionConfigurationStrategy {
    private static final int MIN_CHAIN_COUNT = 2;
    private static final int MAX_CHAIN_COUNT = 8;
    private static final int CORES_PER_CHAIN = 2;

    private record Configuration(
            int getParallelism,
            int getMinimumRunnable,
            int getMaxPoolSize,
            int getCorePoolSize,
            int getKeepAliveSeconds)
            implements ParallelExecutionConfiguration {}

    @Override
    public ParallelExecutionConfiguration createConfiguration(ConfigurationParameters parameters) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int chainCount = Integer.getInteger(
                "chains", Math.clamp(1 + coreCount / CORES_PER_CHAIN, MIN_CHAIN_COUNT, MAX_CHAIN_COUNT));
        return new Configuration(chainCount, chainCount, chainCount, chainCount, 30);
    }
}
