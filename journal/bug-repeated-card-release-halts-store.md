# A release that named a card twice halted a store

A tester (a model) found it once in a soak, after two nodes of a store had been restarted. No release had it.

**Symptom.** All three nodes halted, also at each restart: "the exclusive part of key ... would fall to -48".

**Cause.** A new leader submitted a partition and then the release of an idle card, which so had no effect. A scan queued the card before that command was applied, and its
completion queued it again. The next command named the card twice, and `Releases.releaseGiftCards` checks all keys before it applies any.

**Fix.** `GiftCardReleaser` queues keys in a set. The leader must not repeat a key, because a follower of 0.4.0 would halt too.

**Test.** `GiftCardReleaseTest`. Four outages in the simulation missed the window, which is one commit long.
