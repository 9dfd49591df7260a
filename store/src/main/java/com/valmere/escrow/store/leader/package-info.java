/** The leader's handling of tills' requests, including those that wait for a hub. */
package com.valmere.escrow.store.leader;
