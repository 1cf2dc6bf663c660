#pragma once

#include "rows/scan/table_scan.h"
#include "sandbox/program.h"

namespace th::sums {

// All the rows that one order gives its function: those between a window's ends and the nearest stored sums, and those
// that no sums hold. They are listed first, then read together without waiting for the disk, and then fed to one run of
// the function. One thread.
//
//   Edges edges(input, misses);
//   for each partition: edges.enter(version), then locate() and add() for its blocks, and add_memory()
//   edges.fetch();
//   if (misses.empty()) program.run_shaped(stage, args, edges, sink, allowance);  // The sink asks for tag().
class Edges final : public RowSource {
 public:
  // Tells the sink what to do with a chunk, such as to subtract it. Tags are small numbers. Rows with one tag share
  // chunks, and count as one partition for the caps. The tags are fed in ascending order.
  using Tag = std::uint32_t;

  // Both outlive it. The input's filters apply to all rows, but for those that bound the order column.
  Edges(const ScanSpec& input, rows::Misses& misses) : input_(input), misses_(misses) {}
  ~Edges() override;

  // Comes before the rows of each version, which outlives this. Fails if the table lacks a column.
  Result<> enter(const rows::TableVersion& version);
  // Prepares for locate() in blocks that the window cuts, all at once so that their waits for memory overlap.
  void foresee(std::span<const rows::Block* const> blocks, rows::Range window);
  // It is exact unless a read misses. It then tells what it can, so that the rows are asked for in the same round.
  Result<rows::Located> locate(const rows::Block& block, rows::Range window);
  // Those of the rows whose order is in the window, but for `dead`, which may be null. The arguments outlive this.
  void add(Tag tag, const rows::Block& block, rows::Run rows, rows::Range window, const rows::RowSet* dead = nullptr);
  // The live rows of the memory table that are in the window.
  void add_memory(Tag tag, const rows::TableVersion& version, rows::Range window);
  void add(Tag tag, const rows::Stretch& stretch);
  // The rows that are added from now on count there, if they pass the filters and are fed. It outlives this.
  void count_into(std::uint64_t& fed_rows) { counter_ = &fed_rows; }
  // At most how many rows were added.
  std::uint64_t listed_rows() const { return listed_rows_; }

  // Comes once, after all rows were added. It reads up to a million rows. Any more are read while the function runs,
  // as by any long scan.
  Result<> fetch();

  Result<bool> next_partition() override;
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;
  // Of the latest chunk.
  Tag tag() const { return tag_; }
  // Forgets all rows, for another round with the same versions.
  void clear();

 private:
  using Group = std::vector<rows::Portion>;
  struct KnownCut {
    const rows::Block* block;
    rows::Range window;
    rows::Run rows = {};
  };

  std::shared_ptr<rows::CachedBlock> pin_if_busy(const rows::Block& block) const;
  Result<rows::Run> cut(const rows::Block& block, rows::Range window);
  void add(Tag tag, rows::Portion portion);

  const ScanSpec& input_;
  rows::Misses& misses_;
  std::unique_ptr<rows::TableScan> scan_;
  rows::BlockCache* cache_ = nullptr;  // These two are set once a version has had a block.
  std::uint32_t block_rows_ = 0;
  absl::InlinedVector<std::uint64_t, 16> uncached_;  // See Portion::uncached_name().
  absl::InlinedVector<KnownCut, 32> cuts_;           // From the last foresee().
  std::vector<Group> groups_;                        // By tag.
  std::uint64_t wide_spread_ = 0;                    // In the version that was entered last.
  std::uint64_t listed_rows_ = 0;
  std::uint64_t* counter_ = nullptr;
  Tag tag_ = 0;
  Tag next_tag_ = 0;
};

}  // namespace th::sums
