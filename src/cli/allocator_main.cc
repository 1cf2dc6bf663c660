#include <jemalloc/jemalloc.h>

// jemalloc's settings, which MALLOC_CONF overrides. A thread of its own returns freed memory, so that an idle node
// shrinks and the loop does not do it. os/process/process.h says when huge pages are used. Large blocks are kept
// for reuse like any others, since a virtual machine is slow to get fresh pages. Only those over 20 MiB, more than a
// piece of a load needs, go back at once: each thread that has handled a large write would keep its own copies.
//
// A thread's own cache keeps its default bound, to blocks of 32 KiB. No other thread can empty it, so larger blocks
// would stay with each idle worker, outside the MemoryAccount.
const char* malloc_conf = "background_thread:true,max_background_threads:1,thp:always,oversize_threshold:20971520";
