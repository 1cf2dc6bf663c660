# `status` hid that the archive hung on the nodes next in line

**Status:** Fixed.

**Found by:** the tester of the fixes to rescues and archives.

**How it showed:** The folder hung on the catalog's two other nodes, and no problem showed for two minutes.

**Cause:** Their probes timed out, which looks like a node that is down.

**Fix:** A node whose probe has not ended after 6 s answers that its folder hangs.

**Test:** `test_status_names_a_successor_on_which_the_folder_hangs`.

**Cost:** None. But since 88a17625 brought the probes, such a node waits for them when it is stopped, up to the 20 s that bound any stop, as a keeper always has.
