# Another namespace's events could expire an idle feed's cursor

An independent model-run review of the REST API suspected this, and a unit test confirmed it. A feed without events used a floor that is common to
its shard. So a reader who reconnected after a day without pushes got 400, although it had missed nothing. From cluster version 4 each feed keeps its own floor.

Test: `TestFeed_keepsTheLastCursorOfAnIdleNamespace`. Cost: one small catalog row remains for every namespace that ever had a push.
