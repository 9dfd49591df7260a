# `--from` refused a disk that could prove its chain

**Found by** a model, on rerunning the tester's scenario `release_gap_salvaged_twice`.

**Symptom.** `store salvage --from` exited 1 for the chain's own disks from 0.1.0, and asked for `--assume-same-chain`. The released runbook
has no such option.

**Cause.** Without a `chain-id` file, the fix of [G14](bug-g14-wrong-salvage-directory.md) accepted only a disk that shares an operation with
the history. That store had uploaded none.

**Fix.** In every release, the record of a gift-card issue has the code and its key, which is 62 bits of an HMAC with the chain's secret. A disk
is now accepted if one of its logs has such records, and this chain's secret maps each of their codes to its key. `chain-id` is a hash of the same secret.

**Rejected.** Matching a supplier charge's identity and amount, or the positions and times of a gap: a test chain that replays real traffic
would match too.

**Cost and limits.** One more scan of such a disk. A disk with neither a gift-card issue nor a shared operation still needs the option.

**Test.** `regressions/from_refuses_own_gift_card.py`, which also checks that another chain's card proves nothing. The tester's scenario passes
with the released command.
