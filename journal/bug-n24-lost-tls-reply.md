# N24: a lost TLS reply was taken for "not sent"

**Found by** an independent tester of the fixes, a model. [F3](bug-f3-http-client.md)'s fix caused it.

**How it showed.** An HTTPS supplier ran a charge and closed the connection. The hub sent the charge again, and it was paid twice.

**Cause.** The sender took every `SSLHandshakeException` as proof that nothing ran. After a TLS 1.3 session ticket with a
lifetime of 0, the JDK reports the end of the stream as one.

**Fix.** Once the body is sent, only a received handshake alert counts as "not sent". The JDK shows that only in the
exception's message. If the wording changes, such a charge becomes `in_doubt`, which is the safe side.

**Test.** `ApacheHttpSenderTest.lostReplyAfterASessionTicketWithoutALifetimeIsUnanswered`.
