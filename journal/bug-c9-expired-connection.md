# C9: an expired store stayed connected

- **Found by** an independent tester, a model.
- **Symptom.** 60 s after its certificates had expired, a store was connected and issued a gift card.
- **Cause.** `PeerNetwork` checked a certificate only at a connect or a reload.
- **Fix.** It also checks the expiry of every open connection every 5 s.
- **Cost.** One date is parsed for each connection in each check; not measured.
- **Test.** `PeerNetworkTest.closesAnOpenConnectionOnceItsCertificateHasExpired`.
