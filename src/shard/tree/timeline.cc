#include "shard/tree/timeline.h"

#include "base/check.h"
#include "base/log.h"

namespace th::slices {
namespace {

// A change takes about 70 bytes in the log, so this is half a byte for each stored row. It holds the erasure of all but
// the very busiest keys.
constexpr std::uint64_t kRowsForALoggedOne = 128;
// For each member. A host of many partitions also has their writes, and its slices are patched every few seconds.
constexpr std::uint64_t kLeastLoggedRows = 1024;
// A host leads one set of partitions at a time. The others are from failovers and from orders that were repeated in
// part.
constexpr std::size_t kMostSetsOfATable = 8;
// A hand-over has half a dozen such parts, of up to twenty orders each. They must not push out the sets in use.
constexpr std::uint64_t kOrdersOfASetInUse = 64;
constexpr Duration kInUseFor = 1min;
constexpr Duration kLongestHandOver = 500ms;  // Until the orders that it has cut are answered.

}  // namespace

Timeline::Timeline(std::uint64_t id, Members members)
    : id_(id),
      moment_(std::make_shared<const Moment>(std::vector(members.begin(), members.end()), nullptr)),
      log_(moment_->position()) {
  for (const Moment::Member& member : members) readers_.emplace_back(member.table->journal, member.table->position);
}

std::shared_ptr<const Moment> Timeline::moment() const {
  const std::lock_guard lock(moment_mutex_);
  return moment_;
}

std::shared_ptr<const Moment> Timeline::catch_up(Members members, std::span<const std::uint32_t> columns, Instant now) {
  const std::lock_guard lock(mutex_);
  if (broken_) return nullptr;
  const Members held = moment_->members();
  std::vector<Moment::Member> newest;
  for (std::size_t at = 0; at < members.size(); ++at) {
    if (!members[at].version || members[at].version == held[at].version) continue;
    if (!readers_[at].reads(*members[at].table->journal)) return nullptr;
    if (members[at].version->index() < held[at].version->index()) continue;
    if (newest.empty()) newest.assign(held.begin(), held.end());
    newest[at] = members[at];
  }
  if (!columns.empty() && !log_.keeps(columns)) {
    const auto width = [](const Moment::Member& member) { return member.table->layout->shape->columns(); };
    log_.widen(*std::ranges::max(newest.empty() ? held : Members(newest), {}, width).table->layout->shape, columns);
  }
  if (newest.empty()) return moment_;

  std::uint64_t position = moment_->position();
  for (std::size_t at = 0; at < held.size(); ++at) {
    if (newest[at].version != held[at].version) take_changes(at, *newest[at].table, position, now);
  }
  if (broken_) return nullptr;
  auto next = std::make_shared<const Moment>(std::move(newest), moment_.get());
  TH_CHECK(next->position() == position);
  const auto last = moment_;  // Its versions are freed outside the lock.
  const std::lock_guard swap(moment_mutex_);
  return moment_ = std::move(next);
}

void Timeline::take_changes(std::size_t member, const rows::TableVersion& table, std::uint64_t& position, Instant now) {
  using enum rows::Change::Kind;
  const rows::TableVersion& before = *moment_->members()[member].table;
  std::optional<std::uint64_t> rows = before.live_rows();
  if (table.position != before.position) {
    for (const rows::Change& change : readers_[member].take(table.position)) {
      position = log_.add(change, position, now);
      if (change.kind == unlisted) rows.reset();
      if (rows) *rows += change.kind == added ? change.rows.size() : -change.rows.size();
    }
  }
  // Rows that came or went unannounced would stay wrong in every slice.
  if (!rows || *rows == table.live_rows()) return;
  log::warn("partition {} has {} rows where its journal accounts for {}, so its slices are made again",
            moment_->members()[member].partition, table.live_rows(), *rows);
  broken_ = true;
}

std::optional<ChangeLog::Patch> Timeline::patch(rows::Range orders, std::uint64_t from, std::uint64_t to) const {
  const std::lock_guard lock(mutex_);
  TH_CHECK(std::max(from, to) <= moment_->position());
  return log_.patch(orders, from, to);
}

std::shared_ptr<const std::vector<std::uint32_t>> Timeline::columns() const {
  const std::lock_guard lock(mutex_);
  return log_.columns();
}

std::uint64_t Timeline::trim(Instant now) {
  const std::lock_guard lock(mutex_);
  log_.trim(moment_->position(), std::max(moment_->rows() / kRowsForALoggedOne, kLeastLoggedRows * readers_.size()),
            now);
  return log_.size_bytes();
}

bool Timelines::Known::is_in_use(Instant now) const {
  return orders >= kOrdersOfASetInUse && reached + kInUseFor > now;
}

std::shared_ptr<Timeline> Timelines::find(const Name& name, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(name);
  if (found == known_.end()) return nullptr;
  Known& known = found->second;
  known.reached = now;
  ++known.orders;
  if (known.timeline->is_passing() && now > known.began + kLongestHandOver) known.timeline->set_passing(false);
  return known.timeline;
}

std::shared_ptr<Timeline> Timelines::open(TableId table, Timeline::Members members, Instant now,
                                          const Timeline* outdated) {
  Name name{table, std::vector<PartitionId>(members.size())};
  std::ranges::transform(members, name.partitions.begin(), &Moment::Member::partition);
  const std::lock_guard lock(mutex_);
  Known& known = known_[name];
  known.reached = now;
  if (known.timeline && known.timeline.get() != outdated) return known.timeline;
  auto timeline = known.timeline = std::make_shared<Timeline>(++last_id_, members);
  known.began = now;
  timeline->set_passing(std::ranges::any_of(known_, [&](const auto& other) {
    const std::vector<PartitionId>& theirs = other.first.partitions;
    return other.first.table == table && &other.second != &known && other.second.is_in_use(now) &&
           std::ranges::find_first_of(theirs, name.partitions) != theirs.end();
  }));
  make_room(now);
  return timeline;
}

Scope Timelines::reach(TableId table, Timeline::Members members, std::span<const std::uint32_t> columns, Instant now) {
  for (auto timeline = open(table, members, now);; timeline = open(table, members, now, timeline.get())) {
    if (auto moment = timeline->catch_up(members, columns, now)) return {std::move(timeline), std::move(moment)};
    TH_PROBE("slices.history_replaced");
  }
}

void Timelines::make_room(Instant now) {
  std::map<TableId, std::vector<decltype(known_)::iterator>> sets;
  for (auto each = known_.begin(); each != known_.end(); ++each) {
    sets[each->first.table].push_back(each);
  }
  for (const auto& [table, of_table] : sets) {
    const auto worth = [&](auto each) {
      const Known& known = each->second;
      return std::tuple(known.timeline->id() == last_id_, known.is_in_use(now), known.reached);
    };
    if (of_table.size() > kMostSetsOfATable) known_.erase(std::ranges::min(of_table, {}, worth));
  }
}

std::vector<std::pair<Timelines::Name, std::shared_ptr<Timeline>>> Timelines::keep_since(Instant then) {
  const std::lock_guard lock(mutex_);
  std::erase_if(known_, [then](const auto& each) { return each.second.reached < then; });
  std::vector<std::pair<Name, std::shared_ptr<Timeline>>> kept;
  for (const auto& [name, known] : known_) kept.emplace_back(name, known.timeline);
  return kept;
}

void Timelines::end(const Name& name, const Timeline& timeline) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(name);
  if (found != known_.end() && found->second.timeline.get() == &timeline) known_.erase(found);
}

}  // namespace th::slices
