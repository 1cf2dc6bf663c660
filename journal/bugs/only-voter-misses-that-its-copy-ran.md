# An only voter serves its original folder after a copy of it has run elsewhere

**Status:** Fixed

**Found by:** the design of [doubt and swaps](../doubt-and-swaps.md).

**How it showed:** A one-node cluster's folder is copied, and takes writes on another machine. The original then starts on the first machine, and answers without them.

**Cause:** Nothing on the first machine has changed, and there is no peer to refuse its generation.

**Until 0.6.0:** It had no fix. Take two runs: in one the copy is kept as a backup and never started, and in the other it takes writes elsewhere. The original's folder, boot memory, settings and messages are the same in both, and it must serve in the first.
So the copy would have to tell it, or refuse to serve itself. It cannot tell it, as the original may be stopped. It cannot refuse, as it is in the same position as the original after a reboot, or as the only copy of a machine that has burnt.

**Fix:** A folder [belongs to one machine](../waiting-for-the-operator.md#a-folder-has-a-home). A copy runs elsewhere only once the original is released, or the operator has said that it is gone.

**Test:** `test_the_folder_of_an_only_node_is_not_served_after_its_copy_ran_elsewhere`.

**Cost:** A move takes two commands.

**What failed:** Two ideas, on paper. A folder's times show that it was renamed, as in the test, but not that it was read by a copy. Tying a folder to its machine's id would make the copy ask the operator, who has already chosen to start it, and the original would still not know.
