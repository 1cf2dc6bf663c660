# The console misled about stopped followers and dead nodes

**Status:** Fixed.

**Found by:** the console tester.

**How it showed:** A stopped follower was "followed". A page that was opened after a node's death lacked that node's refusals, and said only that it lacked the latest. A look-up while the node was down
said "Failed to fetch". Each poll took the keyboard's focus and the selected text. Under a light load every partition took "0% of a core".

**Cause:** The state came from the kind of the source. Each poll built the page anew, and the browser's errors were shown as they came.

**Fix:** A follower is current only while its lag is under ten seconds. The cluster cannot tell a stopped one from one that is behind, so the page says both. The table of refusals names each node that it leaves out
or counts as last heard. A poll changes only the elements that differ, and loads have three digits.

**Test:** `test_a_stopped_follower_is_not_called_current`, `test_a_silent_node_is_named_and_its_errors_stay_counted`, `test_a_poll_leaves_the_selected_text`, `test_a_page_whose_node_is_dead_says_so_and_keeps_the_focus`.

**Cost:** None.
