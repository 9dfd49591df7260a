# K15: a simulated throttle outlasted its fault

**Found by** the simulation: fault seeds 8100487 and 8100501 at a404ead3.

**Symptom.** Seed 8100487 broke P5: a hub node was not ready 60 s after all faults had ended.

**Cause.** The test was wrong. The simulator fixed a message's arrival time when it was queued, and later messages queued
behind it. A link throttled to 500 bytes a second therefore stayed blocked long after the fault, unlike a real one.

**Fix.** When a link becomes faster, `SimulatedNetwork` queues its waiting messages again at the new rate, in order, with
the same latencies and duplicates. No limit, workload or seed has changed, and a link is as slow as before during a fault.
With only this change, both seeds pass at a404ead3.

**Cost.** A seed with a throttle takes another course from the end of that throttle on.

**Test.** `SimulatorTest.aQueueDrainsInOrderAtTheNewRateWhenAThrottleEnds`.
