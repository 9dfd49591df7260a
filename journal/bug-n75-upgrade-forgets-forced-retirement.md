# N75: an upgrade from 0.1.0 forgot a forced retirement

- **Found by** an independent tester, a model.
- **Symptom.** 0.1.0 had retired a cut-off store by force. After the upgrade, the audit passed without its 20 sales.
- **Cause.** The state of version 1 does not record whether a retirement was forced.
- **Fix.** The step from version 1 to 3 assumes that for every retired store that is not connected.
- **Cost.** The audit also names stores that 0.1.0 retired normally, until `store retire --lost` is run once for each. A chain that went
  through 0.2.0 has a flag that is false for all of them, and stays so.
- **Test.** `Version1UpgradeTest.storeThatVersion1RetiredByForceAwaitsItsFinalReport`.
