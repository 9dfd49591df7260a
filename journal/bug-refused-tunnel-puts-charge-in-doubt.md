# A proxy's refusal of the tunnel put a charge in doubt

**Found by** a tester (a model). A proxy answered `CONNECT` with 502. The charge became `in_doubt`, although no byte had reached the supplier.

**Cause.** The HTTP client returns the proxy's response like the receiver's.

**Fix.** A response that precedes the body's last byte counts as not sent, so the charge is retried.

**Test.** `refused_tunnel_puts_charge_in_doubt.py`.
