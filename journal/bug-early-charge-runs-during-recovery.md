# A charge from the first seconds of a cut ran during the recovery

- **Found by** a model, by reading; reproduced on real processes.
- **Symptom.** A store accepted a supplier charge after its link had failed, with `mode: connected`. After the heal the supplier received it
  once, but 11 s before the store's recovery ended.
- **Cause.** A store releases a charge at once until its lease lapses, so the backlog's report carried it.
- **Rejected.** Waiting for the shard's session: that was `connected` for all of those 11 s. Queueing the charge again at the store, by argument: a
  rebuild assumes that the charges before a merged connected operation were reported, and could lose it.
- **Fix.** From format version 3, each report says whether its store is connected. While the last report says that it is not, the shard's leader
  sends none of that store's charges, unless the store is retiring. A new leader waits for a live session's next report.
- **Cost.** The store's earlier pending charges without an open attempt wait too, also through a second cut or the outage of another shard. `Report` has a new field.
- **Limit.** To the hubs, a charge that arrives in a connected store's report precedes the cut, so it runs at once. That happens if only the link
  to the store fails, or if the cut ends before the session expires. The flag is soft state: a leader that is elected during a second cut sends the
  merged charge.
- **Tests.** `UndetectedCutChargeTest`. Its `chargeWaitsThroughAnElectionInASecondCut` is expected to fail, and `chargeWaitsThroughASecondCut` is the
  control. The other two limits have no test.
