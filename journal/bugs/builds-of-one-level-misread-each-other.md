# Two builds with the same level and other encodings joined each other

**Status:** Fixed from 0.8.0 on.

**Found by:** the operator tester.

**How it showed:** A node of 3032c238 joined nodes of 87a2ec45, and a load through it hung. Both call themselves 0.7.0 at level 1.

**Cause:** A level's encodings may change until its release, and nothing in the greeting told such builds apart.

**Fix:** The name in the greeting carries a digest of the newest level's record, which a test holds equal to the program's encodings. Builds with the same newest level and different digests refuse each other, and log both names.
Nothing can tell 87a2ec45 from the released 0.7.0, as their greetings are the same. A cluster of such a build must stop all nodes to upgrade.

**Test:** `Peers.BuildsThatEncodeOneLevelDifferentlyRefuseEachOther`.

**Cost:** Two unreleased builds of one level cannot be exchanged node by node if any encoding differs.
