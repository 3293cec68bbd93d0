# A node that could not store the cluster version served by the old rules

Found by an independent model-run test, with a disk that was full when the version rose to 5. The node was unready, which nginx does not notice. It decoded a
push by the rules of version 4 and applied it twice, and issued a token without an audit record. The status showed version 4, although no node could roll back.

**Invariant:** a node that knows of a version serves clients by it or not at all. `Gate.CheckVersionStored` fails from a failed write of `format.json` until one
succeeds, and the gateway then answers 503 like a fenced node, so the proxy and the clients move on. The status counts the version of that node's map.
Publishing the version before it is stored was no option, because an older release could then open data of the new one. Owners need no such rule: a log may
have entries of the old version after those of the new one.

Test: `TestClusterVersion_nodeRefusesClientsUntilItHasStoredTheRise`.
