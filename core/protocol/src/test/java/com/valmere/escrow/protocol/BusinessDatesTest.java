package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BusinessDatesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"2028-02-29", "20270131", "31.01.2027", "1/31/2027", "31/01/27", "2027-01-31T06:00:00Z", ""})
    void acceptsADayOfTheCalendar(String text) {
        assertThat(BusinessDates.isValid(text)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"31/02/banana", "2027-02-29", "20271301", "31/02/2027", "13/13/2027", "2027-01", "today"})
    void rejectsAnyOtherText(String text) {
        assertThat(BusinessDates.isValid(text)).isFalse();
    }
}
