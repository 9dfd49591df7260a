# Certificates that expire without stopping a store

Two nodes of a store were restarted with their clocks 1,830 days ahead. They refused each other's certificates, the store
had no quorum, and its tills stopped. Five years without a renewal would do the same to every store on one day.

## Who checks a date

| Option | Verdict |
|---|---|
| No expiry anywhere | A discarded machine's key would reach the hubs for ever, unless someone revoked it. |
| Check at the hubs' time, as a store last heard it | A store that restarts in a cut has none, and a real expiry still stops it. |
| Nodes of one store ignore dates; the rest stays | Passes the reproduction, whose tills use HTTP on loopback. Real tills use HTTPS, and their libraries would refuse the node. A wrong clock would also cut the store off, so nothing could measure it. |
| Only hubs and their clients use a clock | Chosen. |

A till's library cannot be changed, so a store's certificate has `notAfter` in 9999. A second certificate for HTTPS was the
first idea. It needs a new field in `credentials.json`, which a 0.1.0 node refuses: a revocation during an upgrade would leave
the older nodes unable to restart. The expiry therefore moved into `privateKeyUsagePeriod`, and the file is unchanged.

A store still refuses an old hub key without a clock: its own certificate's issue time is a signed lower bound of the
present, and each extension advances it.

The cost: an unrevoked old key of a store node works inside that store's network for ever, and a 0.1.0 hub does not see
the expiry of a new store certificate.

## Renewal without the authority's key on a node

| Option | Verdict |
|---|---|
| An intermediate authority at the hubs | A stolen hub could issue any identity, at any generation, which defeats revocation. |
| Certificates for later years, issued in advance | The same as no expiry, because the thief has them too. |
| A timer that renews the keys and copies 5,400 files | Needs unattended root access to every host. |
| Sign whatever key a node presents | Would keep a replaced key alive. |
| Sign the key in the operator's directory again, and send only the certificate | Chosen. Nothing secret travels, and the node verifies the signature itself. |

The node keeps the result in a file of its own. Rewriting `credentials.json` could overwrite a revocation that is being copied.
