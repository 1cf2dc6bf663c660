# An only voter serves its original folder after a copy of it has run elsewhere

**Status:** Open

**Found by:** the design of [doubt and swaps](../doubt-and-swaps.md).

**How it showed:** A one-node cluster's folder is copied, and takes writes on another machine. The original then starts on the first machine, and answers without them.

**Cause:** Nothing on the first machine has changed, and there is no peer to refuse its generation.

**Fix:** None is possible without a second node to remember the copy.

**Test:** `test_the_folder_of_an_only_node_is_not_served_after_its_copy_ran_elsewhere`, expected to fail.

**Cost:** None.
