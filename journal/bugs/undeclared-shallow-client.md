# A go-git fetch into a shallow clone lacked the objects of a revert

Found by an independent model-run test of Git clients. The fetch succeeded and left an incomplete commit. go-git declares its shallow commits only together
with a depth, and the server omitted the objects of up to 64 ancestors of the haves.

Ancestors are now searched only if the request has a shallow boundary. Otherwise only the edges and haves count, as in git. Trusting `multi_ack` or protocol v2
instead was rejected: a capability says nothing about this behavior.

Cost: a fetch sends a reverted file again, as git does.

Test: `TestServe_sendsARevertToAClientThatOmitsItsShallowCommits`.
