package com.valmere.escrow.hub.http;

import com.valmere.escrow.hub.wire.DuplicateIssue;
import com.valmere.escrow.protocol.GiftCardCodes;
import java.util.List;

/** A {@link DuplicateIssue}, as the API returns it. */
public record GiftCardPair(String till, long sequence, long amount, List<String> codeSuffixes) {
    public static GiftCardPair ofIssue(DuplicateIssue issue) {
        return new GiftCardPair(
                issue.getTill(),
                issue.getSequence(),
                issue.getAmount(),
                issue.getCodeSuffixesList().stream().map(GiftCardCodes::maskPin).toList());
    }
}
