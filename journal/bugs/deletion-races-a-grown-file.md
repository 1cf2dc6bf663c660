# A deletion by content that races the load of the grown file takes that file's first rows

**Status:** Open.

**Found by:** the loading fix tester.

**How it showed:** `a,b` was stored. Its deletion and the insert of `a,b,c` came at once, both got `200`, and in 5 of 150 races only `c` was left. 0.3.0 does the same.

**Cause:** The deletion is judged by the claim that it read, and is applied whatever the claim is by then.

**Fix:** None was attempted. Sending the expected claim with the deletion would close the race only in the first row's partition: the insert can still pass the deletion in
another, and count rows as duplicates that then go. The claim would have to be held until the deletion has ended everywhere, with a lease for a node that dies. That changes its format.

**Test:** `test_a_deletion_that_races_the_grown_file_leaves_its_first_rows` is expected to fail.

**Cost:** None.
