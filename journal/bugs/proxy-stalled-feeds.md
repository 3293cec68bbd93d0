# Stalled feeds took the proxy beyond 128 MB

- **Found by** listing the responses that hold no transfer slot. No release had it.
- **Symptom:** 300 clients opened a ref feed with a backlog of 20,000 updates and stopped reading. The proxy's peak resident memory was 244 MB.
- **Cause:** A feed has no slot, so each could fill the 512 KiB window of its stream. A feed also took one of the 16 streaming slots for its whole life,
  so 16 feeds made the proxy spool every clone to its end.
- **Fix:** After a feed's first flush, the node waits for the proxy after every 8 KiB. A feed takes no streaming slot.
- **Result:** With 500 stalled feeds, waiting after every 32 KiB gave 131 MB, and after every 8 KiB 106 MB.
- **Cost:** A feed with a backlog advances by 8 KiB in each round trip to its node.
- **Test:** `TestExchange_sendsAFeedAtThePaceOfItsClient`.
