# Resolving an unanswered write

## Problem

Git does not retry, so the gateway must. It may resend a write only when the first
transmission can never be applied, and the records that prove this must be bounded.

## Options

| option | outcome |
| --- | --- |
| Resend and let compare-and-swap reject the duplicate | Reports an applied push as rejected. |
| Keep results for a fixed time | Makes a gateway with a wrong clock unusable, or unsafe. |
| A catalog row per attempt | One more row to write, flush and expire for every push, read only after a failure. |
| A ring of the last 16,384 results per shard, aged by log index | Chosen. It costs 24 bytes a push and is stored as one row. Old records beyond the last 1,280 also leave by time; see [soak.md](../measurements/soak.md). |

## Decision

An attempt is a random nonce and a log index that the gateway knows to be committed;
the advertisement that precedes every push supplies it. When the ring drops a record,
its index becomes the floor, and attempts based below the floor are refused. So an abort
stays effective after its record is gone, and `resolve` answers "aborted" only for an
attempt whose record would still be there.

## A wrong first guess

A large push was first going to be one attempt. On a busy shard its base index falls
below the floor while the pack uploads, so it would never commit. It is now two calls: an
upload, which publishes nothing and needs no attempt, and a short attempt that publishes it.
