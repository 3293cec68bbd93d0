# A truncated error body was a final error without a code

An independent model-run test of the clients cut the body of an error response. The Go client took it for the answer of a foreign server. It now treats
an incomplete JSON body from a node as a lost response, and retries. Its own limit of 64 KiB could also cut the paths of a conflict, and is now 8 MiB.

Test: `TestClient_retriesTruncatedErrorBody`. No cost.
