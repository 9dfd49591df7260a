# N10: malformed UTF-8 in a path merged skus

**Found by** an independent tester, a model.

**How it showed.** `PUT /v1/items/BR%D6T` and `BR%C4T` wrote one item, and an unescaped `café` created `cafÃ©`.

**Cause.** `URLDecoder` replaces malformed UTF-8, and leaves unescaped bytes as ISO-8859-1.

**Fix.** `Router` unescapes paths and queries to bytes, and decodes those as strict UTF-8. Anything else gets 400.

**Cost and limits.** An item that such a request created keeps its sku, and needs that sku in UTF-8.

**Test.** `HttpServerTest.decodesAPathAsStrictUtf8`.
