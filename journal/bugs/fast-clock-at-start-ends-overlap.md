# A node that started with a fast clock refused valid tokens

During the overlap of a rotation, a node restarted with its clock 30 days ahead. It answered 401 to valid tokens and to the admin token
of the old key. A client treats 401 as final, so one wrong clock ended the overlap early. A history of random clock steps and restarts
under load showed it on three and on five nodes. Three plain restarts of an idle cluster did not.

## Cause

Until its first comparison of clocks, the key watcher dropped keys by the wall clock, and it looked again only after a second or with a new map.
The peers could confirm the node's keys before that. One list of keys served two users. A handshake checks no time, so it needs a
list without expired keys. The gateway checks each key's expiry against the cluster's time, and needs no such guess.

## Fix

The gateway's lists lose a key only by the cluster's time. Only `UsableKeys.PeerSecrets` follows the wall clock until that time is known.
A fast clock costs nothing there, because the node still proves the newer secret.

Publishing the keys after each sample was rejected: it narrows the race, but peers can confirm the keys before any sample has succeeded.

The first version of the script passed by mistake. A node executes itself again to set its timer slack, which undid the shift of its clock.
