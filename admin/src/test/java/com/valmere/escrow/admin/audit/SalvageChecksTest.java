package com.valmere.escrow.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.http.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SalvageChecksTest {
    @Test
    void describesEachUncertainOperationAndATruncatedList() {
        JsonNode discrepancies = Json.MAPPER.readTree("""
                [{"kind": "history_gap", "store": 2},
                 {"kind": "uncertain_operations", "store": 2, "is_truncated": true,
                  "operations": [{"till": "t", "sequence": 7}]}]""");

        assertThat(SalvageChecks.describeUncertainOperations(discrepancies.valueStream()))
                .containsExactly("store 2, till t, sequence 7", "store 2 has more than are listed");
    }
}
