# `TH_FIELDS` could miss a member if the struct or its base had a constructor

**Status:** Fixed

**Found by:** reading the code, at d7bdfce

**How it showed:** `struct B : A { int y; bool z; TH_FIELDS(x, y) }` compiled if `A` had a constructor, and `z` was lost.

**Cause:** [Members were counted](fields-of-a-base-hide-a-missed-member.md) by trying initialisers, which works only for aggregates. Any other struct was weighed, and a small member fits in the padding.

**Fix:** The compiler lists the members of any struct and its bases, through `__builtin_dump_struct`. Only a struct that holds a reference is still weighed, since that list cannot be made of it at compile time. If it is an aggregate, it must also take no more initialisers than the list has names. Such a struct can only be printed.

**Test:** The assertions on `OnMade`, `MissesOnMade` and `RefersAndMisses` at the end of `sdk/test/doors_test.cc`.

**Cost:** A struct with a constructor and a small unlisted member no longer compiles. A struct with a reference, and with a base or a constructor, may still miss a small member.
