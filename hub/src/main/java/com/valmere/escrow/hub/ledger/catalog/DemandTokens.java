package com.valmere.escrow.hub.ledger.catalog;

import com.valmere.escrow.hub.wire.DemandTokensImage;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The fencing tokens of the latest imported demand rows, so that a late import cannot overwrite a newer one. There are
 * too many rows to keep a token for each, so an import whose token is below a forgotten one is refused as a whole.
 */
public final class DemandTokens {
    public static final int MAX_ROW_COUNT = 100_000;

    private final Long2LongLinkedOpenHashMap tokenByRow = new Long2LongLinkedOpenHashMap();
    private long minToken;

    boolean isExpired(long token) {
        return token < minToken;
    }

    /** Records {@code token} for the row, and returns false if a higher one has written it. */
    boolean claimRow(int itemIndex, int store, long token) {
        long row = (long) itemIndex << Integer.SIZE | store;
        if (token < tokenByRow.get(row)) {
            return false;
        }
        tokenByRow.putAndMoveToLast(row, token);
        return true;
    }

    /** Call it only between commands, because a command's own rows may evict the tokens against which it is checked. */
    void forgetOldestRows() {
        while (tokenByRow.size() > MAX_ROW_COUNT) {
            minToken = Math.max(minToken, tokenByRow.removeFirstLong());
        }
    }

    public DemandTokensImage toImage() {
        DemandTokensImage.Builder image = DemandTokensImage.newBuilder().setMinToken(minToken);
        tokenByRow
                .long2LongEntrySet()
                .fastForEach(entry -> image.addRows(entry.getLongKey()).addTokens(entry.getLongValue()));
        return image.build();
    }

    public void restore(DemandTokensImage image) {
        minToken = image.getMinToken();
        for (int i = 0; i < image.getRowsCount(); i++) {
            tokenByRow.put(image.getRows(i), image.getTokens(i));
        }
    }
}
