# A rescue that names one disk closes no table

**Status:** Fixed in 0.10.0, from `upgrade finish` on.

**Found by:** the tester of the operator's tools and the tester of clients and connectors, each by itself.

**How it showed:** One node came back on a copy of its folder, and another's disk was declared lost. `load` called 1,000 rows "already there" with 730 stored, and mirrors kept 160 of 200 rows without lag. Three nodes with `--replicas=5` did the same after losing two disks.

**Cause:** A declaration counted as costly only if it named half of `replicas`. But a replica in doubt may be an old copy, and a group may have fewer voters than `replicas`.

**Fix:** The node that takes the command asks of each group whether half of its disks have answered without a replica in doubt (`may_lose_writes`). If not, the entry says that it is a rescue. A node notes on its disk that it was in doubt when it first heard, so a repeated command learns it too. This needs level 4.

**Test:** `test_rescues_that_name_few_disks.py`.

**Cost:** A power cut that costs one disk of three now closes the tables too, as it already ended the tokens: nobody can tell it from an old copy. So does a declaration while another disk of the same group is silent.

**What failed:** The note was first only in memory. The tester of the fixes of swaps crashed the node between the news and the record, and the repeat closed nothing.
A command that is never repeated has [an entry of its own](cut-declaration-closes-no-table.md). At level 3 only the old rule holds.
