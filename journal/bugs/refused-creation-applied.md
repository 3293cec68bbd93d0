# A creation got 401, but was applied without an audit record

**Found by** an independent model-run test of access control, which forked while the overlap of a rotation ended.

**Cause.** `issueToken` verifies the caller's key after the record is committed. Its 401 told the client and the audit log that nothing was applied.

**Fix.** A key that expires [before the end of the body](request-outlasts-rotation.md) now prevents the creation. If it expires during the commit,
the response is a 504 that names the repository and has no token, and the audit record has the outcome `unknown`.

**Test.** `TestServer_issuesNoTokenToACallerWhoseKeyEndsDuringTheRequest`, which had expected the 401.
