# Reading a commit of 16 MiB killed workers

Found by an independent model-run stress test. A message of control characters has a JSON encoding of 96 MiB, which the worker built in memory. `GET commits` got 503 after 16 OOM kills.

Long strings of a commit are now escaped in parts of 64 KiB. A merge asks only for the author, so that the gateway does not hold such a response.

Test: `TestWriteCommitsJSON_equalsTheEncoderInBoundedWrites`.
