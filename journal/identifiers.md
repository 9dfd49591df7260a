# Identifiers as people scan, type and export them

`101446.0` was imported without an error, and the till's `101446` was then unknown. So was the UPC-E `04252614` of an
imported `042100005264`.

| Option | Result |
|---|---|
| Expand a UPC-E in `Skus.canonicalize` | Rejected. The canonical sku fixes an item's shard, so existing items would become unreachable. Also, an 8 digit sku may be an EAN-8 or an article number. |
| **Look a sku up as itself, and then under the other forms of its UPC** | Chosen for UPCs. No stored key changes, and a store's lookup of a known sku does no more work. At a hub the forms belong to different shards, so the API resolves them first. |
| The same for `.0` | Rejected. `1001.0` and `1001.1` can be variants of `1001`, and merging them would be silent. |
| **Refuse a new sku that looks altered** | Chosen for those. An apostrophe or `verbatim` overrides it, so every export can be imported. |

Two requests that create two forms of one UPC at the same moment can still create two items. Preventing that would need
a transaction across shards.

An account's leading zeros still count, because `7` and `007` may both exist. Gift-card codes were always generated in
Crockford's base 32, so normalizing typed ones changes no key.

## Wrong guesses

- `verbatim` was first a parameter of the whole import request, and left the forms of a UPC merged. The export of an
  upgraded chain that had an item for each form then failed to import. It is now a field of the row.
- Only numbers of 8 or more digits were checked for `.0`, on the assumption that skus are barcodes.

## Stray quotation marks

Two stray marks make valid CSV, so no strict parser finds them. Refusing every line break in a value would refuse
wrapped cells. A record is refused if at least two of its lines have enough fields for a row, and a number among them.
