package com.valmere.escrow.hub.rebuild;

/**
 * The result of a rebuild, as the API returns it.
 *
 * @param mergedPosition how far the furthest shard had the store's events
 * @param restartPosition the position that the store's next event follows
 */
public record RebuiltStore(int store, long archivedPosition, long mergedPosition, long restartPosition) {}
