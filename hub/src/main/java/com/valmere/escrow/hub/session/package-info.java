/** The leader's soft state for each store: leases, queued reports, and directives in flight. */
package com.valmere.escrow.hub.session;
