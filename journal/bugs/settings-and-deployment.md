# Settings and deployment files that misled

| Fault | Fix | Rejected |
|---|---|---|
| A checkout's `gitfleet-data/cluster.json` chose the host that got the token of the credential helper, and of any other command | The helper reads only an absolute directory. Other commands read the default one only if the file has mode 0600 and lists only loopback, as that of `gitfleet cluster` does | Never combining a token with the file's URLs: `--token` against a local cluster is documented |
| A checkout with the umask 077 has that mode too, so its file could still choose a port on loopback | `gitfleet cluster` sets the sticky bit of its directory, which Git never does | Probing the lock of the directory, which could make a starting cluster fail |
| `GITFLEET_ZONE=a # rack 1` was a zone of its own | Every variable is trimmed, and refused with a comment or quotes | Removing the comment: a path or token with `#` would change silently |
| `--public-url git.example.com` gave remotes that were no URLs | It is validated, as are `--zone`, `--seeds` and `--advertise` | Adding a scheme, which would be a guess |
| A misspelt variable was ignored | `node` and `cluster` name it at the start | Refusing it: Kubernetes defines `GITFLEET_PORT` and others for a service of that name |
| A pod whose name still resolved to its old address was ready after 1.5 s, found itself faulty 2 s later, and dropped its pushes | Readiness waits for the first probe of incoming connections | Advertising the pod's IP address: another pod can take it, and `init` names its nodes |
| The manifest set no zones and no CPU count, and its grace period equalled a DNS cache time | The zone label, a spread constraint, the CPU request, and three minutes | `DoNotSchedule`, which excludes machines without the label |
| systemd stopped restarting a node after five quick failures, and journald dropped lines | Both limits are off in the unit | |
| A bucket with Object Lock refused every upload | `Content-MD5` | The SDK's CRC trailers, which many compatible servers lack |

The unit and the manifest were checked, but not run under systemd or Kubernetes.

Pebble's compaction scheduler still comes from a constructor named `...ForTest`. The default one differs only by a timer of 100 ms,
which [woke idle nodes](../measurements/real-machines.md).
