/** Injects one fault at a time under load, and measures the tills' waits. */
package com.valmere.escrow.bench.failover;
