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

## The behavior in release 0.5

| File | Tested | Not tested |
|---|---|---|
| `gitfleet.service` | `systemd-analyze verify`. A node with the unit's privileges, mounts and cgroup under cgroup v1 | A running systemd, and a real cgroup v2 |
| `Dockerfile` | Its user id, a read-only `/tmp`, a memory limit, and gVisor, all without the image | Building and running the image |
| `kubernetes.yaml` | Strict decoding into the API types of Kubernetes 1.37, and the node's flags. In one recorded run, kube-apiserver 1.34.3 accepted `kubectl apply` without a warning under the `restricted` pod security standard | Running pods |
| `haproxy.cfg`, `nginx.conf` | A rolling restart without a client error, with haproxy 2.6 and nginx 1.22 | Other versions |
| `alerts.yml` | `promtool check rules`, and that a node exports each metric | Firing in a running Prometheus |

### systemd

Follow [Creating a cluster](../../docs/operations.md#creating-a-cluster). The unit can listen on port 443. To use another data directory, create
it with `install -d -m 0700 -o gitfleet /srv/gitfleet` and set `GITFLEET_DATA_DIR` and the unit's `RequiresMountsFor`. It must be outside `/home`, `/usr`, `/etc`, `/tmp`
and `/var/tmp`, which the unit hides or makes read-only.

Under cgroup v2 the node must be the only process in a cgroup with a delegated memory controller, and it moves into the child
`gitfleet-node`. Under cgroup v1 it needs to own the directory of its memory cgroup. The unit arranges both.

### Load balancers

Any node serves any request, so a load balancer needs no affinity. One that forwards TCP needs only the health check `/readyz`.
`deploy/haproxy.cfg` and `deploy/nginx.conf` terminate TLS, and their first lines say how to install them. Prefer haproxy:

| | haproxy | nginx |
|---|---|---|
| Restarting a node | It notices by itself, within `--shutdown-delay` | Append `down` to the node's line and reload first |
| A faulty node | Gets no requests | Still gets requests, and answers 503 |
| [Old nodes return](../../docs/recovery.md#banned-disks) after `force-recover` | They get no requests. It learns the recovery id by itself, and needs it in its file only for a restart | Once you have entered the recovery id, they refuse every request, and nginx avoids them. A write can fail, so also append `down` to their lines |
| A node dies during a request | The request fails | A `GET` is repeated on another node. A write fails |
| A node refuses the connection | Another node gets the request | The same. A `PUT` or `DELETE` is tried on up to four nodes |

Configure any other HTTP proxy as those files do. [The API's page](../../docs/operations.md#load-balancers) explains forwarding headers and resent pushes.

- Stream bodies of any size in both directions, and allow a pause of 15 minutes within one. Set no limit on a whole request:
  Traefik's `respondingTimeouts.readTimeout` ends a push after 60 s unless it is 0.
- Never repeat a `POST`, `PUT`, `PATCH` or `DELETE` that has been sent. Even with an `Idempotency-Key`, the refusal of a copy would hide an applied write.
- After a `force-recover`, send its id in `X-Gitfleet-Recovery-Id`, with health checks too.
- Close idle connections to nodes sooner than `--idle-timeout`.
- Speak HTTP/1.1 to the nodes. HTTP/1.0 works only if the proxy treats a connection reset as an error, as nginx does, because that
  is how a node marks an incomplete response.
