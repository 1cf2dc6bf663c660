#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <mutex>
#include <set>

#include "rows/version/table_version.h"
#include "shard/sums/menu.h"

namespace th::sums {

// What one host's orders have asked of one key since its last report. Sent between nodes.
struct Use {
  SumsKey key;
  // The rows that sums spare those orders, in millionths of the table's rows on that host. Making the sums costs about
  // as much as a scan of the whole table.
  std::uint64_t worth = 0;
  std::optional<MenuItem> wanted;  // If the host's menu lacks it, or has shorter ranks or another artifact for it.
  std::optional<Digest> follows;   // The function whose watched keys suit it, ahead of a deploy or a swap.
};

inline constexpr std::uint64_t kWorthOfATable = 1'000'000;
// Below one, since a scan holds up calls and the making of sums does not.
inline constexpr std::uint64_t kWorthWanting = kWorthOfATable / 4;
// Counts of worth lose half in this time, on hosts and on the deciding node alike.
inline constexpr Duration kHalfLifeOfWorth = 10min;

// As if the rows of each block lay evenly.
double guess_rows(const rows::Layout& layout, rows::Range window);

// Counts what a host's orders would read without sums. A key is *wanted* once it has been asked for again, and its
// scans have cost a good part of what its sums would. So a threshold that is asked once costs one scan and no more.
// Safe from any thread.
class Demand {
 public:
  explicit Demand(Env& env) : env_(env) {}

  // For each order that sums may serve. `tables` are those of its partitions. It `lacked` sums if it has to scan
  // sealed blocks, or to wait.
  void count(const Job& job, const Subject& subject, std::span<const rows::TableVersion* const> tables, bool lacked);

  // Whether the key has only just been wanted or listed, so that its making is about to begin.
  bool is_coming(const SumsKey& key);
  // Whether an order has lately lacked the sums of a key on the menu.
  bool is_lacking() const { return env_.loop.now() < lacking_until_.load(); }
  // Whether so many of them have that the host fails at its job.
  bool is_starved() const { return is_lacking() && lacking_share_ > 0.1; }
  // For each order that adds up a whole window of a key that has too many keys for usual series. A large series takes a
  // pass over the table for that key alone, so it is made only once such orders have added up to as much.
  void count_large(const Subject& subject, std::span<const rows::TableVersion* const> tables);

  // The rest is for the loop.

  void set_menu(std::shared_ptr<const Menu> menu);
  // `hear` is called on the loop when a key has become wanted.
  void on_wanted(std::function<void()> hear) { hear_wanted_ = std::move(hear); }
  // The same when an order has lacked the sums of a key on the menu, at most once until the next take_lacked().
  void on_lacked(std::function<void()> hear) { hear_lacked_ = std::move(hear); }
  // The keys that have become wanted since the last time, and `with_listed` the uses of those on the menu.
  std::vector<Use> take_uses(bool with_listed);
  // The keys on the menu whose sums some order has lacked since the last time.
  std::set<SumsKey> take_lacked();
  // Those whose large series would pay. One leaves after about half an hour without orders.
  std::set<SumsKey> wanted_large();
  // Forgets every filter's value.
  void clear();

 private:
  struct Counted {
    std::uint32_t orders = 0;
    std::uint64_t worth = 0;        // Of a listed key, since the last report.
    std::uint64_t unmet_worth = 0;  // Of the orders that its item would not serve, or that have none.
    std::uint64_t large_worth = 0;
    std::uint64_t next_wish = kWorthWanting;
    std::optional<MenuItem> wanted;
    std::optional<Instant> coming_until;
  };

  std::uint64_t worth_of(rows::Range window, std::span<const rows::TableVersion* const> tables,
                         double blocks_at_edges) const;
  void count_unmet(Counted& counted, const Job& job, const Subject& subject, std::uint64_t worth);
  void make_room();

  Env& env_;
  std::function<void()> hear_wanted_ = [] {};
  std::function<void()> hear_lacked_ = [] {};
  std::atomic<Instant> lacking_until_ = Instant::min();
  std::atomic<double> lacking_share_ = 0;  // Of the latest few hundred.
  std::mutex mutex_;                       // Guards the rest.
  std::shared_ptr<const Menu> menu_ = std::make_shared<const Menu>();
  absl::node_hash_map<SumsKey, Counted> counts_;
  std::set<SumsKey> lacked_;
  std::set<SumsKey> wanted_large_;
  Instant listed_at_ = Instant::min();  // The latest new item.
  Instant halved_at_ = env_.loop.now();
};

}  // namespace th::sums
