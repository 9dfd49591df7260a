# Refunds that the store cannot check

A return may refund points and a gift card. The store checks that against the original if it holds it. It does not hold another
store's sale, or one whose outcome has expired. The options for those were judged by argument.

| Option | Verdict |
|---|---|
| Refuse | A shopper could not get money back at another store, or after a week. |
| Ask the hub first | Fails in a cut. Two stores would also race, unless the shard kept refunded totals for every sale. |
| **Accept, keep the refund out of the slice, and let the hubs list any excess** | Chosen. A cut-off store cannot spend what it could not check, and an excess is listed as soon as it is merged. |

An excess refund is credited, and can be spent before an operator acts on the discrepancy.

Two cases needed more than new fields. Returns of a pruned sale were not checked, which would have hidden any refund that named
an old sequence; those are now listed. A refund to a code that was never issued creates a parked card, which nobody can spend.
The audit waited for that card's issue for ever, and now compares it like a parked account.
