# A till's spelling of a date stopped its sales after the upgrade

**Found by** a tester (a model). Release 0.3.0 took any text as `business_date`, and 0.4.0 announced a 400 only for an impossible date.

**How it showed.** Sales with `2027-01-31 00:00:00`, `31-Jan-2027`, `Jan 31, 2027`, `270131`, `2027-031` or `31. 1. 2027` got 400.

**Cause.** `BusinessDates` had a list of whole spellings, and refused all others.

**Fix.** It drops a time of day, takes the numbers whatever separates them, and accepts the text if any usual order of them is a real day. A word before or between
a day and a year stands for the month, in any language. The totals list such a date as it was sent. Text that names no day, such as `today`, still gets 400.

**Test.** `BusinessDatesTest.anySpellingOfADayIsValidAndHasItsTotals`.

**Cost.** An impossible day of a month whose name is not English is accepted. An operation of 0.3.0 with one of these spellings now counts for that date, and not for
the UTC date of its record.
