# A lone call with many large windows runs until its deadline

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** On a used node of 512 MiB, calls with 9 to 16 windows of 150,000 keys took a core until their deadline, and got 503 or
504. Earlier they took under 2 s.

**Cause:** By reading, an order that `WindowRoom` refuses drops its windows. Holding nothing, it is admitted again, and scans without bound.

**Fix:** None has been tried. Without that room, such calls took a node to three times its memory, which is worse.

**Test:** `test_a_lone_call_with_many_windows_gets_a_final_answer`, expected to fail.

**Cost:** None.
