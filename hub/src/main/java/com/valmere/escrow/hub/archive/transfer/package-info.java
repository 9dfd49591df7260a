/** Copies blocks from stores and other hubs, and replaces damaged ones. */
package com.valmere.escrow.hub.archive.transfer;
