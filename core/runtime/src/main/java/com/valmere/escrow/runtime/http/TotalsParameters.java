package com.valmere.escrow.runtime.http;

import com.valmere.escrow.protocol.BusinessDates;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.totals.DayTotals;
import java.util.Objects;
import java.util.Optional;

/** Reads the query parameters of day totals, which a store and a hub share. */
public final class TotalsParameters {
    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 10_000;

    private TotalsParameters() {}

    /** @throws Problem that names a bad parameter */
    public static DayTotals.Query parseQuery(HttpRequest request) {
        String businessDate = Optional.ofNullable(request.getQueryParameter("business_date"))
                .filter(text -> text.length() <= Limits.MAX_TEXT_LENGTH)
                .flatMap(BusinessDates::normalizeDate)
                .orElseThrow(() -> Problem.ofInvalidField("business_date", "must be a date, such as 2027-01-31"));
        String afterTill = Objects.requireNonNullElse(request.getQueryParameter("after"), "");
        if (afterTill.length() > Limits.MAX_TEXT_LENGTH) {
            throw Problem.ofInvalidField("after", "must be the next of an earlier page");
        }
        return new DayTotals.Query(
                businessDate, afterTill, (int) request.getIntegerParameter("limit", 1, MAX_LIMIT, DEFAULT_LIMIT));
    }
}
