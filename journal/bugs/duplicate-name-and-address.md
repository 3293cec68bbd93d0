# A second process with a copied name and address kept running

An independent model-run test of operations started a node from an unedited copy of another's settings. The placement leader looked for
a namesake only if the addresses differed, so both reported, and the map changed twice a second.

A check by the leader would make it dial every node after a full restart. Instead a node whose record in the map names another process
dials its own advertised address, and exits if that process answers. Cost: one handshake after each restart.

Test: `TestService_StopIfDuplicate_findsProcessAtItsAdvertisedAddress`.
