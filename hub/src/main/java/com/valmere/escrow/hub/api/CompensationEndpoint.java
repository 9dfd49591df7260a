package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.runtime.http.Routes;

/** Lists the compensations. */
record CompensationEndpoint(Pages pages) {
    private static final Pages.RecordList<Compensation> COMPENSATIONS = new Pages.RecordList<>(
            LedgerQuery.Builder::setListCompensations,
            QueryResult::getCompensationsList,
            Compensation::getId,
            Compensation::getRecordedAtMs);

    void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/compensations",
                Routes.Access.READ,
                QueryParameters.PAGE,
                request -> pages.readRecordsAfterBackup(request, COMPENSATIONS)
                        .thenApply(page -> page.toResponse("compensations", ActionDocuments::describeCompensation)));
    }
}
