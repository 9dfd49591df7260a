# Write-offs take other stores' goods

**Found by** a reviewer (a model), from the gaps that [the write-off's limit](write-off-limit.md) had left.

**Symptom.** Two stores wrote off the same 10 unlocated units at once, and both got 201, which took 10 units of a third store from the balance. A cut-off
store wrote off the margin of an item that it had only ever sold.

**Cause.** The store's read of the unlocated stock reserved nothing. In a cut, the store could not tell a share of unlocated stock from a margin.

**Fix.**

- The read is now a command of the shard, which holds the units until it has merged the write-off (`UnlocatedHolds`). A hold ends after 10 s, unless its store is cut off.
- Each directive that changes the slice of an uncounted item says how much is unlocated, if the slice exceeds that (`Directive.unlocated_caps`). The shard fills it in
  when it sends the directive, so it keeps no state, and a restore or a rebuild needs no repair.

| Option | Why not |
|---|---|
| Refuse every write-off of an uncounted item in a cut | A chain that imports only products could write off nothing in a cut, which the manual allows. |
| Only the exclusive part may be written off | Up to five lines of a margin are exclusive. |
| Book the excess as an open find | It needs no message, but a typing error gets 201, and the feed and the found limit would change. |
| Hold the units in the leader's memory | An election would lose the holds of stores that were cut off meanwhile. |

**Tests.** `UnlocatedWriteOffTest`.

**Cost.** Each line beyond a store's record commits one command at its shard instead of a read. A write-off that another line makes the store refuse keeps
others from its units for 10 s. The shard reads an item's row and cell for each slice that it sends. None of these was measured.

**What remains.** A cap is as old as the slice's last change, and several cut-off stores can each use it. Stores of 0.4.0 take no hold and know no cap.
