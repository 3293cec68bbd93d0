# A restricted fork's feed reported its inherited refs

An independent model-run test of the REST API forked at a ref and followed the fork from `cursor=0`. The first event was an update that nobody had
pushed. The fork's first effect stored its refs as changes. It now stores them as copied refs, which every release applies and which have no event.

Filtering the event was rejected: before cluster version 3 it cannot be told from a first push. Existing forks therefore keep it.

Test: `TestRefFeedHasNoEventForInheritedRefs`. No cost.
