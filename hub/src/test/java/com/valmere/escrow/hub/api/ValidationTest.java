package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.SimulatedHubs.Response;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad input gets a problem document that names the field, and changes nothing. */
class ValidationTest {
    private static final SimulatedHubs HUBS = new SimulatedHubs(3, 1);

    @AfterEach
    void assertLedgerIsEmpty() {
        assertThat(HUBS.get("/v1/feed").body().get("entries")).isEmpty();
        assertThat(HUBS.get("/v1/summary").getLong("item_count")).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        GET  | /v1/items/a?consistency=weak      | ``                                              | consistency
        GET  | /v1/items/a%00                    | ``                                              | sku
        GET  | /v1/accounts/1e5                  | ``                                              | account
        GET  | /v1/stores/0                      | ``                                              | store
        GET  | /v1/stores?limit=0                | ``                                              | limit
        GET  | /v1/items?after=7-0               | ``                                              | after
        GET  | /v1/compensations?after=1-2-3     | ``                                              | after
        GET  | /v1/feed?after=a-b                | ``                                              | after
        GET  | /v1/external-actions?state=lost   | ``                                              | state
        GET  | /v1/propagation?timeout_ms=99999  | ``                                              | timeout_ms
        GET  | /v1/stores/1/operations?business_date=2027-01-08 | ``                               | business_date
        GET  | /v1/items?limit=5&blocked         | ``                                              | blocked
        GET  | /v1/items?limit=5&limit=6         | ``                                              | limit
        GET  | /v1/items?limit                   | ``                                              | limit
        GET  | /v1/summary?limit=5               | ``                                              | limit
        PUT  | /v1/items/a?dry_run=1             | {'name':'Apple'}                                | dry_run
        POST | /v1/imports/products?update=yes   | {'rows':[]}                                     | update
        POST | /v1/imports/stock                 | {'rows':[{'store':1,'sku':'a','stock':-1}]}     | rows[0].stock
        POST | /v1/imports/stock                 | {'rows':[{'store':1,'sku':'a','stock':1}]}      | rows[0].sku
        PUT  | /v1/settings                      | {'found_limit':-1}                              | found_limit
        PUT  | /v1/items/a                       | {'blocked':'yes'}                               | blocked
        PUT  | /v1/items/a                       | {'oversell_limit':-1}                           | oversell_limit
        PUT  | /v1/items/a                       | {'stock':5}                                     | stock
        PUT  | /v1/items/a                       | []                                              | body
        PUT  | /v1/settings                      | {'reclaim_policy':'some'}                       | reclaim_policy
        POST | /v1/items/a/adjustments           | {'quantity':1.5,'reason':'r'}                   | quantity
        POST | /v1/items/a/adjustments           | {'quantity':0,'reason':'r'}                     | quantity
        POST | /v1/items/a/adjustments           | {'quantity':1}                                  | reason
        POST | /v1/items/a/adjustments           | {'quantity':-1,'reason':'r','allocation':'even'} | allocation
        POST | /v1/external-actions/2/resolve    | {'state':'pending'}                             | state
        POST | /v1/imports/products              | {'rows':[{'sku':'a','name':'','unit':'kg','stock':1}]} | rows[0].unit
        POST | /v1/imports/accounts              | {'rows':[{'account':'1','points':1},{'account':'2','points':-1}]} | rows[1].points
        POST | /v1/imports/accounts              | {'rows':[{'account':'1','points':1},{'account':'2','points':1,'home_store':99}]} | rows[1].home_store
        POST | /v1/imports/demand                | {'rows':[{'store':1,'sku':'a','units_per_day':1e999}]} | rows[0].units_per_day
        """)
    void namesTheInvalidField(String method, String target, String body, String expectedField) {
        Response response = HUBS.send(HUBS.getAnyNode(), method, target, body, "Idempotency-Key", "k");

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.getText("field")).isEqualTo(expectedField);
    }

    @Test
    void adjustmentNeedsAnIdempotencyKey() {
        Response response = HUBS.send("POST", "/v1/items/a/adjustments", "{'quantity':1,'reason':'r'}");

        assertThat(response.getText("field")).isEqualTo("Idempotency-Key");
    }

    @Test
    void refusesTooManyRows() {
        String rows =
                String.join(",", Collections.nCopies(ImportParser.MAX_ROW_COUNT + 1, "{'account':'1','points':1}"));

        assertThat(HUBS.send("POST", "/v1/imports/accounts", "{'rows':[" + rows + "]}")
                        .status())
                .isEqualTo(413);
    }
}
