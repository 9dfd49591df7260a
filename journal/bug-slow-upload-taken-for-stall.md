# A slow upload of history was taken for a stalled gateway

- **Found by** a model, in a trace of [a busy store's heal at 64 kbit/s](bug-k9-slow-link.md).
- **Symptom.** The store left a gateway that was fetching its history at the link's full rate. The next gateway began the same block again, and its first
  window ended the lease.
- **Cause.** Only a fetch beyond the furthest one counted as progress, but a gateway fetches the first chunks of later blocks before the rest of the current one.
- **Fix.** `ArchiveStallDetector` keeps the furthest offset of each block.
- **Test.** `ArchiveStallDetectorTest`.
