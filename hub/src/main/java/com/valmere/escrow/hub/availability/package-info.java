/** Serves {@code POST /v1/availability} on its own event loop, from the replicas in this hub. */
package com.valmere.escrow.hub.availability;
