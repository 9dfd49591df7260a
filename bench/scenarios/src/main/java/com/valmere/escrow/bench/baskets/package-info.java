/** Replays real baskets through a cut, and counts refusals and borrows. */
package com.valmere.escrow.bench.baskets;
