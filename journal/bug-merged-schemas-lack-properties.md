# Generated clients dropped `uncertain_adjustment` and an outcome's `amount`

- **Found by** an independent tester, a model. The new test found `amount`.
- **Symptom.** A generated client's `getItem` omitted `uncertain_adjustment`. A validator rejected a negative `parked_points`.
- **Cause.** The [merged schemas](bug-j2-generated-clients.md) repeat the properties of their branches, and the tests saw only
  the fields of sample responses. `parked_points` had a minimum of 0, although a return reverses points.
- **Fix.** `Outcome` and `StoreOrHubItem` have every property of their branches, and `parked_points` has no minimum.
- **Tests.** `OpenApiTest.everyMergedSchemaHasThePropertiesOfItsBranches` and `negativeParkedPointsMatchTheSchema`. Other bounds are checked only
  against sample responses.
