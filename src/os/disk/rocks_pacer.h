#pragma once

#include <rocksdb/options.h>

namespace th {

// Starts RocksDB's thread for flushes, and these for compactions, below the priority of the loop. Call it before any
// database is opened, which would start them at the priority of its opener.
void start_rocks_threads(int for_compactions);

// Makes a database's automatic compactions background work (base/background.h), which gives way to calls at each write
// to a file. Flushes, the compactions of a purge, and those that a stalled write waits for never wait.
void compact_in_the_background(rocksdb::Options& options);

}  // namespace th
