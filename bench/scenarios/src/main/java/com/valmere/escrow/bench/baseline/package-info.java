/** The same sale on PostgreSQL and Valkey, and the hardware's floor for a replicated commit. */
package com.valmere.escrow.bench.baseline;
