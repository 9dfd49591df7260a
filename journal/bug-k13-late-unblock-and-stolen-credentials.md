# K13: a late unblock, and what stolen credentials allow

Found by reading the documented limits. **Open.**

| Bug | Why it stays | Test, expected to fail |
|---|---|---|
| A proxy delivers an abandoned unblock after a later block. | It equals a new unblock. Only the client knows the order, and requiring `If-Match` breaks released clients. | `LateWriteTest.unblockThatAProxyDeliversLateLosesToALaterBlock` |
| Tills trust a revoked store's certificate, for that node's host name. | A till validates with `ca.pem` alone, which only a new authority changes. A short validity would stop the tills of a cut-off store. | `CredentialRotationTest.httpsClientRejectsTheCertificateOfARevokedStore` |
| A store's credentials and a hub's data allow a search for card codes. | Every store must derive any card's key in a cut, so it has the secret. A new secret would change the key of every card. | `CredentialRotationTest.credentialsOfARevokedStoreCannotTestAGiftCardCode` |

## The arguments in full

**The late unblock.** In one history a client sends an unblock, a proxy holds it, the client blocks the item, and the proxy delivers the unblock. In
the other, the client blocks and then unblocks. The hubs receive the same bytes at the same times, and the released API requires the second
history's unblock to apply. A node could reject the requests that it reads after a pause of its own. That would pass the test, which delays the request
by a pause, and leave the delay in a proxy unfixed.

**The certificate.** A till's verdict depends on the presented chain, `ca.pem` and its clock. A revocation changes none of them, and the thief
presents the chain, so no node takes part. Only an expiry or a change at the till can end the trust. An expiry needs renewals from outside the store,
so it also stops an honest store in a cut of that length.

Version 4 looked at the other means again:

| Means | Verdict |
|---|---|
| Short-lived certificates | A thief and a store in a long cut present the same expired certificate. A till that rejects the first stops selling in the second. |
| A revocation list | Existing authorities lack the key usage `cRLSign`, serial numbers were never recorded, and each till would have to load the list. |
| An intermediate authority for each store | Existing authorities have a path length of 0, and each till would need another file, as it does after `rotate-authority`. |

The commands are in another position than a till: with `--dir` they have `secrets.json`, and so the revocations. They trusted a revoked certificate too, and would have
sent its holder the new till token. They now reject it (`RevokedCertificateTest`).

**The client secret.** `new GiftCardIssue(amount)` of the Java client cannot draw a secret: the released client promises that an equal request from any
process is a retry, and all that two processes share is the till token, which the thief has. It is deprecated for `withRandomSecret`. No client of this
project unblocks an item or discards a pending delivery.

**The card codes.** A cut-off store must map a code to its key, so its disk has all that this takes. A thief of that disk and of a hub's data can
repeat the mapping offline, and no later rotation changes those copies. For hub data that is stolen *after* the revocation, a fix is possible: hash each
existing key again with a new secret, which needs no codes. It moves cards between shards, and must rewrite the keys in every store's log and
slices, the archive and the backups, while cut-off stores still report old keys. That migration was not attempted. With 62-bit keys, a search takes about
2^62 HMACs divided by the number of funded cards.

## Failed attempt: a new gift-card secret

A prototype drew a new secret in `revoke-store`, and `credentialsOfARevokedStoreCannotTestAGiftCardCode` passed. On real processes, another store then
did not restart, because a data directory's chain id depends on the secret. With that file removed, a payment with an existing, funded card got 409
`insufficient_funds`. The prototype was discarded: a new secret needs the migration above.
