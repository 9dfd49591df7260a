package com.valmere.escrow.runtime;

import java.util.random.RandomGenerator;

/**
 * All of a node's I/O, time and randomness. Production and the simulation differ only in this object.
 *
 * @param disk the node's data directory
 * @param random cryptographically strong in production, and seeded in the simulation
 */
public record NodeContext(
        NodeId id,
        int shardCount,
        Timeouts timeouts,
        EventLoop loop,
        Network network,
        Disk disk,
        RandomGenerator random,
        Metrics metrics) {}
