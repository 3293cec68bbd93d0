# The shipped balancers refused requests within the documented limits

Independent model-run tests of Git LFS and of public bug reports found that `deploy/nginx.conf` answered 413 to every LFS upload from 1,000,000 bytes, and 414 to a
long escaped path. The first came from an earlier fix, which [buffers each `PUT`](nginx-copy-refused.md) so that nginx never repeats one, and predates LFS. The second was nginx's
default of 8 KiB for a line. haproxy's default buffer of 16 KiB had the same effect on long headers.

**Invariant:** a request within `docs/limits.md` succeeds on every shipped route. The upload of an LFS object is safe to repeat, so it has its own streaming location, anchored so that no REST
path matches it. Both balancers now accept 64 KiB of headers. Cost: a busy connection of haproxy takes buffers of 72 KiB instead of 16.

Test: `TestRequestsAtTheirLimits_succeedOnEveryRoute` sends one table through a node, both balancers, the proxy, and the proxy behind each balancer.
