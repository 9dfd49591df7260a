# Open: a charge runs twice after its store and the hubs lose it

- **Found by** disaster seed 7149.
- **Symptom.** A charge runs. Its store is rolled back, and the hubs are restored, both from before it. After the resync, the store
  accepts the till's retry as new, and a supplier that cannot deduplicate receives the same key again.
- **Cause.** No copy survives. The charge runs at 4 s. Its store is rolled back to 3.9 s, and at 28 s two hubs get an earlier backup and
  the third is wiped. No disk is kept. The simulated tills repeat no lost operation, but this retry began before the restore, while the
  store was stopped, and stayed open until the resync.
- **No fix is possible.** The disks and the request equal those of a run in which the first request never reached the store, and in that
  run the charge must be sent. Only the supplier can tell the two apart, by the key. The model is unchanged, so it rejects such seeds.
- **Test.** `RestoreOutageTest.chargeRetriedAfterARollbackAndARestoreRunsOnce`, expected to fail.
- **Review.** An independent model reviewed the seed's replacement. The seed's trace shows the store and the hubs both reverting to
  before the charge, and this test fails on the intended assertion.
