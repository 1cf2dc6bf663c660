#pragma once

#include <rocksdb/db.h>

#include <set>

#include "base/result.h"

namespace th {

// Takes the earlier values of some keys out of one database's files, and checks that they have gone. One thread at a
// time.
class RocksHistory {
 public:
  // Afterwards no file of the database has what a key with one of these prefixes had before its last flushed change.
  rocksdb::Status rewrite(rocksdb::DB& database, const std::vector<Bytes>& prefixes);
  // Fails while a file that any rewrite() has replaced is on the disk.
  rocksdb::Status check_deleted(rocksdb::DB& database);

 private:
  std::set<std::string> replaced_;  // Their paths.
};

}  // namespace th
