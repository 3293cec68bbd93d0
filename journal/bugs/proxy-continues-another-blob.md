# The proxy returned one blob under another's ETag

Found by two independent model-run tests. The end of a file changed during `GET raw`, and the proxy lost its node. The repeated response had the same status, length and first
bytes, so the proxy continued with it, after the old blob's id as the ETag.

**Invariant:** the client gets the head and the body of one response. `hasEqualRepresentation` also compares every field that describes the body. Otherwise the
download breaks off, and the client repeats it.

Test: `TestRelay_refusesToContinueAnotherRepresentationWithEqualBytes`.
