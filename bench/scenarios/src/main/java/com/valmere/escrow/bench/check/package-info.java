/** Compares the tills' responses with what the hubs recorded. */
package com.valmere.escrow.bench.check;
