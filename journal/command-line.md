# The launcher and the imports

All figures are single runs on a shared 32-core VM at a load average of 45 to 70, so CPU time says more than wall time.

## Building from a checkout

A JVM opens its jars lazily, so rebuilding in `target/` breaks the nodes that run. It also races with a `mvn verify` in
the same checkout, and a `-Dquick` build there leaves classes that the linter then skips. So `bin/escrow` compiles a copy
of the sources into a directory named by their checksum. The checksum takes 0.04 s, and unlike modification times it
survives a copy of the checkout. The cost is that a build is never incremental, and is not shared with Maven's.

## The start of a short command

`cluster heal` does almost nothing, and took about 2 s of CPU.

| Change | CPU, s | Kept |
|---|---|---|
| None | 1.9 to 2.1 | |
| An AOT cache from a training run | 1.5 to 1.6 | No: creating it took 11 s of CPU, before the first demo |
| The signed Bouncy Castle jars last on the class path | 2.1 to 2.6 | No gain |
| No optimizing compiler | 1.2 to 1.4 | Yes, for the commands that only wait |

The AOT cache was expected to remove most of the time. It cannot hold picocli, whose classes have an old class-file
version, and picocli's reading of annotations is the largest part. The command now builds only the subcommand that was
named; that gain was within the noise of these runs.

A dynamic class data archive, which does hold picocli, was measured later: 5 runs each on 10 shared cores.

| Command | Wall, s | With the archive | CPU, s | With the archive |
|---|---|---|---|---|
| `cluster status` | 2.0 | 1.1 | 3.3 | 2.3 |
| `import` of 4 rows | 2.3 | 1.9 | 2.5 | 2.1 |
| `--help` | 0.7 | 0.9 | 1.4 | 1.4 |

It helps only the command that it was recorded from, and needs a writable cache with a lock, so it was not kept. The
serial collector without the counters file gained nothing.

## Large chains

`cluster status` of 1,800 stores, with 900 nodes that accept a connection and never answer, took 47 s: 64 probes at a
time, each waiting 3 s. With 256 it takes 15 s. More were not tried, because TLS handshakes on a small machine would then
use up the probes' timeout.

`host export` took one host, so distributing a credential change to 5,403 hosts was 5,403 JVM starts, and each copy of
`deployment.json` had 1.4 MB. One command now writes all hosts in 8 s and 170 MB, each with only the hubs and its own stores.

## Imports

An invalid row must change nothing. The hub could stage an import and commit it, but that needs a transaction across
shards and 12 million rows of staged state. The command instead validates the whole file first, and the ledger skips the
rows that it has, so a failed upload is completed by repeating it. The rows stay in memory as primitive columns; reading
the file twice would fail for a pipe, and for a file that changes in between.

With 12 stores, 4 shards, a 20 ms round trip and all 48 nodes on that machine:

| File | Validation | Whole import, until the stores hold their slices |
|---|---|---|
| 400,000 products | | 16 s |
| 12 million accounts | 18 s | 49 s |

A third of the validation is cache misses in the table that finds duplicates. Sorting would avoid them; the import is
within its goal of two minutes, so that was not tried.

169 variants of three sample files, as spreadsheets and people save them, gave no silent misreading. Two findings came
from elsewhere. The CSV export writes a barcode as `'4006381333931`, which would have been imported as another sku. And
refusing `1.250` as ambiguous is right for stock, but refused every demand file written with three decimals; in a
comma-separated file, demand now reads the period as a decimal mark.

A second run found one ordinary form that was refused: exponents, which pandas writes for a small demand rate. An exponent
is now read if it states every digit down to the units, so `2.5E-01` and `1.234E+03` are read and `1.2E+06` is not.
