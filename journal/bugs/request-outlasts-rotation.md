# A request outlasted the key of its token

**Found by** an independent model-run test of access control. It began pushes and REST writes, rotated with `--overlap 0s`, and ended their
bodies once every node answered 401 to their token. They were applied.

**Cause.** The key was verified only before the body, whose duration the client chooses. Fetches and backup calls had the same gap.

**Fix.** `Authority.ConfirmTokenKey` follows the body of a REST call, fetch or push, and the message of a backup call. For a spooled push it precedes
`Spool.Finish`, without which the owner cannot commit. Like the first check, it waits if the node may have missed a rotation. The files of an import step
follow its message, but only a later request publishes them.

**Test.** `TestSecretRotation_refusesRequestsWhoseBodyEndsAfterTheOverlap`.

**Cost.** A second verification of the token for each request with a body. A push that is uploading when an overlap ends fails.
