package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class OperationRuleTest {
    private static final Path PAGE = Path.of("../..", "docs", "rules.md");
    private static final String START_MARKER = "<!-- Generated from OperationRule by OperationRuleTest. -->\n";
    private static final String END_MARKER = "<!-- End of the generated part. -->\n";

    @Test
    void everyOperationTypeHasARow() {
        assertThat(Arrays.stream(OperationRule.values()).map(OperationRule::getType))
                .contains(OperationType.values());
    }

    @Test
    void thePageShowsTheTable() throws IOException {
        String page = Files.readString(PAGE);
        String expected = page.substring(0, page.indexOf(START_MARKER) + START_MARKER.length())
                + formatTables()
                + page.substring(page.indexOf(END_MARKER));
        if (Boolean.getBoolean("escrow.updateGolden")) {
            Files.writeString(PAGE, expected);
        }
        assertThat(Files.readString(PAGE))
                .as("run with -Descrow.updateGolden=true to update %s", PAGE)
                .isEqualTo(expected);
    }

    private static String formatTables() {
        StringBuilder tables = new StringBuilder("\n| Request | Applies to | Rule | Why |\n|---|---|---|---|\n");
        for (OperationRule row : OperationRule.values()) {
            tables.append("| `POST %s` | %s | %s | %s |\n"
                    .formatted(
                            row.getType().getPath(),
                            row.getScope(),
                            row.getRule().getApiName(),
                            row.getReason()));
        }
        tables.append("\n| Rule | In a partitioned store |\n|---|---|\n");
        for (PartitionRule rule : PartitionRule.values()) {
            tables.append("| %s | %s |\n".formatted(rule.getApiName(), rule.getMeaning()));
        }
        return tables.append('\n').toString();
    }
}
