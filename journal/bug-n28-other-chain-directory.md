# N28: a node adopted another chain's data directory

- **Found by** an independent tester, a model.
- **Symptom.** A replacement machine still had a pilot chain's data directory. The node started, and preserved that log as a fork.
  `store salvage` then merged the pilot's 5 sales (930 units for 980) and sent its supplier charge.
- **Cause.** A node wrote `chain-id`, but only `--from` compared it.
- **Fix.** `NodeMain` compares the file before it opens the directory, and refuses to start on a mismatch.
- **Cost and limits.** One file read at startup. A directory without the file, from an earlier release or a hub node, is not checked.
- **Test.** `SalvageInputTest.nodeRefusesDirectoryOfAnotherChain`.
