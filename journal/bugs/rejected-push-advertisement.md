# A rejected push let a copy apply after a change of owner

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run test of resent requests.
- **Symptom:** A push was undone, the client's next push was rejected, and the owner changed. A proxy's copy of the first push was then applied.
- **Cause:** The log had the second advertisement, but only an applied push logged its consumption. The next owner gave it to the copy.
- **Fix:** A rejected push that came through a proxy logs the consumption before it is answered. If that proposal fails, the client still gets its definite rejection, and the next owner treats the command as begun, which is the case in the README's known issues.
- **Test:** `TestPush_copyDoesNotUseTheAdvertisementOfARejectedPushAfterAFailover`.
- **Cost:** One log entry for each rejected push behind a proxy.
