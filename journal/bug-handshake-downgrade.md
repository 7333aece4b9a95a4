# One flipped bit in a handshake turned the checksums off

- **Found:** A developer (a model), by reading. No loss was shown, which would need a second error that TCP misses.
- **Cause:** An offer of versions 1 to 3 differs in one bit from that of 0.1.0. Both ends then use version 1, which has no checksums.
- **Fix:** The high byte of an offer's highest version holds the complement of the low byte. Every release takes the minimum of the offer and its own version, so earlier ones are not affected.
- **Test:** `HandshakeTest`.
- **Cost:** Protocol versions end at 254. Both ends need 0.3.1 for the check.
