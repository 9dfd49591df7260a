/** Uploads a shard's log and snapshots to a repository, holds outputs until they are there, and restores from it. */
package com.valmere.escrow.hub.backup;
