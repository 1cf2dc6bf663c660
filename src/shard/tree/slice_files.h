#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <set>

#include "env/env.h"
#include "shard/tree/slice_format.h"
#include "shard/tree/slice_store.h"

namespace prometheus {
class Counter;
}

namespace th::slices {

// The files of the standing families, two for each in each replica's folder (docs/formats/slices.md). The *crown* has
// the slices of groups, and is read whole. The other has a *record* for each block, with its slice and its leaves.
// Records are nine tenths of all bytes. They are appended as they are made and read one at a time, so memory need not
// hold them. Any file may be lost, torn or old. Its calls block, and are safe from any thread.
class SliceFiles {
 public:
  struct Tree {
    std::shared_ptr<Family> family;
    std::shared_ptr<const Outline> outline;
    std::uint64_t table_bytes = 0;
  };

  SliceFiles(Env& env, SliceStore& store);

  // Gives the store what the family's crown has of this outline, and the store lacks.
  void load(const Family& family, PartitionId partition, const Outline& outline);
  enum class Stored : std::uint8_t { no_block, not_this, without_leaves, with_leaves };
  // What the family's file of records has of the block.
  Stored stored(const Family& family, PartitionId partition, const Outline::Part& block) const;
  bool has(const Family& family, PartitionId partition, const Outline::Part& block) const {
    return stored(family, partition, block) >= Stored::without_leaves;
  }
  // Whether its record and the memory both lack one. A record loses those with dead rows when it is written again.
  bool has_lost_a_leaf(const Family& family, PartitionId partition, const Outline& outline, const Outline::Part& block);
  // Gives the store the block's slice from there, and with the number of a leaf that it has, all leaves too. Returns
  // whether it could.
  bool load(const Family& family, PartitionId partition, const Outline::Part& block, std::optional<std::uint32_t> leaf);
  // Has the disk begin on that.
  void will_load(const Family& family, PartitionId partition, const Outline::Part& block);

  // Counts the calls of remove_all().
  std::uint64_t era() const { return era_; }
  using NewBlocks = std::optional<absl::flat_hash_set<std::uint64_t>>;
  // Writes the files of its trees that have fallen behind, until they take as much room as their table, and removes the
  // partition's others. Or it `only` appends the records of the blocks with those names.
  struct Saving {
    PartitionId partition;
    std::uint64_t era = 0;  // From before the trees were taken. It ends once that has passed.
    NewBlocks only;
    bool frees_memory = false;  // Of the pages that it writes, and of the new blocks' slices that are on trial.
    bool unloads = false;       // The slices of all blocks and groups leave the memory.
    std::deque<Tree> trees;     // Those that are left.
    bool has_ended = false;
    Instant due = Instant::max();  // Of the next, which rids the files of the rows that have gone by then.
    std::map<TableId, std::uint64_t> taken_bytes;
    std::set<Digest> wanted;
  };
  // Takes it on by about as much work as a block's pass.
  void save_some(Saving& saving);
  // The node holds only these partitions, which ascend. The others' folders have gone.
  void keep_track_of(std::span<const PartitionId> partitions);
  // Durably.
  Result<> remove_all();

  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  // What one tree has on the disk.
  struct Written {
    Instant at;  // When it last held nothing of rows that have gone.
    std::uint64_t crown_bytes = 0;
    std::uint64_t records_bytes = 0;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> parts;  // The names and stamps in the crown, ascending.
    absl::flat_hash_map<std::uint64_t, Record> records;          // By name.
    std::uint64_t unlisted_rows = 0;                             // Of the records that the crown does not know.
    bool is_sound = true;                                        // The crown.
    bool is_checked = false;                                     // The records are known to have their checksums.

    void note_crown(const Crown& crown, std::uint64_t size_bytes);
    bool has_only(const Outline& outline) const;
  };
  using Name = std::pair<PartitionId, Digest>;
  // The leaves that a record lacks.
  struct Unsaved {
    int in_memory = 0;
    int lost = 0;
  };

  Unsaved count_unsaved(const Family& family, PartitionId partition, const Outline& outline, const Outline::Part& block,
                        const Record& record);
  std::shared_ptr<const Written> find(const Name& name) const;
  std::pair<Crown, Written> read_crown(const Name& name, const Form& form);
  std::vector<StoredSlice> read_record(const Name& name, const Record& record, const Form& form);
  Bytes read_record(const Name& name, const Record& record);
  Instant stale_from(const Written& written) const;
  void drop_from_first_stale(const Name& name, const Tree& tree, Written& written);
  Result<Written> save(const Name& name, const Tree& tree, const Saving& saving);
  std::vector<StoredSlice> slices_of(const Name& name, const Tree& tree, const Outline::Part& block);
  Result<> write_records(const Name& name, const Tree& tree, const Saving& saving, Written& written);
  Result<> write_crown(const Name& name, const Tree& tree, Written& written);
  Shared current(const Name& name, const Tree& tree, const Outline::Part& part);
  void remove_others(PartitionId partition, const std::set<Digest>& wanted);
  Result<> write(const std::string& path, std::uint64_t offset, std::string_view bytes, bool frees_pages);
  void free_written_pages();
  void note(const Name& name, std::shared_ptr<const Written> written);

  Env& env_;
  SliceStore& store_;
  prometheus::Counter& reads_;
  std::atomic<std::uint64_t> era_ = 0;
  std::atomic<std::uint64_t> size_bytes_ = 0;
  std::mutex changing_;                                   // Held while files change, and guards the next two.
  std::deque<std::pair<Instant, std::string>> flushing_;  // Their pages are on their way to the disk.
  std::set<PartitionId> swept_;                           // Their folders have no files but those in `written_`.
  mutable std::mutex mutex_;                              // Guards the rest.
  std::map<Name, std::shared_ptr<const Written>> written_;
};

}  // namespace th::slices
