# Deleting one large key kills all its replicas, and again at each start

**Status:** Fixed.

**Found by:** the tester of limits.

**How it showed:** A delete of 24 million rows of one partition key, in a table with `version_by`, took three nodes of 1 GiB past their cap together. The entry was committed, so each start applied it again.

**Cause:** The entry listed the place and the hash of every row, and then held all their versions in memory until a checkpoint. Without versions, and in an expiry, it still listed every place.

**Fix:** `Table::erase_keys` takes about a block at a time, as does an expiry. The versions are written as whole blocks into files without a name, which the next checkpoint copies. The entry and its outcome are as before, so this needs no level, and a folder that was struck starts. The same delete now peaks at 189 MiB. A node of 0.9.0 that was killed within a delete of 8 million rows finished it under the new program, at level 3 and in 154 MiB.

**Test:** `LargeKey` in `src/partition/deleted_versions_test.cc`.

**Cost:** The versions of a large key are written twice, and each block of them holds a descriptor until the checkpoint. The partition serves no table while the entry is applied. On a full disk the versions stay in memory up to `new_rows_bytes`, and beyond that the replica starts again from its checkpoint until there is room.

**What failed:** Only on paper: one version for the whole key would make its new rows stale, and slices in several entries would not be atomic. Files with names would be removed by a checkpoint that ends meanwhile.
