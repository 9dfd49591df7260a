package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DuplicateGiftCardTest extends SalvageFixture {
    @Test
    @WithoutRepository
    void salvageListsBothCardsOfAnIssueRetriedAcrossANewSeed() throws IOException {
        assertThat(countCardsAfterRetriedIssue(() -> rebuildStore(List.of()))).isEqualTo(2);
        salvage.restartStores(STORES, List.of());

        String history = callHub("GET", "/v1/stores/1/operations", null).toString();
        assertThat(listDuplicateIssues()).singleElement().satisfies(issue -> {
            List<String> suffixes = issue.required("code_suffixes")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            assertThat(issue.required("amount").asLong()).isEqualTo(500);
            assertThat(suffixes)
                    .hasSize(2)
                    .doesNotHaveDuplicates()
                    .allMatch(suffix -> history.contains("****" + suffix));
            assertThat(progressLines)
                    .containsOnlyOnce(
                            "Store 1: two gift cards of 500 each, ****%s and ****%s, are valid for till t, sequence 1."
                                    .formatted(suffixes.getFirst(), suffixes.getLast()));
        });
    }

    @Test
    @WithoutRepository
    void retryWithTheSameCardIsNotListed() throws IOException {
        assertThat(countCardsAfterRetriedIssue(() -> {})).isOne();

        assertThat(listDuplicateIssues()).isEmpty();
    }

    private List<JsonNode> listDuplicateIssues() {
        return listDiscrepancies().stream()
                .filter(entry -> entry.required("kind").asString().equals("duplicate_gift_card"))
                .map(entry -> entry.required("issue"))
                .toList();
    }
}
