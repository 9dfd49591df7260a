# Many pruned pickups made a salvage list later ones

- **Found by** a model, in the [review of the limits](limits-review.md).
- **Symptom.** By reading, and in a unit test: once 65,536 pickups are pruned, a salvage lists the voids of new pickups as `pruned_history`, and exits 1.
- **Cause.** A pruned block keeps identities as ranges, and fills the oldest holes beyond that number. The sequences of these voids are hashes, so each is a hole, and the ranges soon cover most hashes.
- **Fix.** Such a void can be pruned only if its order is pruned and was closed.
- **Test.** `PrunedRequestsTest`.
- **Cost.** None. These hashes still use up the holes, so refused sequences of other tills count as pruned sooner. A salvage then lists a request that reuses one, and loses nothing.
