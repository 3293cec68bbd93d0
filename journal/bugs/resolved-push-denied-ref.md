# The proxy reported a denied ref as pushed

- **Found by** reading how a resolved push gets its report, and shown with real git and a relay that drops one response. No release had it.
- **Symptom:** A token with `push_refs` pushed `main`, which it may not change, together with a branch of its own. The report was lost between the node and
  `gitfleet proxy`. Git printed `[new branch]` for both refs and exited with 0, but `main` did not exist. Without the loss, it reported `main` as rejected.
- **Cause:** The gateway removes denied updates before the owner sees the push, so the committed result covers only the others. The proxy encoded the
  report itself, from that result and all commands. An empty result means that every update is accepted.
- **Fix:** A resolution carries the body of the push, and the node encodes the report with the code of an ordinary push. The proxy no longer parses Git's protocol.
  Sending the token's patterns to the proxy would have been cheaper, but each later step of the gateway would again need a copy there.
- **Cost:** A large push that was applied and whose report was lost crosses the network twice. For an aborted attempt, the node does not read the body.
- **Test:** `TestProxy_hidesAnInterruption/a_ref_outside_push_refs_stays_rejected_in_a_small_push`, and the same for a large one.
