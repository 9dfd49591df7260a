# Hedges stalled a read on a slow link

- **Found by** an independent tester, a model.
- **Symptom.** A statement that needs 2 s at 3 Mbit/s failed every call of 10 s. So did a feed page of 12 s, with 30 s.
- **Cause.** The Java clients hedged while a body was arriving, without a limit. The copies shared the link, so none ended.
- **Fix.** While a body with status 200 is arriving, each other node is asked once. A download that is not ahead after 500 ms is cancelled. After 2 s
  without a byte, hedging resumes. No write has that status, and the first hedges are unchanged, so a till fails over as before.
- **Rejected:** no hedge while bytes arrive. The slow link may be one hub's, and the client would stay there.
- **Cost.** On a slow link each other node's response shares it until the next hedge delay.
- **Tests.** `TillClientTest.onlyOneDownloadContinues`. `fastNodeOvertakesABodyThatIsArriving` and `bodyThatStallsIsRequestedAgain` guard the failover.
