# A busy node never uploaded its earlier administrative actions

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** Under steady writes, a new repository never got the earlier segments, nor the old one the last lines of a full segment. A restore lost those actions, some writes got 503, and
  replaced objects were never deleted.
- **Cause.** Each step took the newest segment with new lines, and deleted only when none had any. A write waited only for its second entry, which can be in a later segment.
- **Fix.** Steps alternate between the two latest segments with a backlog, deletions run beside them, and a write waits for both entries.
- **Cost.** A write waits for one more upload while an earlier segment has a backlog.
- **Also.** `backup verify` began again at the first segment whenever the node merged its newest, and so never ended under steady writes. It now continues where it was.
- **Tests.** `ActionMirrorTest.aSegmentThatKeepsGrowingDelaysNoEarlierOne` and `aMergeDuringTheVerificationRepeatsNoEarlierSegment`.
