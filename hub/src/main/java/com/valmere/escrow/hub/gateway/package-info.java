/** Relays stores' requests to the shards' leaders, in batches, and their replies back. */
package com.valmere.escrow.hub.gateway;
