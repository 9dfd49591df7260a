package com.valmere.escrow.hub.statements;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.StatementCursor;
import com.valmere.escrow.hub.wire.StatementEntry;
import com.valmere.escrow.hub.wire.StatementPart;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.http.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The index has positions 1 to 4 of store 7, and the ledger has merged fewer. */
class StatementPageTest {
    @Test
    void nextPageStartsAtTheFirstUnmergedEntry() {
        JsonNode page = readPage(2);

        assertThat(page.get("operations")).hasSize(2);
        assertThat(StatementPage.parseCursor(page.get("next").asString()).getPosition())
                .isEqualTo(2);
        assertThat(page.get("lagging_stores")).isEmpty();
    }

    @Test
    void pageThatPassesAnUnmergedEntryNamesItsStore() {
        JsonNode page = readPage(0);

        assertThat(page.get("operations")).isEmpty();
        assertThat(StatementPage.parseCursor(page.get("next").asString()).getPosition())
                .isEqualTo(3);
        assertThat(page.get("lagging_stores")).map(JsonNode::asInt).containsExactly(7);
    }

    private static JsonNode readPage(long mergedPosition) {
        StatementPart.Builder part = StatementPart.newBuilder()
                .setIndexedPositions(StorePositions.newBuilder().addStores(7).addPositions(4));
        for (int position = 1; position <= 4; position++) {
            part.addEntries(StatementEntry.newBuilder()
                    .setCursor(StatementCursor.newBuilder().setStore(7).setPosition(position)));
        }
        QueryResult ledger = QueryResult.newBuilder()
                .addBalances(BalanceView.getDefaultInstance())
                .setMergedPositions(StorePositions.newBuilder().addStores(7).addPositions(mergedPosition))
                .build();
        return Json.MAPPER.readTree(new StatementPage(1, 3, ledger, List.of(part.build()))
                .createResponse()
                .body());
    }
}
