# A malformed header hid a 200

- **Found by** an independent tester, a model.
- **Symptom.** A supplier answered 200 with `X-Request-Id : 5`. The charge was sent again without end, or became `in_doubt`.
- **Cause.** The HTTP client's parser failed the whole response.
- **Fix.** A 2xx status line that follows the request body is the outcome, whatever fails after it.
- **Cost and limits.** Another status with malformed headers stays unanswered, because its meaning can depend on them.
- **Tests.** Two cases of `ApacheHttpSenderTest.listResponses`.
