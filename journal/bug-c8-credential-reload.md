# C8: a failed reload of the credentials was never retried

- **Found by** an independent tester, a model.
- **Symptom.** A new `credentials.json` was unreadable for three seconds, as before a `chown`. The retired token kept working,
  and the new one got 401.
- **Cause.** `CredentialsFile` took the file's version as loaded before the load, and that version ignored owner and mode.
- **Fix.** A failed load is retried every second, and logged once. The version uses the status change time, which also covers
  `certificate.json`, whose errors do not fail a load.
- **Cost.** One read a second while the file is invalid.
- **Test.** `NodeProcessTest.reloadsAFileThatIsRepairedWithoutANewSizeOrModificationTime`.
