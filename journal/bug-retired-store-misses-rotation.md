# A store that was retired by force missed an authority rotation

- **Found by** a model that read the code.
- **Symptom.** No command issued the store credentials of the new authority, so it could not reconnect and report its last sales.
- **Cause.** `store retire --force` removes its nodes from `deployment.json`, which the rotations and `host export` read.
- **Fix.** `unreported-stores.json` keeps the nodes while the hubs await the final report. A later plain or `--lost` retirement removes them.
- **Limit.** A store that shares a host with a deployed node is left out, because that host may have been reused. Its disks can be given to `--lost --from`.
- **Tests.** `CredentialRotationTest.retiredStoreFollowsAnAuthorityRotationUntilItsFinalReport`.
