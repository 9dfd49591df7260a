package com.valmere.escrow.hub.rebuild;

import java.util.List;

/** One node's retained pages of a store, in the order of their positions, as the API returns them. */
public record RetainedPageList(List<Entry> pages) {
    /** @param isOtherBranch the archive has other events at the page's positions, so only a salvage can merge it */
    public record Entry(String name, long lastPosition, boolean isOtherBranch) {}

    /** @param page a {@code RetainedPage} in Base64 */
    public record Content(String page) {}
}
