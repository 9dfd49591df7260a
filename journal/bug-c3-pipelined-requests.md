# C3: pipelined requests overtook each other

- **Found by** an independent tester, a model.
- **Symptom.** A client pipelined an unblock and then a block of one item. Both got 200, and in 11 of 12 rounds the item
  stayed on sale. A pipelined read of a sale got 404 after the sale's 201, 90 times of 90.
- **Cause.** `HttpConnection` started up to 128 requests of a connection at once, and ordered only their responses.
- **Fix.** A connection runs one request. The next is decoded when the socket has taken the previous response.
- **Cost.** A client that pipelines gets no concurrency from it, and needs more connections. The Java client and the
  benchmarks do not pipeline.
- **Test.** `HttpServerTest.startsAPipelinedRequestOnlyAfterThePreviousResponse`.
- **Changed tests.** Two relied on the concurrency. `aFullSizeClassRejectsFromTheHeadAndAdmitsOtherSizes` now fills the class
  from eight connections, with the same assertions. `startsNoPipelinedRequestUntilTheClientReads` waited for 128 started
  requests and allowed 255; it now waits for one and allows 127.
