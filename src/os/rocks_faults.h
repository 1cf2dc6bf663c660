#pragma once

#include "base/result.h"

namespace rocksdb {
struct Options;
class Status;
}  // namespace rocksdb

// Has RocksDB treat the errors of the disk as env/disk_faults.h does.
namespace th {

// A failed write can then be resumed, and a table's read that stays refused is corruption.
void handle_disk_faults(rocksdb::Options& options);

bool is_damage(const rocksdb::Status& status);
Result<> to_result(const rocksdb::Status& status);

}  // namespace th
