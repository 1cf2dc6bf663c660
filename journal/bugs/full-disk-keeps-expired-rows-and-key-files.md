# Expiry freed no room on a full disk, and key files filled the reserve

**Status:** Fixed.

**Found by:** the `writes` tester, at b4b186c.

**How it showed:** With a shorter retention, all blocks stayed and writes stayed refused for an hour. Reading 20 keys made enough key files
to have all writes refused.

**Cause:** Only a checkpoint deletes blocks, and a node that refuses writes has no reason for one. Key files knew nothing of the reserve,
and locators nothing of room.

**Fix:** Derived files are made only while twice the reserve stays free. Below one and a half times the reserve they are removed, and
partitions that have lost rows make a checkpoint. Below the reserve, blocks with dead rows are rewritten too.

**Test:** `ShortDisk.*` in `disk_relief_test.cc`.

**Cost:** Calls by key and writes of random keys are slower on a nearly full disk. A node measures its disk twice a second more.
