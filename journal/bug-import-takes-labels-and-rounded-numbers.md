# Imports turned labels, masks, rounded numbers and decimals into value

**Found by** a tester (a model), with files as spreadsheets save them.

| Input | Result | Cause |
|---|---|---|
| `Grand Total,7500` in a card file | A card that paid the file's total | Any 8 letters were a code |
| `xxxx-xxxx-xxxx-9876` | A card that anyone could guess | The same |
| `50.0000` | 50 minor units | The check knew one and two decimals |
| 200 accounts whose 16th digit was 0 | Points on numbers that nobody holds | Only cards were checked, and one exact row or fewer than six rows disabled that check |
| `7100-0000-1005` | Rejected as a barcode | Codes took the rules of skus |

**Fix.**

- A balance with any decimals is rejected.
- `RoundedNumbers` serves skus, accounts and codes. It compares the rounded-looking values of each length with chance, as a share
  (the Chernoff bound, 0.002) and as a run of consecutive rows (one in a million). It also knows numbers that went through a double.
  A stock or demand row needs no check, because it creates no item.
- `IdentifierSeries` rejects masks and known labels, and a code whose form is a minority in the file, if each code of that form has a word, or if
  it is alone and has the sum of the others. A list of labels alone would know few languages. The form alone would pass `SUBTOTAL` among codes of 8 capitals.
- A label or a mask as a sku is one more defect of `Identifiers`, which an apostrophe or `verbatim` overrides.

A second tester (a model) broke the first version both ways. It passed a footer of accounts, subtotals such as `Store001`, a date, `GC-XXXX-1000`, and
rounded numbers with leading zeros. It rejected `SUMMER-4100-8015`, four of 500,000 random codes, and serial numbers from a round one. So accounts now
share the check of forms, a form of which each row sums the preceding ones is a subtotal, labels are whole words, and `XXXX` counts only above chance.

**Not decidable.** One or two numbers of 16 digits that end in 0 are as likely to be right, and are read. Whole major units without
decimals look like minor units.

**Cost.** A file with a small second series of codes such as `GIFT-0001` must be split. A file of three 16-digit numbers that really
all end in 0 needs apostrophes.

**Tests.** `RoundedNumbersTest`, `GiftCardImportTest`, `CsvImportTest.rejectsALabelOrAMaskAsASku`.
