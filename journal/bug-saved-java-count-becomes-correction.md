# A saved Java count became a correction

- **Found by** an independent tester, a model.
- **Symptom.** A till saved `Count.ofNewCount` with Jackson, and sent what it read back. Counts of 30 and 20, with 100 unlocated, left 100 instead of 90.
- **Cause.** `isNew` had `@JsonIgnore` to keep it out of the request's body, so no saved form had it. A `Request` could not be read back at all,
  although the guide says to save one.
- **Fix.** The saved form has `isNew` and `@type`, and `encodeRequest` removes both. The type is optional for a concrete class, so the JSON of 0.4.0 loads.
- **Rejected:** the type annotation on `Request.operation`. It would override the mix-in with which a till may have saved requests under 0.4.0.
- **Limit.** A new count that 0.4.0 saved has lost the flag.
- **Test.** `SavedRequestTest`, with every operation.
