# N49: void after flap hides blocked sale

- **Found by** an independent tester, a model.
- **Symptom.** A store voids a merged sale in a cut that began within 30 s of a heal. The void hides a later sale of a blocked
  item.
- **Cause,** by reading. Reversals.isInPresentCut compares with Session.getMergedPosition, which ProgressRecorder commits only
  every 30 s. The merged sale counts as part of this cut, so its void offsets the new sale.
- **Fix.** None yet.
- **Test.** `void_after_flap_hides_blocked_sale.py`, which is expected to fail.
