# An escaped slash at the end of a name selected another repository

- **Found by** a test of the Python client: `DELETE /v1/repos/ns/base%2F` deleted `ns/base`. A name such as `base/$SUFFIX` with an unset variable gives that URL.
- **Cause:** The gateway removed trailing slashes from the decoded path, so it also removed an escaped one.
- **Fix:** It removes only those of the escaped path. The name `base/` is then invalid.
