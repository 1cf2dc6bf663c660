# After two rankings, a `key` function got wrong groups and ended nodes

**Status:** Fixed

**Found by:** the reads tester, at 3032c238.

**How it showed:** After two SQL rankings of a table that is partitioned by a string, a `key` function counted over 21,000 cards where there were 4,392. Within five calls the node ended.

**Cause:** `RowList::number_texts` sized an array by the codes of the first block that it met, and kept it while the dictionary's address was the same. All blocks of a lexicon share that address, but one that entered later has more codes. These were read and written beyond the array. A grouped scan never asks for a lexicon, and met one only if another call had left it in the cache.

**Fix:** The array grows to each block's codes, and each code is checked against it in production. The other readers of a lexicon were read: `ChunkWriter::takes_runs` compares the count too, and `Portions::open` takes it from each block. `RowList::copy_last_source` also counted a lexicon's bytes against the call for each block, though the cache pays for them, so whether a call fitted could depend on earlier ones. It no longer does; that was found by reading, and has no test.

**Test:** `test_rankings_that_grow_a_lexicon_change_no_group_of_a_key_function`, which also runs under AddressSanitizer.

**Cost:** One comparison for each row of a grouped scan by a string.
