#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>

#include "base/result.h"
#include "os/disk/refused_files.h"

namespace rocksdb {
class DB;
struct Options;
class Status;
}  // namespace rocksdb

// Has RocksDB treat the errors of the disk as env/disk_faults.h does.
namespace th {

// A failed write can then be resumed, and a table's read that stays refused gives kBadSector. The errors of work in the
// background go to `refused`, which outlives the database.
void handle_disk_faults(rocksdb::Options& options, RefusedFiles& refused);
// Whether a read or an opening of a table, in any database of this process, has been under way for longer. Quick.
bool table_read_exceeds(std::chrono::microseconds limit);
// Lets a database that an error has stopped try again. Returns whether it takes writes now.
bool resume(rocksdb::DB& database);
// Every call that flushes the database goes through this. It is made again if an earlier error was in its way.
rocksdb::Status flush_or_resume(rocksdb::DB& database, absl::FunctionRef<rocksdb::Status()> flush);

// Whether a file has wrong bytes or is missing. One that could not be read may be whole, and is not damaged.
bool is_damage(const rocksdb::Status& status);
Result<> to_result(const rocksdb::Status& status);

}  // namespace th
