# A call that fits `call_bytes` gets a final `422` while two nodes stand in for one

**Status:** Fixed

**Found by:** the call fix tester. b4b186c has it too.

**How it showed:** One node led all the accounts with many payees, and sent one reply of 100 KB. While it was away two others each sent those payees, and the call passed its cap of 140,000 bytes.

**Cause:** The earlier fix assumes that stand-ins join shares. They also split the absent node's share.

**Fix:** While a node is away, the refusal is final only if the replies pass the cap when, of all those that may hold a part of its share, only the largest counts. Otherwise it is `503`.

**Test:** `test_a_share_that_two_stand_ins_split_does_not_pass_call_bytes`.

**Cost:** A call that really passes `call_bytes`, but in no single reply, can get `503` in place of `422` for as long as a data node is absent, dead or draining. Its detail names the cap.
