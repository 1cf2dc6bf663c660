#include "shard/sums/shelf.h"

#include <absl/strings/numbers.h>

namespace th::sums {
namespace {

constexpr const char* kFolder = "sums";

}  // namespace

Shelf::Shelf(Env& env, MemoryAccount& account)
    : env_(env),
      counters_(env),
      windows_(env),
      counts_([this] { return counts_bytes(UINT64_MAX); }, std::bind_front(&Shelf::counts_bytes, this), account) {}

std::uint64_t Shelf::counts_bytes(std::uint64_t most_bytes) {
  const std::lock_guard lock(mutex_);
  std::uint64_t total = 0;
  for (const auto& [name, table] : tables_) {
    const std::uint64_t size_bytes = table->cuts().counts_bytes();
    total + size_bytes > most_bytes ? table->cuts().forget_counts() : void(total += size_bytes);
  }
  return total;
}

std::shared_ptr<TableSums> Shelf::find_or_add(Name name) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<TableSums>& table = tables_[name];
  if (table) return table;
  return table = std::make_shared<TableSums>(env_, counters_, fmt::format("{}/{}/{}", kFolder, name.first, name.second),
                                             std::bind_front(&Shelf::lags, this));
}

bool Shelf::lags(std::uint64_t earlier, std::uint64_t later) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(tables_, [&](const auto& named) {
    const auto index = named.second->index();
    return index->complete.contains(earlier) && !index->complete.contains(later);
  });
}

std::shared_ptr<TableSums> Shelf::open(Name name) {
  std::shared_ptr<TableSums> table = find_or_add(name);
  table->load_once();
  return table;
}

// After a failure, the next open() finds the files that are left.
Result<> Shelf::drop(Name name) {
  Result<> discarded = find_or_add(name)->discard();
  const std::lock_guard lock(mutex_);
  tables_.erase(name);
  return discarded;
}

bool Shelf::has_wanted_cuts(Name name) const {
  const std::lock_guard lock(mutex_);
  const auto found = tables_.find(name);
  return found != tables_.end() && found->second->cuts().has_wanted();
}

std::vector<Shelf::Name> Shelf::tables() const {
  const std::lock_guard lock(mutex_);
  const auto names = std::views::keys(tables_);
  return {names.begin(), names.end()};
}

Result<std::vector<Shelf::Name>> Shelf::stored_tables() const {
  std::vector<Name> names;
  for (const std::string& partition : TH_TRY(env_.disk.list(kFolder))) {
    for (const std::string& table : TH_TRY(env_.disk.list(fmt::format("{}/{}", kFolder, partition)))) {
      if (Name name; absl::SimpleAtoi(partition, &name.first.value) && absl::SimpleAtoi(table, &name.second.value))
        names.push_back(name);
    }
  }
  return names;
}

std::uint64_t Shelf::size_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t total = 0;
  for (const auto& [name, table] : tables_) total += table->size_bytes();
  return total;
}

}  // namespace th::sums
