# Concurrent pushes with a credential helper failed through the proxy

- **Found by** an independent model-run check of [the proxy's stamps](proxy-applied-copies.md), which had caused it. No release has it.
- **Symptom:** Twelve agents with one token in a credential helper each created and deleted their own branch. Through `gitfleet proxy`, 53 of 600
  pushes got an unknown outcome on a healthy cluster. With four agents it was 4 of 80, and none directly or in release 0.5.
- **Cause:** The proxy kept only the last advertisement of a token and repository. Another command's could have the other
  [tag](../design/borrowed-stamps.md), so the push counted as resent, and may then repeat an update only once for each tag. It could also have an
  older stamp, if that command had followed its redirect late.
- **Invariant:** A push that ignores its redirect borrows a stamp with its own tag that is no older than its own.
- **Fix:** While a token has advertisements without a push, the proxy keeps the newest stamp of each tag, and the node selects by the push's tag.
  A stamp outranks a later one with a lower sequence number for at most a minute, because a forced recovery can lower that number.
- **Cost:** Two stamps for each remembered token. Behind an HTTP proxy that resends and adds no header, a copy could already borrow a stamp
  after a second undone push, but only while its tag was the last one. Now it can while any advertisement of the token lacks a push,
  and a command that has nothing to push leaves one. Git with its token in the URL or a header is unaffected.
- **Tests:** `TestProxy_letsACredentialHelperRepeatAnUpdateDuringOtherCommands`, `TestPushLog_keepsEarlierStampsOnlyForRunningCommands` and
  `TestAdvertisedPushes_addStamp_dropsTheStampsOfALostHistory`. The 600 pushes then passed in three runs.
