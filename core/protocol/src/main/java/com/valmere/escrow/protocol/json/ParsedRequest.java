package com.valmere.escrow.protocol.json;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.TillRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A valid write request.
 *
 * @param fingerprint a hash of the request's content. Whitespace, field order, the spelling of a GTIN, explicit default
 *     values, the catalog and the code of a newly issued gift card do not change it.
 * @param unknownSkus the distinct skus that the catalog does not have, as the till wrote them. The request omits their
 *     lines, except that a delivery keeps them as its pending lines.
 * @param preprintedCode the canonical {@code code} of a gift-card issue that has one
 * @param replacedMovement the {@code replaces} of a delivery or a write-off
 * @param infersRebooking false if a delivery or a write-off without {@code replaces} states that it is new
 */
public record ParsedRequest(
        TillRequest request,
        long fingerprint,
        List<String> unknownSkus,
        @Nullable String preprintedCode,
        boolean hasClientSecret,
        @Nullable Identity replacedMovement,
        boolean infersRebooking) {}
