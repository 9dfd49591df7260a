/** Takes a command or a query to its shard's leader, and orders bulk work behind urgent work. */
package com.valmere.escrow.hub.routing;
