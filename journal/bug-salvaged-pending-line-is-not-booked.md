# A salvaged delivery's pending line is never booked

- **Found by** a model, in disaster seed 410236 of the simulation.
- **Symptom.** A store's archives forked, and its salvage was interrupted and repeated. The history then had a salvaged delivery with a pending line of 12 units,
  but the store listed no pending line, and booked none when the item was created.
- **Open.** The cause is not traced, and no fix was attempted. It is unknown whether the interruption is needed.
- **Test.** None. The seed's schedule changes with the code, so it cannot serve as an expected failure.
