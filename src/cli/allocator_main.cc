#include <jemalloc/jemalloc.h>

// jemalloc's settings, which MALLOC_CONF overrides. A thread of its own returns freed memory, so that an idle node
// shrinks and the loop does not do it. os/process/process.h says when huge pages are used. Large blocks are kept
// for reuse like any others, since a virtual machine is slow to get fresh pages. Each run of a function takes
// a few buffers of some hundred KiB, which its thread gets back at once and still has in the CPU's cache. They would
// also set off a trimming of that thread's cache at every call.
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,thp:always,oversize_threshold:0,tcache_max:524288,"
    "tcache_nslots_large:4,tcache_gc_incr_bytes:8388608";
