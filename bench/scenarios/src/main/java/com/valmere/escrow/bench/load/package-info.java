/** The open-loop load generator and its latency histograms. */
package com.valmere.escrow.bench.load;
