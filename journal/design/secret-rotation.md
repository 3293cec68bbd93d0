# Rotating the secret

## Problem

Changing the secret needed a stop of all nodes, and ended every token at that moment. Four values derive from it: the certificate
authority of the nodes, two token signing keys and the admin token. Cursors are not signed, and idempotency records hold claims, not tokens.

## Who coordinates

Every node must accept a key before any node uses it. The options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Three rollouts of the file: accept, sign, drop | Nothing stops an operator from starting one before the last has reached every node |
| Start and end times in the file | A late node refuses valid tokens, and a leak cannot be answered faster than the margin |
| The cluster generates and distributes the key | It would be in the data directories, whoever has the old secret would receive it, and an empty node could not join |
| An endpoint that activates the key | A second step that can be forgotten |
| **The file lists keys, and the placement leader retires the old ones when all nodes report the new one** | Chosen. It is one rollout, and works like the rise of the cluster version |

The map holds only key ids and expiry times, which never increase, so merging two maps cannot revive a key. The admin token has a list of its
own in the same file. A counter in the map would have let the holder of a leaked admin token replace it first.

The overlap has no default. A short one ends 30-day tokens by surprise, and a long one makes a rotation after a leak useless.

A request that was authenticated before the switch can finish after it, so the gateway checks the caller's token again after signing a new one.

## Between nodes

Switching certificates when the map says so can cut a node off from the map that would tell it to switch, and an empty node has no map.
So a node proves all its secrets at once: a random intermediate signs its certificate, and each authority signs that intermediate. Ordinary
chain verification finds the common authority. Letting the new authority sign the old one would be shorter, but the holder of the old
secret could copy that certificate. With one secret the chain is one certificate, as before.

Connections last for ever, so refusing new handshakes would leave an intruder connected, and closing all of them would fail running calls. A node
keeps its key pair instead. When a secret ends, it asks the peer of each connection that depends on it for its current certificates, and closes
the connection unless they are valid for the key of the handshake.

## A node that misses the rotation

The first version assumed that such a node is harmless, because it is not ready and its peers refuse it. But a request waits up to 10 s for
a peer. A purge with an expired admin token was applied when the node got the new file, and valid new tokens got 401, after which clients try no other node.
Refusing all tokens on every disconnected node would lock the operator out of a forced recovery, and sending the key's id to the owner would
add to every request. So a disconnected node answers 503 only if it has a sign of a rotation: a pending key, or a peer without a common secret.
A node that has neither, as after `--admin-token-only`, still completes the requests that it accepted before it received the map.

## Cost

Verifying a token of the active secret gains one atomic load. During an overlap an old token needs a second HMAC.

## The behavior in release 0.5

### After a leak

Rotate with `--overlap 0s`, which also ends the overlap of an earlier rotation. With any longer overlap, whoever has the old secret or
admin token can mint tokens that outlast it. For the same reason, rotate the secret too if the admin token has leaked, unless the
audit log shows that it obtained no token. A later rotation never extends an overlap.

Give the file also to the nodes that are `dead`, or stop them. A node that has heard no other for 5 s (13 s among 1,000 nodes) accepts no token until it has
exchanged maps with the placement leader, a node that stayed in contact, or most nodes, except for the status and the recovery of shards. Until then it answers an unknown key with 503, not 401. Nodes that keep running together behind a partition cannot learn of the rotation, and accept the leaked key.

### If something goes wrong

| Situation | What happens |
|---|---|
| A node's file is unreadable or incomplete, or lacks an active key | The running node keeps its keys, logs an error and shows it in `gitfleet status`. Restore the file before the node restarts |
| `rotate` ran on several machines | The nodes have different new keys, which all stay `pending`. Copy one of the files to every node |
| You want to cancel a `pending` rotation | Put the previous file back on the nodes |
| A node is down | The rotation waits until the node returns with the file, or is `dead` |
| A node with a `pending` key reaches no other node | It answers 503 to the older keys, which may have expired meanwhile |
| `init` runs with several keys in the file | All but the newest expire at once |
| Shard 0 is [recovered or recreated](../../docs/recovery.md#force-recover) while every reachable node has a `pending` key | The older keys expire at once, because the lost nodes may have completed the rotation. Use the new admin token |
| A dead node returns with the old file | It is not ready, and answers 503 to tokens that it cannot verify. After the overlap it cannot connect. It rejoins when it gets the file. If that has been pruned, also restart the node |
| A local cluster | Its nodes share `DIR/secret`, so there is nothing to copy. `cluster.json` has the old admin token until `gitfleet cluster` restarts, so set `GITFLEET_TOKEN` |
