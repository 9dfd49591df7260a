/** The chain under test, as real processes or in the simulator, and the benchmarks' clients of it. */
package com.valmere.escrow.bench.chain;
