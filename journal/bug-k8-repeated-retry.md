# K8: A repeated retry sent an action twice

Found in the documents by a model.

## Symptom

The documents admitted it: without `If-Match`, a repeated `retry` of an action that was `in_doubt` again sent it again.

## Cause

Nothing distinguished the repetition from a new decision.

## Fix

An action remembers that it was retried. If it is `in_doubt` again, or resolved, another `retry` needs `If-Match`, and gets 428 without.
A first `retry`, and one of an action that the receiver has rejected, cannot run a charge twice by repetition, and need none.
The flag is part of the progress, which every version stores without reading it, so it needs no gate.

## Cost

A script that retries one action several times must send `If-Match`.

## Tests

`OutboxTest.repeatedRetryWithoutIfMatchSendsTheActionOnce`.
