# `IN` gave false for null if its subquery ran on the hosts

**Status:** Fixed. No release had it.

**Found by:** the tester of the new SQL, with random statements of its own.

**How it showed:** `o.id NOT IN (SELECT v FROM i WHERE i.k = o.k AND i.id <> o.v)` passed 20,000 rows, and not 18,600. It took two large tables that are tied by their partition keys, few nulls, a second tie, and groups beyond `call_bytes`.

**Cause:** `IN` looks twice: for an equal row, and for a null. The first look ran within each partition, and left the inner table's columns in the joined rows. The second was sent to the hosts, and its condition read those columns for its own, which have the same names.

**Fix:** A subquery leaves only its result on the hosts, as it does on the coordinator.

**Test:** `test_in_is_null_though_one_half_of_it_runs_by_partition_and_the_other_is_sent`.
