# Which programs may handle a backup

**Problem.** Independent model-run tests found four ways in which a backup that crossed releases lost data with exit status 0. A fork with merged LFS objects,
and a fork with several refs, passed the list of features that a restore into release 0.4 refused. The command of 0.4 dropped `landing` and the LFS mode from a backup of a later cluster, which lost
settings in one case and LFS objects in another.

**Invariant.** Data never passes through a program that is older than its writer. A record passes through the command that exports it, the command that imports it, and the target's nodes.

| Option | Result |
|---|---|
| Extend the list of features | It had missed three cases, and cannot cover fields that an old command drops before the list sees them |
| Require the newest cluster version of every target | The design review's advice. An operator replaces the command, backs up, upgrades and rolls back: that backup could not be restored, when it is needed most |
| **Record the source's cluster version, and require it of the target** | Chosen |

- The manifest's format version is `SupportedClusterVersion`, so every earlier command refuses it, and nobody has to remember to raise it.
- The source's version is read after the last export, because it can rise during a backup. A manifest without it counts as 5, the most that its writer can have exported.
  A salvage takes the highest of the disk and of the backups that may supply ancestors.
- A gateway refuses a command that declares less than the gateway's own release, for imports too: an old command also drops fields of an old manifest.
  Comparing with the cluster version instead would race with the rise. The declaration is a parameter of `Content-Type`, which old gateways ignore.
- The command first read `GET /v1/cluster`, which broke behind a proxy that passes only `/v1/backup`. It now has an operation for that, and uses the other only for older nodes.
- The refusal is 403. A first plan had 400, but released commands read that as "this cluster lacks the operation", and behind a balancer with mixed nodes they would have omitted revocations silently.

**Cost.** Scheduled backups fail until their binary is replaced. A backup of an earlier command needs a target of version 5, or that command. Each `create` and `restore` asks once for the cluster's status.
