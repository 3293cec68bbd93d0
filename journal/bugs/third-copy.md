# The third replay forgot the original

Found by an independent model-run test of landings. A commit was promoted through three branches and came back to its fork, where it undid a revert.
A copy kept the two newest `landed-from` ids, and so lost the only id that all copies share.

It now keeps its source and the first original. Every release reads both headers alike, so no cluster version is needed. A third copy made by 5c1499f still lacks its original.

Test: `TestHost_Prepare_landsEachChangeOnceInRandomHistories`.
