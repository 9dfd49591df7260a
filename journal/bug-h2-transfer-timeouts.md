# H2: a transfer never finishes on a slow link

**Found by** an independent tester, a model. The other causes were found by reading the other transfers, and on slower links.

**Symptom.** At 1 Mbit/s a hub never got a block of 700 KB, and at 3 Mbit/s a replaced hub never became ready.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| `FetchWindow` lengthened its timeout of 3 s only after a success. | Each timeout doubles that of the same fetch, up to an hour. One value for the source would be reset by any small block. | `ArchiveReplicationTest`: `replicatesBlocksThatTakeLongerThanTheInitialTimeout`, `uploadsChunksThatTakeLongerThanTheInitialTimeout` |
| A store repeated its allowance request 2 s after each part of a response, and each request queued 256 KiB. At 64 kbit/s, 100,000 accounts had not arrived after 600 s. | `Subscription` waits three times the last interval between parts, and `PageServer` ignores a repeated request until the first part can have arrived at 32 kbit/s. | `AllowanceReplicaTest.aSlowLinkCarriesEachPageOnce`, at two more rates |
| A receiver was silent until a frame of 16 KiB was complete, so its sender took a slow link for a stalled one. | `Connection` also acknowledges input that completes no frame, every 250 ms. | `PeerNetworkTest.answersWhileASlowLinkDeliversOneFrame` |
| Each node of a store began a handshake with each hub twice a second. At 64 kbit/s a store had not reconnected 150 s after a heal. | `Dialer` waits 4 s after an attempt whose TCP connection is established. That store then reconnected and uploaded its history. | `PeerNetworkTest.spacesHandshakesThatGetNoAnswer` |

**Cost.** A block that timed out crosses the link again for each doubling. A lost response with allowances is repeated
after up to 16 s instead of 8 s, and the lost end of one after up to 30 s instead of 2 s, unless the gateway changes. A handshake that a cut interrupts delays
the next attempt by up to 4 s.

**At 32 kbit/s,** which was [fixed later](bug-k9-slow-link.md). With real processes at 32 kbit/s, a store with 400 sales had not reconnected 150 s after a heal, with all
four fixes. Its log shows that its connections keep stalling. The likely cause, not confirmed, is that its connections to
the three hubs share the link's queue, so that a ping waits longer than the fixed 600 ms of `StallDetector`.

**Attempt.** With a stall timeout of 12 s on store links, that store reconnected and its 400 sales were merged. But its session
expired again, and nothing was archived in 150 s. The change would also delay the redial after every cut, and was not kept.
