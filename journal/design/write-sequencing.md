# Who sequences a repository's writes

## Problem

Two pushes on one old value must never both win, although the actor that compares
the refs lives in a worker that can be killed at any moment, and its node can lose
leadership without noticing.

## Options

| option | outcome |
| --- | --- |
| A latch per ref inside the worker | Wrong. The worker dies with a proposal in flight, its replacement reads the old value in the same term, and two pushes win. |
| The actor proposes through its node, with `expected_seq` | Correct, but a push crosses the worker socket four times, and a new activation has to wait until the old one is certainly gone. Not built. |
| The node batches waiting pushes, asks the actor for an effect, and proposes it with `expected_seq` | Chosen. |

## Decision

An actor is a function from committed effects and a request to an answer. Each call
carries the committed sequence number and the random id of the last effect. The actor
keeps the effect it prepared and applies it when the next call shows that id, so a push
costs one worker round trip and no commit notification.

Because an actor never writes, two copies of it cannot disagree about anything that
matters. That removed the activation fence, and it lets an exclusive worker or a follower
load its own copy for a large push or a snapshot export.

The catalog compares more than the sequence number. A push prepared before a `PATCH`
that sets read-only, forbids forced pushes or moves the default branch would otherwise
commit after the `PATCH` was acknowledged.

A batch in which every push is rejected has nothing to commit, so a ReadIndex round
confirms that the state it was rejected on is still current. Without it a deposed leader
could reject a push that is valid.
