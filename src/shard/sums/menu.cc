#include "shard/sums/menu.h"

#include "base/codec.h"
#include "base/ensure.h"
#include "partial/tallies.h"
#include "query/query.h"
#include "rows/column/predicate.h"
#include "shard/run/stage_run.h"

namespace th::sums {
namespace {

constexpr Duration kTimeForADigest = 1s;
// The items of a table that are not coarse. Those of the ledger take about as much disk as its blocks. The edges of
// smaller blocks are short anyway, so fewer are needed then.
constexpr std::size_t kFineItems = 96;
constexpr std::size_t kLeastFineItems = 8;
constexpr std::size_t kBlockRowsForAFineItem = 1024;

Result<Digest> function_of(const Program& program, const Job& job, Duration time_left) {
  Bytes name = encode(TH_TRY(program.row_digest(job.stage, job.args, {job.budget, time_left})));
  name += encode(job.inputs[0].table) + encode(job.inputs[0].columns);
  for (std::size_t tally = 0; tally < program.manifest().stages[job.stage].tallies.size(); ++tally)
    name += rank_at(job.ranks, tally).keep <= kLongestTop ? 't' : 'w';
  return sha256(name);
}

auto unknown_column() { return fail(Code::unavailable, "table_pending", "the partition lacks a column"); }

}  // namespace

Result<Subject> subject_of(const Program& program, const Job& job, const rows::Shape& shape, Duration time_left) {
  const ScanSpec& input = job.inputs[0];
  if (!std::ranges::all_of(input.columns, [&](ColumnId id) { return shape.position_of(id).has_value(); }))
    return unknown_column();
  Subject subject;
  for (const BoundFilter& filter : input.filters) {
    const auto position = shape.position_of(filter.column);
    if (!position) return unknown_column();
    TH_TRY(check_filter(shape.schema.columns[*position], filter.compare, filter.values));
    const auto range = position == shape.order
                           ? rows::Predicate(shape, *position, filter.compare, filter.values).range()
                           : std::nullopt;
    range ? void(subject.window = subject.window & *range) : subject.filters.push_back(filter);
  }
  subject.key = {TH_TRY(function_of(program, job, time_left)), sha256(encode(subject.filters))};
  return subject;
}

Result<SumsKey> key_of(const Program& program, const Job& job) {
  TH_ENSURE(can_reuse(program, job), "only a function of rows has stored sums");
  return SumsKey{TH_TRY(function_of(program, job, kTimeForADigest)), sha256(encode(job.inputs[0].filters))};
}

bool ranks_more(const Job& job, const Job& other) {
  for (std::size_t tally = 0; tally < job.ranks.size(); ++tally) {
    const std::uint32_t keep = job.ranks[tally].keep;
    if (keep <= kLongestTop && keep > rank_at(other.ranks, tally).keep) return true;
  }
  return false;
}

bool MenuItem::has_tops() const {
  return std::ranges::any_of(job.ranks, [](abi::Rank rank) { return rank.keep <= kLongestTop; });
}

bool is_live(const Catalog& catalog, const Digest& native) {
  return query::is_query(native) || std::ranges::any_of(catalog.services, [&](const auto& service) {
           return !service.second.versions.empty() && service.second.versions.back().native == native;
         });
}

MenuItem item_for(const Job& job, const Subject& subject) {
  return {.key = subject.key,
          .job = {.native = job.native,
                  .flow = job.flow,
                  .stage = job.stage,
                  .args = job.args,
                  .inputs = {job.inputs[0].with_filters(subject.filters)},
                  .budget = job.budget,
                  .ranks = job.ranks,
                  .partitions = job.partitions}};
}

Menu::Menu(std::uint64_t number, std::vector<Item> items, std::vector<Keys> watched)
    : items_(std::move(items)), watched_(std::move(watched)) {
  std::map<TableId, std::size_t> counts;
  for (const Item& item : items_) {
    places_.emplace(item->key, counts[item->table()]++);
    by_key_.emplace(item->key, item);
    functions_.insert(item->key.function);
    hashes_.push_back(checksum(encode(*item)));
  }
  for (const Keys& keys : watched_) {
    by_function_.try_emplace(keys->function, keys, read_layouts(keys->lists).value_or(std::map<Digest, Layouts>()));
    hashes_.push_back(checksum(encode(*keys)));
  }
  edition_ = {number, hashes_.empty() ? 0 : checksum(encode(hashes_))};
}

bool Menu::is_coarse(const SumsKey& key, const Limits& limits) const {
  const auto found = places_.find(key);
  return found != places_.end() &&
         found->second >= std::clamp(limits.block_rows / kBlockRowsForAFineItem, kLeastFineItems, kFineItems);
}

Menu::Keys Menu::watched_by(const Digest& function) const {
  const auto found = by_function_.find(function);
  return found != by_function_.end() ? found->second.first : nullptr;
}

const Layouts& Menu::layouts_of(const SumsKey& key) const {
  static const Layouts kNone;
  const auto found = by_function_.find(key.function);
  if (found == by_function_.end() || found->second.second.empty()) return kNone;
  const std::map<Digest, Layouts>& lists = found->second.second;
  const auto own = lists.find(key.filters);
  return (own != lists.end() ? own : lists.begin())->second;
}

bool Menu::has_own_list(const SumsKey& key) const {
  const auto found = by_function_.find(key.function);
  return found != by_function_.end() && found->second.second.contains(key.filters);
}

Menu::Item Menu::find(const SumsKey& key) const {
  const auto found = by_key_.find(key);
  return found != by_key_.end() ? found->second : nullptr;
}

}  // namespace th::sums
