#pragma once

#include <atomic>

#include "cli/export/destination.h"
#include "cli/load/remote_table.h"
#include "ingest/read/page_protocol.h"

namespace th::exports {

Result<PageReply> read_page(Client& client, const load::RemoteTable& table, PageRequest request);

// What the threads of one export share.
struct Work {
  const load::RemoteTable& table;
  Condition condition;
  std::uint32_t partitions = 0;
  Destination& destination;
  std::atomic<std::uint32_t> next_partition = 0;
  std::atomic<bool> failed = false;
  std::atomic<std::uint64_t> read_rows = 0;
  std::atomic<double> read_partitions = 0;
};

// Copies one partition after another into files. One thread.
//
// A partition whose pin is lost is read again from its start, so what was written of it must go. Therefore a file has
// either rows of partitions that have been read to their end, or those of one partition alone.
class Copier {
 public:
  Copier(Work& work, Client client) : work_(work), client_(std::move(client)) {}

  // Asks for an empty page, so that a refusal comes before anything is written.
  Result<> check_right();
  // Until no partition is left, or another thread has failed.
  Result<> run();

 private:
  struct Unwritten {
    std::vector<PackedRows> parts;
    std::size_t size_bytes = 0;
    std::uint64_t rows = 0;

    void add(std::vector<PackedRows> more);
    bool fills_a_file() const;
  };
  struct Attempt {
    Unwritten rest;
    std::vector<std::string> files;
    std::uint64_t rows = 0;
    double progress = 0;
  };

  // Gives the partition's last rows, which are in no file yet.
  Result<Unwritten> copy(PartitionId partition);
  Result<> try_copy(PartitionId partition, Attempt& attempt);

  Work& work_;
  Client client_;
};

}  // namespace th::exports
