#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "base/limits.h"
#include "catalog/catalog.h"
#include "rows/column/packed.h"
#include "rows/column/shape.h"
#include "sandbox/program.h"
#include "shard/run/protocol.h"
#include "shard/sums/top_layout.h"

// Which functions and filters have stored sums. A wrong or old menu costs time, and never an answer.
namespace th::sums {

// A tally of which the reducer wants no more keys than this is a *top*. Any other is whole.
inline constexpr std::uint32_t kLongestTop = 1024;

// Names all that decides what a table's rows add up to. It is the same on every node, and through a deploy that leaves
// the function as it was.
struct SumsKey {
  Digest function{};  // Of the row digest, the ids of the table and of its columns, and which tallies are tops.
  Digest filters{};   // Of those beside the window.

  auto operator<=>(const SumsKey&) const = default;
  template <class Hasher>
  friend Hasher AbslHashValue(Hasher hasher, const SumsKey& key) {
    return Hasher::combine(std::move(hasher), key.function, key.filters);
  }
};

// A job that can_reuse(), taken apart.
struct Subject {
  SumsKey key;
  std::vector<BoundFilter> filters;  // Beside the window.
  rows::Range window = rows::Range::all();
};

// It may run the guest, so it belongs on a worker. After an error, a scan tells what is wrong.
Result<Subject> subject_of(const Program& program, const Job& job, const rows::Shape& shape, Duration time_left);
// The same for a job that has no window, and for which no call waits.
Result<SumsKey> key_of(const Program& program, const Job& job);

// One function with one set of filters, and all that it takes to make its sums. Sent between nodes, and stored.
struct MenuItem {
  SumsKey key;
  // Without a window. Its ranks are the longest that keep being asked for, and its flow tells whose share of the menu
  // it takes.
  Job job;
  Epoch asked;  // It was asked for after this. See MenuFile for how long it is stored.
  // Random, if it has filters. The files of sums name it by a hash, which without this confirms no guess of a value.
  Since<kPinningLevel, std::uint64_t> salt;

  TableId table() const { return job.inputs[0].table; }
  PrincipalId principal() const { return principal_of(job.flow); }
  bool has_tops() const;
};

// Whether a top of the first keeps more keys than that of the second. Both have one key.
bool ranks_more(const Job& job, const Job& other);

// Whether new calls may run this artifact, or it is a query's function.
bool is_live(const Catalog& catalog, const Digest& native);

// The item that would serve the job.
MenuItem item_for(const Job& job, const Subject& subject);

// The keys that have exact sums in the tops of one function. Sent between nodes, and stored.
struct Watched {
  Digest function{};
  Bytes lists;
  Epoch audited;  // Its keys had rows after this. See MenuFile for how long it is stored.
};

// One edition of the menu. Immutable, and safe from any thread.
class Menu {
 public:
  // Each is the same pointer in later editions, until it changes.
  using Item = std::shared_ptr<const MenuItem>;
  using Keys = std::shared_ptr<const Watched>;

  // A later one is higher.
  struct Edition {
    std::uint64_t number = 0;
    std::uint64_t hash = 0;  // Of the content.
    auto operator<=>(const Edition&) const = default;
  };

  Menu() = default;
  Menu(std::uint64_t number, std::vector<Item> items, std::vector<Keys> watched);

  Edition edition() const { return edition_; }
  // The principals take turns, each with its most useful first. A disk that lacks room for all goes by this order.
  const std::vector<Item>& items() const { return items_; }
  const std::vector<Keys>& watched() const { return watched_; }
  // Of the encodings of those two, in turn.
  const std::vector<std::uint64_t>& hashes() const { return hashes_; }
  // Whether it is late among its table's items. It then has a record for each block in the stretches, and none in their
  // blocks or the crown: a twelfth of the size, for edges that are 16 to 64 times as long.
  bool is_coarse(const SumsKey& key, const Limits& limits) const;
  bool has_function(const Digest& function) const { return functions_.contains(function); }
  // Both are null if it is not on the menu.
  Item find(const SumsKey& key) const;
  Keys watched_by(const Digest& function) const;
  // Those of its watched keys, newest first. None if it has no such keys.
  const Layouts& layouts_of(const SumsKey& key) const;
  // Whether those are not its function's common ones. For the filters zero: whether it has any.
  bool has_own_list(const SumsKey& key) const;

 private:
  Edition edition_;
  std::vector<Item> items_;
  std::vector<Keys> watched_;
  std::vector<std::uint64_t> hashes_;
  absl::flat_hash_map<SumsKey, Item> by_key_;
  absl::flat_hash_map<SumsKey, std::size_t> places_;  // Among the items of its table.
  absl::flat_hash_set<Digest> functions_;
  absl::flat_hash_map<Digest, std::pair<Keys, std::map<Digest, Layouts>>> by_function_;
};

}  // namespace th::sums
