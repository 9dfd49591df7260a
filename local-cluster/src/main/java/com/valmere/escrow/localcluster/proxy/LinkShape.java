package com.valmere.escrow.localcluster.proxy;

/**
 * The delay and capacity of the links of one {@link LinkEnd}.
 *
 * @param rateMbitPerSecond shared by all connections of the end, in each direction; 0 for no limit
 */
public record LinkShape(double rttMs, double rateMbitPerSecond) {}
