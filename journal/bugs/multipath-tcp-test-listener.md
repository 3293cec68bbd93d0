# A firewall test failed on a kernel with Multipath TCP

- **Found by** `.ci/run` on Linux 7.3.
- **Symptom:** `TestDoHTTP_endsIfAFirewallBlocksOnlyTheDialsOfOnePair` failed in every run, with "operation not supported".
- **Cause:** Go's listeners use Multipath TCP where the kernel has it, and such a socket accepts no packet filter. The product's listeners already disable it.
- **Fix:** The two tests that drop packets use `sockettest.ListenTCP`, which disables it too. Their assertions and timing are unchanged.
