# Two deadlines ended by the later of two clocks

`Command.Time` is the upper bound of the cluster's time, which is right for starting a deadline. Two rules of the catalog also compared
deadlines with it. A purge wrote no tombstone if the last push seemed an hour old, so an open stream lost its last events. A push
forgot that its token had pushed to an earlier repository of the name, which protects the new one from a resent push.

The bounds are far apart only while two nodes disagree and no third answers, so no fault test had reached this. It was found by listing
the uses of `Command.Time`, and shown with two owners in one process whose clocks are 50 hours apart.

## Fix

From cluster version 5 a command also has `TimeError`, the width of the range, and both rules use the lower bound. The field is absent
while the clocks agree, and old entries replay as before.

Always writing the tombstone was rejected, because it adds a row to each deletion of the main job and does nothing for the second rule.
