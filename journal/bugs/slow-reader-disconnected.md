# A client that read 4 kB/s was disconnected

- **Cause:** the write timeout of 60 s restarted only when the socket became writable. Linux reports that once half of
  `TCP_NOTSENT_LOWAT`, 256 KiB, is free, and a receiver reopens its window in steps. A slow client needed longer for that.
- **Fix:** a blocked write wakes eight times within the timeout, and compares `tcpi_bytes_acked`. Any acknowledged byte restarts the timeout.
  The first check of a connection only records the count, so a silent client is closed after 60 to 67.5 s. A write that does not block makes no further system call.
- **Rejected:** a lower `TCP_NOTSENT_LOWAT` only moves the threshold, and costs fast clients more wake-ups. One check at the end of the
  timeout would keep a silent client for 120 s.
- **Limit:** the server cannot see reads that do not reopen the client's receive window. Such a client looks exactly like one that has stopped.

One run on loopback, reading a 20 MB response slowly for 135 s:

| Response, rate | 06eae7c | Now |
|---|---|---|
| Pack, 4 kB/s | Disconnected | Complete |
| Pack, 4 kB/s after 5 MB at full speed | Disconnected | Complete |
| `raw`, 4 kB/s | Complete | Complete |
| `raw`, 4 kB/s after 5 MB at full speed | Disconnected | Disconnected |
| `raw`, 2 kB/s | Disconnected | Complete |
| Pack, 2 kB/s; either, 1 kB/s | Disconnected | Disconnected |
