# The key of a gift card

A card's key was the first 62 bits of the SHA-256 of its code, and any text with that key spends the card. With a hub's disk
or backup that holds a million cards, about 2^42 hashes find one such text. The options were judged by argument.

| Option | Verdict |
|---|---|
| A wider key | Every table, report and block names a key by one `long`. |
| A slow hash | Costs each payment milliseconds on the event loop, and only multiplies the search. |
| A longer verifier beside the key | It would have to travel with every grant. |
| **HMAC under a secret that only stores have** | Chosen. No hub ever sees a code, so no hub needs the secret. Only requests with a code compute it. |

The secret cannot be rotated: the hubs cannot derive new keys without the codes.
