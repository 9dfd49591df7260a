/** Availability reads beside the sales of the hub benchmark. */
package com.valmere.escrow.bench.availability;
