# Two equal bodies without a key are stored once

**Status:** Open

**Found by:** the known-bugs tester

**Test:** `test_each_acknowledged_sale_is_stored`, which is expected to fail
