# What the first fixes of release 0.6 cost the main job

The fixes put reservations, a write wrapper, limits on waiters and an expiry check on the path of every request. Release 0.5 (f6cda109) alternated with 95474236 on a
guest with 32 AMD EPYC vCPUs that ran nothing else. Each commit used its own generator:

```sh
taskset -c 12-31 bin/bench session --targets bin/gitfleet+tls --nodes 12 --server-cpus 0-11 --cluster-shards 0 \
  --clients 256 --sessions 10000 --zipf 0 --batch-setup --warmup 10s --duration 30s --seed 7
```

| At saturation | f6cda109 | 95474236 |
|---|---|---|
| Operations/s for each server core | 720, 857, 904 | 837, 877, 871 |
| Push p99, ms | 141, 87, 76 | 94, 84, 86 |
| vCPU seconds that the host withheld | 44, 2, 1 | 3, 1, 1 |

No run had a wrong answer, a refusal or a failure. The median is inside the earlier range, so these runs show no cost, and cannot exclude one of a few percent.
The window is shorter than that of the fleet scenario, with a third of its sessions.

## Through proxies

Pushes through the proxy now get stamps, and large responses take one more round trip. The same method with `--targets bin/gitfleet+tls+proxy --clients 1024`:

| At saturation | f6cda109 | 57cd4a32 |
|---|---|---|
| Operations/s for each server core | 1,866, 2,175, 2,314 | 2,091, 2,243, 2,175 |
| Proxy CPU for an operation, µs | 388, 348, 336 | 357, 343, 351 |
| Push p99, ms | 254, 211, 180 | 201, 193, 207 |
| vCPU seconds that the host withheld | 65, 1, 1 | 4, 0, 1 |

No run had a wrong answer, a refusal or a failure. The medians are equal. Without the disturbed first pair, the new code is about 2% lower, which is within the spread.
