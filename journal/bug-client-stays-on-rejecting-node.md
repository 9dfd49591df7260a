# A till stayed on a node that rejected its token

- **Found by** an independent tester, a model.
- **Symptom.** One node had missed a token rotation. After a pause of the leader, 30 of 30 sales threw `unauthenticated`.
- **Cause.** `TillClient` and the example till took a 401 as final, and kept its node as the preferred one.
- **Fix.** A 401, a 403 or a write's 404 is final only once every node has given one.
- **Cost and limits.** While a node is down, a wrong token gives `Unknown` after the timeout. Two tests whose first node dropped every
  connection now drop only the first, and assert the same.
- **Tests.** `TillClientTest.nodesThatRejectTheTokenOrThePathAreSkipped` and `tokenThatAllNodesRejectIsAnException`.
