# C2: any till read a customer's gift-card code

- **Found by** an independent tester, a model.
- **Symptom.** A client with the store's token read `GET /v1/tills/7`, then that outcome, and paid with its `code`.
- **Cause.** The read returned the write's body. By reading, `GET /v1/logs/{name}/doubts` also returned whole commands, with codes.
- **Fix.** The read of an accepted issue omits the code, and the fields needed to replay it. The doubts omit the code.
- **Cost.** A till that has lost the response must repeat the write, and cannot read the code.
- **Left.** A replay must return the code, and tills share one token. A holder who guesses the request, or decodes it from the
  salvage endpoints' history blocks, gets the code. That request equals the till's own retry, byte for byte and in its token, so
  the store cannot refuse one and answer the other. The same token can issue a card of any amount. The options were judged by argument:
  - A credential for each till, or a required secret in the request, breaks every released till.
  - A secret that `TillClient` adds makes a retry after a restart a conflict.
  - A time limit on replays loses the card of a till that retries late, and a limit on wrong guesses allows the first one.
- **Failed attempt.** A prototype refused every replay of an issue after one mismatching request. It passed the guessing test, but a
  client that read the request from `GET /v1/logs/current` still got the code without a mismatch, as a correct first guess would. It also
  let any client's conflict withhold the code of a paid card from the till's own retry, which the till guide promises for 7 days. The
  released salvage reads those pages with the till token, so they cannot be closed to it.
- **Tests.** `HubDecisionTest.aReadOfAGiftCardIssueRevealsNeitherItsCodeNorItsRequest`, `DoubtsTest`, and
  `aRetryOfAnIssueGetsItsCodeAfterAnotherClientsConflict`, which the prototype failed. `anotherClientThatGuessesAnIssuesAmountGetsNoCode`
  and `anotherClientThatReadsAnIssueFromTheLogGetsNoCode` are expected to fail.
