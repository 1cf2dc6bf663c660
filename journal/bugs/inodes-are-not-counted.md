# A disk without inodes got no warning and no reserve, and then no table could be dropped

**Status:** Fixed.

**Found by:** the `outside` tester, at b4b186c.

**How it showed:** `status` said that all was well with no inode left. Calls then got `no_leader`, and a drop failed.

**Cause:** Free bytes were the only measure of room.

**Fix:** A free inode counts as 1 MiB, and the room is the lesser of the two measures.

**Test:** `PosixRoom.FewInodesAreLittleRoom`, which needs the right to mount.

**Cost:** `status` shows less free than `df` on a disk with under one free inode for each MiB. A user's quota is still not measured.
