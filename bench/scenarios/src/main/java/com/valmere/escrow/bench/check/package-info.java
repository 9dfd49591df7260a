/** Compares what tills were told with what the hubs recorded. */
package com.valmere.escrow.bench.check;
