/** Runs a scenario in steps on many machines, and combines their results. */
package com.valmere.escrow.bench.distributed;
