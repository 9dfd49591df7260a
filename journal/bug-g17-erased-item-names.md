# G17: a salvage erased the names of new items

**Found by** an independent tester, a model.

**Symptom.** Items that were created while `store salvage` ran lost their names, although no hub had been restored.

**Cause.** `CatalogRecovery` listed the hubs' items, then the stores', and created the difference with an empty name. An item that was
created between the two reads was in that difference.

**Fix.** If there is a difference, it lists the hubs' items again, and creates only those that are still missing. A store gets an
item from a hub, so the second listing has every item that no restore has lost.

**Test.** `SalvageInputTest.itemThatIsCreatedDuringTheComparisonKeepsItsName`.
