# A stalled HTTPS upload never timed out

- **Found by** independent testers, models, on real processes.
- **Symptom.** An S3 server stopped reading one `PutObject`. The shard uploaded nothing more, so signups and hub writes failed, and `/v1/backup` had no error.
- **Cause.** The SDK aborted the attempt with `HttpURLConnection.disconnect`, which waits for the TLS record lock that the blocked write holds.
- **Fix.** The SDK's Apache client, whose abort closes the TCP socket. `WriteTimeoutHttpClient` aborts after 10 s without progress. The former 30 s for a whole
  attempt was also a minimum bandwidth of 2.2 Mbit/s for a full history pack; that limit is now 10 minutes.
- **The same client** used the JVM's proxy and `AWS_USE_DUALSTACK_ENDPOINT`, sent no `Content-MD5` (which Object Lock requires), dropped
  `aws_session_token`, and refused bucket names whose last label is numeric. All are fixed.
- **Cost.** One stalled connection still holds a shard's outputs for 10 s, or 30 s if it stalls after the last write of a large body. Each upload computes an MD5.
- **Tests.** `S3RepositoryTest`, over HTTP. The testers' scripts for TLS, the proxy, the environment and Object Lock pass.
