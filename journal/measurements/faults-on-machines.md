# Faults at load on nine machines

**Question.** Processes on one machine share a disk and a page cache, and a killed one closes its connections. What do clients see when every machine loses power,
when a machine that owns about 200,000 repositories vanishes, and when a zone is cut off? Nine servers are the fewest on which each of three zones
can spread the replicas of a lost machine over two others.
