# Running under systemd, in containers and behind proxies

## Problem

Release 0b2bdf3 failed under gVisor, with a read-only `/tmp`, under its own unit on port 443 or cgroup v1, and behind an HTTP/1.0 proxy.
No service manager, container engine or Kubernetes API server was available for these runs. **The unit was never started by systemd, the
image was never built, and the manifest was never applied.** All runs were on a busy machine with cgroup v1.

## The unit's restrictions

`systemd-analyze verify` of systemd 252 accepts the unit. A node then ran under `unshare` and `setpriv` as uid 8400 with no new privileges,
read-only `/usr`, `/etc`, `/tmp` and `/var/tmp`, its data under `/srv`, TLS on port 443, and a root-owned memory cgroup of 3 GiB.

| Run | Result |
| --- | --- |
| Without owning the cgroup's directory | Exits: `no memory cgroup is writable` |
| Without `CAP_NET_BIND_SERVICE` | Exits: `bind: permission denied` |
| With both: create 40,000 refs, push 400 kB, delete the refs | No failed checkpoint. The heap limit is 1 GiB |
| The same with 679e562, or without `SQLITE_TMPDIR` in workers | 6 failed checkpoints within 5 s: `disk I/O error` |

systemd delegates no v1 controller to an unprivileged service. Running as root or falling back to `--cgroup=off` would each give up a
protection. The unit instead changes the owner of its cgroup's directory, and of no control file, so the node cannot raise its own limit.

The first regression test watched the modification time of `TMPDIR`, and passed without the fix. SQLite opens its files with `O_TMPFILE`,
which does not change that time. The test now uses inotify, and fails without the fix. Only workers open SQLite databases on disk.

## gVisor

Under Debian's `runsc` of December 2022, with `--network=none --ignore-cgroups do`, `gitfleet cluster --nodes 3` started without a
warning in the first node's log. Its printed example created, pushed, forked and cloned a repository.

## HTTP/1.0

A streamed HTTP/1.0 body ends with the connection. A node already reset the connection when it aborted a response. But when its process
died, the kernel closed the socket in order, and nginx ended the client's response cleanly.

| Option | Verdict |
| --- | --- |
| Refuse HTTP/1.0 | Not built: it is the default of nginx 1.22 |
| Buffer each body to learn its length | Not built: keepalives must flow, and archives have no bound |
| **Set `SO_LINGER` to 0 until the body is complete** | Chosen. The kernel then resets the connection for a dead process. Other responses pay nothing |

Without it, `TestHTTP10Proxy_passesOnDeathOfGateway` reads a truncated archive without an error.

## Idle timeout

The default of 16 minutes is meant to exceed the idle timeouts that load balancers use. A long timeout is cheap, because a new
connection replaces an idle one at the connection limit. The server first waits with its ordinary deadline of 60 s and extends it only
when that expires, so back-to-back requests update no further timer. A real node answered a second request after 130 idle seconds.

## Rolling restarts through the shipped configurations

`bench session --rate 400 --duration 35s` ran through each configuration without TLS, while three nodes were each restarted twice.

| Proxy | Operations | Refused, failed or wrong | Slowest |
| --- | --- | --- | --- |
| haproxy 2.6 | 14,029 | 0 | 451 ms |
| nginx 1.22, without marking a node `down` | 14,229 | 0 | 207 ms |

nginx needed no help in this run, because it repeats a refused connection. A connection that is still in the accept queue when the
listener closes would be reset, though, so the documented procedure and the test mark the node `down` first.

The nginx configuration ends the client's connection after each push advertisement, so that git [never resends](resent-pushes.md) the
push. That costs a push up to two more handshakes with nginx. Its cost was not measured.

## Kubernetes

kubeconform downloads its schemas, which an offline test cannot do. The test instead decodes the manifest strictly into the Go types from
which the schemas are generated, in a module of its own. That finds unknown fields and wrong types, but not a missing required field or
an invalid enumeration value. The test also compares selectors and port names, and has the program parse the container's flags.
