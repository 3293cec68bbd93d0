# A collection removed the fork point

Independent model-run tests of the REST API and of the collection's roots found it: after an amended starting commit and a collection, the default `diff` got 404.

Only refs were roots. The periodic collection now keeps the fork point, which can keep that history on disk. A prune must remove it, so it
moves the fork point to the newest remaining first-parent ancestor. Without one the request gets 400 and asks for `base`.
The test is `TestHost_Compact_keepsOrMovesTheForkPoint`.
