# N27: a 200 with unusual headers was not `done`

**Found by** an independent tester of the fixes, a model. F3's fix caused it.

**How it showed.** A charge became `in_doubt` if its 200 had a header of 9 kB, 110 headers, a repeated `Content-Length` or
`Transfer-Encoding`, or the encoding `identity`.

**Cause.** Apache HttpClient applies its limits, and chooses the body's framing, before the sender sees the status.

**Fix.** The limits are 64 KiB and 512 headers, and every body is read to the end of its connection.

**Cost.** A receiver that ignores `Connection: close` holds a thread until the request's timeout.

**Test.** `ApacheHttpSenderTest.eachRequestHasItsOwnConnectionAndItsStatusCounts`.
