# A purge left deleted values in `cluster/habits`

**Status:** Fixed.

**Found by:** the `calls`, `operator` and `record` testers, at b4b186c.

**How it showed:** An address that calls had filtered by was in that file on every node after a delete and a purge.

**Cause:** Habits hold their filters and arguments, and nothing but two idle hours ended one.

**Fix:** Each node's part of a purge first forgets all habits and recent jobs, and rewrites the file. For a minute it then takes none from its peers. A drop alone still
leaves the table's habits until a purge, or until they lapse.

**Test:** `test_a_purge_takes_the_values_that_calls_filtered_by`.

**Cost:** After a purge, followers slice ahead only once a question has been asked three more times. It was not measured.
