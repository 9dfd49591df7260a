/** The leader's link to each shard: reports, leases, borrows and directives. */
package com.valmere.escrow.store.link;
