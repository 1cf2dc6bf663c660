# A bit that flipped on its way was restored into results, rights and schemas

**Status:** Fixed.

**Found by:** the `edges` tester, at b4b186c.

**How it showed:** Through a proxy that flips one bit, a restore ended well, and a principal could read `ledger2027` in place of
`ledger2026`. The same could happen to the catalog and the manifests on their way into a backup.

**Cause:** These bodies had no checksum.

**Fix:** Every body of a backup or restore that is not a file with its own checksum is sealed. A request's checksum covers its path and
query too. A mismatch is retryable, so the command sends or asks again by itself.

**Test:** `test_bits_that_flip_on_the_way_to_the_nodes_are_not_restored` and `test_a_bit_that_flips_on_the_way_from_the_nodes_is_not_saved`.

**Cost:** The protocol between the commands and the nodes changed. The folder's format did not.
