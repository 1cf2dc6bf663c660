# A second process under a node's id went unnoticed, threw out the rightful one, or cut its links

**Status:** Fixed.

**Found by:** the `control` tester, at b4b186c.

**How it showed:** A replaced machine that booted made its successor stop. A copy with the same `advertise` ran on beside the
original. Two twins that had stopped left two rightful nodes dialling their addresses for good.

**Cause:** The check for a twin used the node's old catalog, and was skipped for equal addresses. Any greeting overwrote a peer's
address.

**Fix:** A node looks for a twin at the address in the fresh catalog before it joins, and at its own address at its start and
every 10 s. After a failed dial, the catalog's address and the one last heard take turns.

**Test:** `test_a_replaced_machine_that_boots_again_is_the_one_that_stops`, `test_a_machine_with_copied_settings_stops`,
`Peers.ANodeIsReachedAgainAfterATwinOfItHasComeAndGone`.

**Cost:** One handshake with itself every 10 s. An intruder that cannot reach the rightful process's address still takes the id.
