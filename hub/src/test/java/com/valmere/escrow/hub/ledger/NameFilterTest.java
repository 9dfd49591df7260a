package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NameFilterTest {
    @ParameterizedTest
    @CsvSource({
        "WEISSBROT, Weißbrot, true",
        "weißbrot, WEIẞBROT, true",
        "ΣΟΥΣ, ΣΟΥΣΑΜΙ, true",
        "İNCİR, İncir, true",
        "incir, İncir, true",
        "FINDIK, Fındık, true",
        "crème CAFÉ, Café crème, true",
        "crème, Cre\u0300me caramel, true",
        "incir, I\u0307ncir, true",
        "WEISS KÄSE, Weißbrot, false"
    })
    void caseIsIgnoredInEveryScript(String text, String name, boolean isExpectedToMatch) {
        assertThat(NameFilter.ofText(text).acceptsName(name)).isEqualTo(isExpectedToMatch);
    }
}
