# A large clone with a Bearer credential got 401

Found by an independent model-run test of Git clients. Before a request above 1 MiB, git 2.51 posts a flush packet without credentials. Only pushes admitted that probe; fetches now do too.

Test: `TestPushUsesNewConnectionAndAnonymousProbe`.
