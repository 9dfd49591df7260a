package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BusinessDatesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"2028-02-29", "20270131", "31.01.2027", "1/31/2027", "31/01/27", "2027-01-31T06:00:00Z", ""})
    void acceptsADayOfTheCalendar(String text) {
        assertThat(BusinessDates.isValid(text)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "31/02/banana",
                "2027-02-29",
                "20271301",
                "31/02/2027",
                "13/13/2027",
                "2027-01",
                "today",
                "31-Feb-2027",
                "Jan 32, 2027",
                "2027-366",
                "999999",
                "2027-02-30 00:00:00"
            })
    void rejectsAnyOtherText(String text) {
        assertThat(BusinessDates.isValid(text)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-31 00:00:00          | 2027-01-31
            2027-01-31T23:59:59.5+01:00  | 2027-01-31
            2027-031                     | 2027-01-31
            2027-W04-7                   | 2027-01-31
            20270131235959               | 2027-01-31
            2027年1月31日                  | 2027-01-31
            1/31/2027 9:05 PM            | 1/31/2027
            31. 1. 2027                  | 31. 1. 2027
            270131                       | 270131
            31012027                     | 31012027
            31-Jan-2027                  | 31-Jan-2027
            Sun, Jan 31, 2027            | Sun, Jan 31, 2027
            31. März 2027                | 31. März 2027
            Sun Jan 31 00:00:00 UTC 2027 | Sun Jan 31 UTC 2027
            46418                        | 46418
            """)
    void anySpellingOfADayIsValidAndHasItsTotals(String text, String expectedDate) {
        assertThat(BusinessDates.isValid(text)).isTrue();
        assertThat(BusinessDates.normalizeDate(text)).contains(expectedDate);
        assertThat(BusinessDates.normalizeDate(expectedDate)).contains(expectedDate);
    }
}
