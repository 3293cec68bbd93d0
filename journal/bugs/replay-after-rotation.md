# A repeated request got another token after a rotation

An independent model-run test of operations repeated a creation and a mint during the overlap of a secret rotation. The records hold
claims and no token, and the gateway signed those with the new key.

The claims of a mint, and from cluster version 4 the record of a keyed creation, now name the signing key. Once that key has expired,
the active one signs, because the first token would be useless.

Test: `TestSecretRotation_keepsTheTokenOfARepeatedRequest`. Cost: 8 bytes in the record of such a repository.
