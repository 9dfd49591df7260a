# A correction left a part of an overrun without a compensation

- **Found by** the simulation's disaster seed 5550209, at f789a6db.
- **Symptom.** A cut-off store sells 24 of 18 units and counts 2, so 4 are compensated. After a correction to 0, the debt was 6, but only 4 were compensated.
- **Cause.** `Counts.releaseWithheldGains` added the compensation to the count's prior debt, but not to its prior compensated total. The correction
  then counted it again as a later compensation.
- **Fix.** It raises both. Format version 3.
- **Test.** `CountCorrectionTest.aCorrectionCompensatesThePartOfAnOverrunThatTheMistypedCountEnded`.
