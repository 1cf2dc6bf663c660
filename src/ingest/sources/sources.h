#pragma once

#include "ingest/read/leader_reads.h"
#include "ingest/sources/settler.h"
#include "partition/commands.h"

namespace th {

// Of one encoded SourceRequest. The loop decodes it, and a byte can become some hundred.
inline constexpr std::size_t kMostSourceRequestBytes = 128_KiB;
// Of the names, and of the first rows, in one FindSources. That bounds its answer.
inline constexpr std::size_t kMostSoughtSources = 256;

// The partition that keeps the records of the table's sources.
PartitionId keeper_of_sources(TableId table, std::uint32_t partitions);
Proposal use_sources(Level level, TableId table, std::uint32_t partitions, SourceRequest request,
                     const WriteId& write = {}, std::optional<std::uint64_t> losses = {});
Result<SourceRecords> decode_sources(const Result<Bytes>& outcome);

// Only such an id can be a file's. A body's is a hash.
inline bool may_be_of_a_file(std::uint64_t id) { return id % 2 == 1; }

// A row of a file, by its position and either its RowHasher::hash_of() or its digest.
struct SoughtRow {
  std::uint64_t position = 0;
  std::uint64_t hash = 0;

  auto operator<=>(const SoughtRow&) const = default;
};
struct EqualRow {
  SoughtRow sought;  // With its hash_of(), however it was found.
  std::int64_t digest = 0;
  bool may_be_plain = true;  // Only release 0.8.0 reads it.

  bool operator==(const EqualRow&) const = default;
};
inline constexpr std::size_t kMostSoughtRows = 4096;  // They fit kMostSourceRequestBytes.

// Asks for the rows without a key whose ids no record has. They come from bodies, or from files whose records are lost.
// A sweep gives one position for each such id, or zero if there are too many, and counts the rows that are sought.
struct Strays {
  static constexpr std::size_t kMostKnown = 8192;   // These two
  static constexpr std::size_t kMostSought = 2048;  // fit kMostSourceRequestBytes together.

  std::vector<std::uint64_t> known_ids;  // Sorted.
  std::uint64_t through = 0;             // Rows at later positions are passed over.
  std::vector<SoughtRow> sought;         // Sorted, with the hashes of their keys alone, which no update changes.

  bool operator==(const Strays&) const = default;
};

// Counts the stored rows of a source in one partition, or deletes some. That scans the partition's part of the table.
struct SweepSource {
  SourceTicket ticket;
  PartitionId partition;
  bool deletes = false;
  Since<2, std::uint64_t> hashed_rows;                            // Only release 0.8.0 sets it,
  Since<2, bool> hashes_row;                                      // and this.
  Since<2, std::vector<SoughtRow>> sought;                        // Sorted. It also finds the equal rows of any source.
  Since<2, std::optional<std::vector<std::uint64_t>>> known_ids;  // Likewise only of release 0.8.0,
  Since<2, std::uint64_t> through;                                // and so is this.
  Since<3, bool> counts_all;   // It only counts the partition's rows, of any source or none. That takes no scan.
  Since<4, bool> asks_erased;  // It only counts one if the partition says yes to AskErased.
  Since<4, std::optional<Strays>> strays;
};
struct Swept {
  std::uint64_t rows = 0;
  std::optional<PartitionId> next;  // To sweep. It is the same one if that may have more rows.
  Since<2, std::uint64_t> hash;     // Unused, like that of SourceRows.
  Since<2, std::vector<EqualRow>> equal;
};

struct SourceRows {
  LeaderHint leader;
  std::optional<std::uint64_t> count;
  Bytes primary_keys;  // From a RowBatchBuilder.
  bool more = false;
  Since<2, std::uint64_t> hash;
  Since<2, std::vector<EqualRow>> equal;

  bool served() const { return count.has_value(); }
};

struct FindSourceRows {
  static constexpr MessageKind kKind{601, Lane::bulk};
  using Reply = SourceRows;
  TableId table;
  SweepSource sweep;

  PartitionId partition() const { return sweep.partition; }
  static bool is_large() { return true; }
};

// A node's way to the records of sources, and to the rows of one. Loop thread only.
class Sources {
 public:
  Sources(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster);

  void use(TableId table, SourceRequest request, const WriteId& write, Instant deadline, Done<SourceRecords> done);
  void sweep(TableId table, const SweepSource& sweep, Instant deadline, Done<Swept> done);
  void draw_turn(TableId table, bool raises, Instant deadline, Done<std::uint64_t> done);

 private:
  void find(const FindSourceRows& request, Instant deadline, Done<Swept> done);
  void ask_erased(TableId table, PartitionId partition, Instant deadline, Done<Swept> done);
  std::optional<PartitionId> after(PartitionId partition) const;
  // Also fences the source's loads in that partition.
  void erase(const FindSourceRows& request, Bytes primary_keys, Instant deadline, Done<> done);

  Env& env_;
  Cluster& cluster_;
  LeaderReads<FindSourceRows> reads_;
  Settler settler_;
};

}  // namespace th
