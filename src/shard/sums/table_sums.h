#pragma once

#include <mutex>
#include <set>

#include "shard/sums/agenda.h"
#include "shard/sums/cover.h"
#include "shard/sums/images.h"
#include "shard/sums/passing_blocks.h"

namespace prometheus {
class Counter;
}

namespace th::sums {

// The functions that have passed kLongestQuickPass on this node. Safe from any thread.
class SlowFunctions {
 public:
  bool has(const Digest& function) const {
    const std::lock_guard lock(mutex_);
    return functions_.contains(function);
  }
  void add(const Digest& function) {
    const std::lock_guard lock(mutex_);
    if (functions_.size() == kMost) functions_.clear();
    functions_.insert(function);
  }

 private:
  static constexpr std::size_t kMost = 4096;  // More than a menu has.

  mutable std::mutex mutex_;
  std::set<Digest> functions_;
};

// Of the making of one node's sums.
struct Counters {
  explicit Counters(Env& env);

  prometheus::Counter& blocks_made;
  prometheus::Counter& making_s;
  std::atomic<Instant> made_at;                // When the latest series of a led partition were.
  std::atomic<std::uint64_t> led_steps = 0;    // That have made such series.
  std::atomic<std::uint64_t> completions = 0;  // Of some families in some replica.
  std::atomic<std::uint64_t> damage = 0;       // Rises when an order has met a damaged file.
  Images images;
  SlowFunctions slow;
};

// The stored sums of one table of one replica. Orders read them while one thread at a time brings them up to date.
class TableSums {
 public:
  struct Wish {
    std::span<const Family> families;  // The series of any other go.
    // Only then do small blocks get sums, and the pages of blocks and files stay in the operating system's cache.
    bool is_led = true;
    bool purges = false;  // Then what was made ahead goes too, unless the version has its block.
  };

  struct Progress {
    // Every node has its series, and no file holds sums of a block that the version lacks, or of another family.
    // Unless it purges, a large crown or index and the removal of files may be left to a step some seconds later.
    bool is_done = false;
    bool is_slow = false;  // Only slow functions and large series are left, so the next step may take long.
  };

  // Whether some partition of the node has completed the first of these families, and not the second.
  using Lags = std::function<bool(std::uint64_t earlier, std::uint64_t later)>;

  TableSums(Env& env, Counters& counters, std::string folder, Lags lags);

  // Takes one step of some milliseconds towards the wish: one block, one stretch or the crown, or the index and the
  // removal of files. It blocks, and may run guests. After an error it may be called again later.
  Result<Progress> advance(const rows::TableVersion& version, const Wish& wish);

  // Makes the series of blocks that a merge is about to put into a version, for those of the families that are
  // complete. They stay until a version has had the block, or the block is gone. It runs guests, and does not wait for
  // a step, whose thread may get hardly any time.
  Result<> make_ahead(const rows::Shape& shape, std::span<const std::shared_ptr<const rows::Block>> blocks,
                      std::span<const Family> families);

  // Null after a miss. It may read these columns of the rows that have died since the last call.
  Result<std::shared_ptr<const Cover>> cover(const rows::TableVersion& version, std::span<const ColumnId> columns,
                                             rows::Misses& misses);
  std::shared_ptr<const Index> index() const;
  // Once it has a wanted one, advance() has more to do.
  Cuts& cuts() { return cuts_; }
  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  friend class Shelf;

  // Was made ahead during a step. It is served from memory until the next one stores it.
  struct Early {
    Agenda::Entry entry;
    std::weak_ptr<const rows::Block> block;
    std::vector<std::uint64_t> families;
    Made made;
    Duration took;
    Node node;
  };

  void forget_covers(const rows::Layout& latest);
  void load_once();
  Result<> list_files();
  Result<> discard();
  std::vector<Recipe> recipes_for(const Wish& wish) const;
  void start_over();
  // Returns whether any of them was not.
  bool complete(std::span<const Recipe> recipes);
  // Whether some work is put off until then.
  bool rests(Instant until, const Wish& wish);
  const Agenda::Entry* next_entry(const Agenda& agenda, std::span<const Recipe> recipes, const Wish& wish);
  Result<Progress> take_step(const Agenda& agenda, std::span<const Recipe> recipes, const rows::Layout& layout,
                             const Wish& wish);
  void note_coarse(std::span<const Recipe> recipes);
  Result<> refine(const Cuts::Cut& cut, const Agenda& agenda, std::span<const Recipe> recipes,
                  const rows::Layout& layout, bool is_led);
  Result<> make(const Agenda::Entry& entry, std::span<const Recipe> recipes, std::span<const Recipe> all,
                const rows::Layout& layout, bool is_led);
  // Of all levels if none is given.
  void forget_pages(std::optional<Index::Level> below);
  Result<std::shared_ptr<const SumsFile>> store(Bytes bytes, const Agenda::Entry& entry, bool is_led);
  // The families are ascending.
  Result<> keep(const Agenda::Entry& entry, std::span<const std::uint64_t> families, Made made, Duration took,
                bool is_led);
  // False if too many wait already.
  bool hand_in(Early& early);
  Result<> keep_early();
  Result<> keep_ahead(Early early);
  void forget_coming(const rows::Layout& layout, bool all);
  Result<> save();
  void publish(Index index);

  Env& env_;
  Counters& counters_;
  const std::string folder_;
  const Lags lags_;
  Changes changes_;
  Cuts cuts_;
  std::atomic<std::uint64_t> size_bytes_ = 0;
  std::once_flag loaded_;

  std::mutex making_;                                                   // Guards the next few.
  absl::btree_map<std::uint64_t, std::uint64_t> on_disk_;               // The sizes of the files, by number.
  std::vector<std::pair<Index::Level, std::shared_ptr<File>>> cached_;  // Written as a follower, and still open.
  Images::Cache cache_;                                                 // Once a version has had a block.
  std::uint64_t last_number_ = 0;
  std::uint32_t unsaved_ = 0;                 // Changes that the index on the disk lacks.
  std::uint64_t state_ = 0;                   // A hash of all that the last step depended on. The next six are for it.
  std::size_t made_entries_ = 0;              // The first of the agenda, which lack nothing,
  std::optional<std::size_t> first_covered_;  // or only what Agenda::is_covered(), from this one on.
  bool makes_covered_ = false;                // All others have been made.
  bool has_quick_ = false;  // Then only slow functions and large series lack any, and the last counts for those.
  bool is_done_ = false;
  // A long menu gains items all the time, so its making goes round and does not start from the newest stretch again.
  std::uint64_t resumed_at_ = 0;
  std::uint64_t last_stretch_ = 0;
  bool keeps_recent_first_ = false;
  PassingBlocks passing_;
  std::optional<Instant> put_off_until_;
  Instant crown_rests_until_;
  Instant index_rests_until_;
  Instant merged_at_;  // When the latest small block came.
  bool is_listed_ = false;
  bool is_discarded_ = false;
  bool was_led_ = false;                                              // At the last step.
  std::map<std::uint64_t, std::weak_ptr<const rows::Block>> coming_;  // By name: those that were made ahead.

  mutable std::mutex mutex_;  // Guards the rest.
  std::shared_ptr<const Index> index_ = std::make_shared<const Index>();
  // Of that index, with the latest last. Calls that wait in a queue were fenced at many versions.
  std::vector<std::shared_ptr<const Cover>> covers_;
  std::vector<Early> early_;  // Every index gets their nodes.
};

}  // namespace th::sums
