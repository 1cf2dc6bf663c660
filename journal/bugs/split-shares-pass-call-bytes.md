# A call that fits `call_bytes` gets a final `422` while two nodes stand in for one

**Status:** Open

**Found by:** the call fix tester. b4b186c has it too.

**How it showed:** One node led all the accounts with many payees, and sent one reply of 100 KB. While it was away two others each sent those payees, and the call passed its cap of 140,000 bytes.

**Cause:** The earlier fix assumes that stand-ins join shares. They also split the absent node's share.

**Fix:** None was tried. The refusal should be `503` if the replies fit once each preferred leader's share counts only once.

**Test:** `test_a_share_that_two_stand_ins_split_does_not_pass_call_bytes`, which is expected to fail.

**Cost:** None.
