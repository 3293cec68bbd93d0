# A proxy that had missed a forced recovery acknowledged pushes on banned nodes

- **Found by** two independent model-run tests, of dependency contracts and of earlier leads.
- **Symptom:** The proxy acknowledged a push that the recovered cluster lacked. It had been idle while its `--url` named only lost nodes, or it kept a
  connection to a banned node through a reloaded nginx. A busy proxy did so 1,335 times in the 3.1 s after the command.
- **Cause:** Only a survivor knows of the recovery. The proxy asked one random connection and one unconnected seed every 5 s. It never asked a learned
  peer, and never made a second connection through a balancer, which checks the recovery id only at the upgrade.
- **Invariant:** Every URL that the proxy knows is asked for its recovery again and again, whatever the clients do. The pin is all that reads the answer.
- **Fix** (`proxy/survey.go`):
  - Every 5 s the proxy asks one seed on a new connection, and one learned peer, each in turn.
  - A node's status names the members that are not live. A banned node hears from no survivor, or it would know of its ban, so those are the survivors.
    The proxy asks up to four of them every 0.5 s, as it does with unready nodes, and with all peers while no connection is ready.
  - A new connection carries no request until the silent members of its node have been asked once, for at most 2 s. This covers a proxy that starts
    without a pin, and knows only banned nodes.
  - A new pin probes every connection, which ends the feeds of banned nodes.
- **Rejected:** Dialing all peers in each poll costs a million handshakes with 1,000 proxies and nodes. An option for the recovery id helps only a proxy
  that reaches no survivor, and so can serve nothing.
- **Cost:** By design, two handshakes in 5 s for each proxy, and a dial a second for each dead node, up to eight. A start takes 2 s longer if an announced
  node drops packets. Nodes of release 0.5 name no silent members, so only the polls cover them.
- **Tests:** The three `TestPool_*` of `survey_test.go`.

## What remains impossible

Take a proxy P that exchanges messages only with the nodes B1 and B2, which exchange none with S. In one run S has crashed. B1 and B2 are then a quorum, and
the proxy must serve, because the cluster survives one failed node. In the other run S has been recovered without them. P, B1 and B2 receive the same
messages in both, so they acknowledge the same pushes. No protocol separates the runs. A lease from S would stop the cluster whenever S fails.

The same holds until the first message from S arrives, and S cannot wait for proxies, since it does not know them. That interval is about 0.5 s for a
connected survivor, 1.5 s for another silent one, and 5 s for each seed with `--direct=false`. Only the operator knows which run it is. So the procedure
now has every proxy confirm the recovery id or stop, before the lost nodes may run.
