# The outbox

## Problem

A supplier charge must run exactly once, but the ledger and the supplier share no transaction. After a lost reply or
a leader's crash, nobody in the chain knows whether the charge ran. Only the receiver's deduplication can turn "at
least once" into "exactly once", and not every receiver has it.

## Options

| Option | Raft commands per attempt | Why it was or was not chosen |
|---|---|---|
| Send, then commit the result | 1 | A new leader cannot tell "never sent" from "sent, reply lost". Safe only if the receiver remembers keys for ever. |
| Commit "attempt open" first, but only for receivers that cannot deduplicate | 1 or 2 | Two code paths, and a key's expiry needs a durable time of the first attempt anyway. |
| **Commit before every attempt** | 2 | One path. The compare-and-set on the action's revision also fences a deposed leader. |

The extra commit costs one hub round trip (25 ms) per attempt. These options were compared by argument, not measured.

The price of "at most once" is false doubt: a leader that dies between the commit and the send leaves an action
`in_doubt` that never left. `OutboxTest` cuts the leader's power six times during 600 charges to a receiver without
deduplication, and checks that none is sent twice and that each ends `done` or `in_doubt`.

## Details that are easy to get wrong

- **A 4xx after a lost reply is `in_doubt`, not `failed`.** A 422 says nothing about the
  earlier attempt, and an operator who reads `failed` would pay by hand.
- **A refused connection closes only its own attempt.** Otherwise a supplier that is down for hours would put every
  charge in doubt, or an outage would erase the doubt of an earlier timeout.
- **409 is retried.** Idempotent receivers use it for "the first request with this key is still running".
- **The key derives from the store's record**, not from the action's id. A ledger restored from a backup merges the
  charge again under another id, and must send the same key.
- **The HTTP client must not retry by itself.** `StubSupplierTest` drops a reply on a reused connection, where
  clients commonly do, and counts the requests.
- **A limit on concurrency is itself head-of-line blocking.** With one pool, 64 actions that hang for 10 s each and are
  retried for ever would occupy it for ever. Retries may take only half of it, and are ordered by due time, since id
  order would starve the later ones. A burst of new actions that all hang still delays those behind it, by 10 s for
  every 32 to 64.

Backoff is soft state: a new leader tries every pending action at once, which costs one early attempt each.
Only `Retry-After` is committed, so that an election does not shorten it.

## Classifying a result

The first two points concern the JDK's client, which [has been replaced](bug-f3-http-client.md).

A list of exception types took a failed TLS handshake and a 200 with a truncated body for lost replies, and a 401 failed
the whole backlog.

- **Not sent means that the client never took the body.** A failure also withholds the body, so it cannot leave afterwards.
- **A wrong guess: that covers every failed handshake.** The JDK's client took the body in 500 of 500 handshakes that the
  server closed, and in 3 of 500 that it answered in plaintext, where it also wrapped the exception. The sender therefore
  searches the causes for a handshake failure too.
- **A refused credential pauses the receiver.** Ordinary retries would present it 10,000 times in 10 s. New actions get the
  probes first, because the 401 may concern one action.
- **A 403 is held only with a challenge.** Otherwise it may be a decision about the charge, and no operator can resolve a
  pending action.
- **A 503 stays ambiguous, even with `Retry-After`.** A proxy can send it after the receiver has run the request.
