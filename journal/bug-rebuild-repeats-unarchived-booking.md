# A rebuild books a pending delivery line twice

- **Found:** by an independent tester, a model, on real processes. **Open.**
- **Symptom:** a store books a pending line of 500 units, and loses all disks when a shard has merged that booking, but no hub has archived it. After the rebuild, the
  balance is 1,000, and the audit passes.
- **Cause:** `PendingLineScanner` looks for resolutions only in the archive.
- **Failed attempt:** each report named its bookings, the shard kept them, and the restart point omitted their lines. In the simulator the balance was 500, but the history
  could never be pruned past the delivery: it showed a pending line that no store could book or discard.
- **Rejected by argument:** a discard in the booking's place would make a later salvage of the lost log take the booking back. Taking it back in the rebuild
  would compensate the units that are already sold.
- **Second attempt, not released:** the rebuild also appended each such booking to the history, and counted it as merged. Its review ended after the code freeze. On real
  processes with two shards, it passed rebuilds with and without disks, a late salvage, a retirement and an upgrade from 0.2.0. A booking reported below format version 3
  still repeated. After a later restore of the hubs from before the booking, the line stayed unbooked until another rebuild (-20 for 487, which is right without the
  attempt); the resync and the audit exited with 1. An archived booking is lost in the same way without the attempt.
- **Tests:** `UnarchivedBookingTest.rebuildDoesNotRepeatAMergedBooking`, an expected failure. `deliveryOfAnUnarchivedBookingCanBePruned` fails with the attempt.
