/** Stores without Raft or disks that speak the real protocol, so that a few machines can load the hubs. */
package com.valmere.escrow.bench.emulation;
