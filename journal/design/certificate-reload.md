# Reloading the TLS certificate

## Problem

At 0b2bdf3, a renewed certificate needed a restart, an expired one loaded silently, and each TCP health check logged a warning.

## Options

This entry was written after the implementation. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Reload on SIGHUP | Each renewal tool needs a hook, and a Kubernetes secret changes without one |
| Watch the files with inotify | Tools replace symbolic links or whole directories, and each way needs its own handling |
| Read the files in each handshake | Loading a P-256 pair takes 68 µs on a busy machine, and a hung disk would stop all handshakes |
| **A handshake starts a reload in the background, at most every 10 s** | Chosen. It works with any way of replacing the files, and needs no permanent goroutine |

The price is that the first client after an idle period still gets the old certificate. In runs that replaced both files under a
running node and connected once a second, the new one was served within 12 s.

A renewal writes two files, so a reload can see a certificate and a key that do not match. Such a pair, or an expired one, is logged
and the previous pair stays. At the start there is no previous pair. An expired certificate is then logged as an error but used: exiting
would take the node's replicas away from clients of other nodes, and certificates tend to expire together.

A failed handshake is logged at the debug level. `gitfleet_tls_certificate_expiry_timestamp_seconds` feeds an alert.
