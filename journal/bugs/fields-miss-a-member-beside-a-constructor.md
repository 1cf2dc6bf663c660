# `TH_FIELDS` could miss a member if the struct or its base had a constructor

**Status:** Fixed

**Found by:** reading the code, at d7bdfce

**How it showed:** `struct B : A { int y; bool z; TH_FIELDS(x, y) }` compiled if `A` had a constructor, and `z` was lost.

**Cause:** [Members were counted](fields-of-a-base-hide-a-missed-member.md) by trying initialisers, which works only for aggregates. Any other struct was weighed, and a small member fits in the padding.

**Fix:** The compiler lists the members of any struct and its bases, through `__builtin_dump_struct`. That list follows references, so for a struct that holds one it cannot be made at compile time. Such a struct can only be printed. It is weighed, and if it is an aggregate it must take no more initialisers than the list has names. Its members are then counted when it is printed, and a missing one ends the call.

**Test:** The assertions on `OnMade`, `MissesOnMade` and `RefersAndMisses` at the end of `sdk/test/doors_test.cc`, and `test_a_struct_with_a_reference_and_a_base_misses_no_member` in `tests/sdk/test_right_services.py`.

**Cost:** A struct with a constructor and a small unlisted member no longer compiles. One with a reference, and with a base or a constructor, may compile and end the call that prints it.
