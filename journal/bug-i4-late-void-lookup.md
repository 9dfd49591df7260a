# I4: the lookup of a late void answered 404

**Found by** an independent tester, a model.

**How it showed.** A store that had been switched off for 10 days accepted a void, and the hub did not find it.

**Cause.** `OperationScanner.findVoid` stopped after 8 days of recorded time, which does not bound the age of an
outcome.

**Fix.** It searches to the end of the history.

**Cost.** The lookup for an old sale without a void decodes all later history of its store. This was not measured.

**Test.** `CompleteReadTest.voidIsFoundHoweverLateItWasRecorded`.
