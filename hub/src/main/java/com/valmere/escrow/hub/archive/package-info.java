/** Every store's operations, kept outside Raft in immutable blocks at each hub. */
package com.valmere.escrow.hub.archive;
