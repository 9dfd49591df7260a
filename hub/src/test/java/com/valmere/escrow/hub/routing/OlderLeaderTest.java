package com.valmere.escrow.hub.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerRequest;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.QueryResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an upgraded node sends to a leader of an earlier release, and makes of its answers. */
class OlderLeaderTest {
    @Test
    void onlyRequestsThatItWouldMisreadHaveAKindThatItRefuses() {
        List<LedgerRequest> misread = List.of(
                createRequest(LedgerCommand.newBuilder().setImportStock(ImportStock.getDefaultInstance())),
                createRequest(LedgerCommand.newBuilder()
                        .setUpdateSettings(LedgerSettings.newBuilder().setFoundLimit(0))),
                LedgerRequest.newBuilder()
                        .setCurrentQuery(LedgerQuery.newBuilder().setActionIsResolved(true))
                        .build());
        LedgerRequest understood = createRequest(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder().setRoamingAllowanceCap(0)));

        assertThat(misread)
                .allMatch(request -> RequestVersions.wrapIfVersioned(request)
                        .getVersionedRequest()
                        .equals(request));
        assertThat(RequestVersions.wrapIfVersioned(understood)).isEqualTo(understood);
    }

    @Test
    void itsItemsAreUnlocatedAndExclusive() {
        QueryResult result = QueryResult.newBuilder()
                .addItems(ItemView.newBuilder().setBalance(100).setHeld(60))
                .build();

        assertThat(Version1Results.completeResult(result).getItems(0))
                .extracting(ItemView::getUnlocated, ItemView::getExclusive)
                .containsExactly(100L, 60L);
    }

    private static LedgerRequest createRequest(LedgerCommand.Builder command) {
        return LedgerRequest.newBuilder().setCommand(command).build();
    }
}
