# The item search depended on case outside ASCII

- **Found by** an independent tester, a model.
- **Symptom.** `WEISSBROT` did not find `Weißbrot`, `ΣΟΥΣ` not `ΣΟΥΣΑΜΙ`, and `İNCİR` not `İncir`.
- **Cause.** `toLowerCase` is no case folding: it keeps `ß`, gives a word's last sigma another letter, and adds a combining dot to `İ`.
- **Fix.** Both texts are converted to lower and then to upper case, with `İ` as `I`.
- **Test.** `NameFilterTest`.

A later tester (a model) found that a name in Unicode NFD did not match the same word in NFC. Both are now composed first, which `NameFilterTest` checks.
