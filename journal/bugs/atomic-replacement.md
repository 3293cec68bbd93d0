# A refresh could not replace `release` by `release/1.0`

Found by an independent model-run test of imports. The refresh is one atomic push, and the server checked new names against the refs that the same push deletes, as git 2.39 does.

Deleted refs are now ignored in an atomic push too. That is safe, because a rejected deletion rejects the creation with it.

Test: the cases "atomic replacement" and "denied replacement" of `TestHost_Prepare_appliesRefRules`.
