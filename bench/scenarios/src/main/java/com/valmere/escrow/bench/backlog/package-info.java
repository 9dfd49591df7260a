/** Writes hours of sales directly into a stopped store, as a long cut would leave them. */
package com.valmere.escrow.bench.backlog;
