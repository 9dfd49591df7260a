# Hedges stalled a read on a slow link

- **Found by** an independent tester, a model.
- **Symptom.** A statement that needs 2 s at 3 Mbit/s failed every call of 10 s. So did a feed page of 12 s, with 30 s.
- **Cause.** The Java clients hedged while a body was arriving, without a limit. The copies shared the link, so none ended.
- **Fix.** While a body with status 200 is arriving, each other node is asked once. A download that is not ahead after 500 ms is cancelled. After 2 s
  without a byte, hedging resumes. No write has that status, and the first hedges are unchanged, so a till fails over as before.
- **Rejected:** no hedge while bytes arrive. The slow link may be one hub's, and the client would stay there.
- **Cost.** On a slow link the response of each other node shares it until the next hedge, so a longer list of URLs needs more time. With three URLs, pages of 7 s
  within a timeout of 10 s, and of 24 s within 30 s, arrive. With nine, one of 3 s within 10 s does.
- **Tests.** `TillClientTest.onlyOneDownloadContinues`. `fastNodeOvertakesABodyThatIsArriving` and `bodyThatStallsIsRequestedAgain` guard the failover.
