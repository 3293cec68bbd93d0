# Certificates were loaded late, or too early

Model-run tests of operations found two faults. Only a handshake began a reload, so the first client after an idle period got the old
certificate. And only the end of the validity period was checked, so a certificate that was not valid yet replaced a working one.

A timer now reloads the files, and both ends are checked. Cost: an idle node reads two files every 10 s.
Test: `TestNewTLSConfig_servesNewestUsableCertificate`.
