#include <jemalloc/jemalloc.h>

// jemalloc's settings, which MALLOC_CONF overrides. A thread of its own returns freed memory, so that an idle node
// shrinks and the loop does not do it. Large blocks are kept
// for reuse like any others, since a virtual machine is slow to get fresh pages. Only those over 20 MiB, more than a
// piece of a load needs, go back at once: each thread that has handled a large write would keep its own copies.
//
// Huge pages (thp:always) make scans of cached rows 1 to 3% faster. They are off because the kernel keeps all of one
// whose parts have been given back, unseen by the MemoryAccount, and that took up to 1 GB of 4 from the page cache.
// Turn them on where memory is to spare. See journal/background-work.md.
//
// A thread's own cache keeps its default bound, to blocks of 32 KiB. No other thread can empty it, so larger blocks
// would stay with each idle worker, outside the MemoryAccount.
//
// By default that cache is thinned after every 64 KiB that the thread allocates, which is twice in each subrequest, and
// the next has to fill it again from cold memory.
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,thp:never,oversize_threshold:20971520,"
    "tcache_gc_incr_bytes:4194304";
