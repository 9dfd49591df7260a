# N42: a retirement after a failed resync reported success

**Found by** an independent tester of the fixes, a model.

**How it showed.** A resync timed out after its fence, and the cut-off store was retired by force. A plain `store retire` then exited 0
with none of its 5 sales merged.

**Cause.** N15's fix took a fenced epoch as the sign of `retire --lost`, but a resync's fence leaves the same kind.

**Fix.** A store that was retired by force awaits its final report whatever its epoch.

**Cost.** A plain `store retire` after `--lost` timed out, until [N15](bug-n15-retire-after-force.md)'s second fix.

**Test.** `SessionTest.storeThatWasRetiredByForceAfterAFenceAwaitsItsFinalReport`.
