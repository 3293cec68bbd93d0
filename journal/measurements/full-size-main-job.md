# Where the time goes in the main job at full size

**Question.** One 32-core machine carries a tenth of the user's peak, over loopback. With 110,000 operations/s, 900,000 live sessions and
client TLS on separate machines, are the machines computing, sending, writing or waiting, and which ones set the tail?
