# On short disks, sound replicas deleted their blocks after a passing `EIO`

**Status:** Fixed.

**Found by:** the storage fix tester. A fix had caused it, and b4b186c does not have it.

**How it showed:** One replica had a flipped bit, and the other two could not read for two seconds. Those deleted their blocks to make room
for a copy of the bad one.

**Cause:** A damaged replica makes room as soon as a peer offers a copy, and one that was only unreadable counted as damaged.

**Fix:** Such a replica keeps its files until a copy has arrived whole, or until they fail their checksums.

**Test:** `ShortCopies.FilesThatWereOnlyUnreadableDoNotMakeRoomForACopy`.

**Cost:** A block with a real bad sector is repaired only on a disk that has room for a second copy of its partition.
