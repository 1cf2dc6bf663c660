#include "shard/tree/copy_keeper.h"

#include <algorithm>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

using rows::Range;

constexpr Duration kSweepInterval = 10s;
// When the partitions that a host leads change and room is short, the copy of the former ones goes after this.
constexpr Duration kForsakenAfter = 250ms;
// A host that has gained at most one partition for this many does without a new copy at first, since they often go back
// soon. It makes one once it has scanned as much beside the old as this many whole orders for each unit of the price.
constexpr std::size_t kGainedOneIn = 4;
constexpr std::uint64_t kStandInOrders = 32;
constexpr std::size_t kMostSubjects = 32;
constexpr std::size_t kDemandsPerPrice = 8;
// A copy that ends before it has served this many orders for each unit of its price was a loss.
constexpr std::uint64_t kOrdersToPayOff = 8;
constexpr std::uint32_t kMostRestOrders = 8192;

// Reaches an eighth further back than asked, as windows vary.
std::int64_t with_margin(std::int64_t from, std::int64_t newest) {
  const std::uint64_t margin = from < newest ? Range{from, newest}.spread() / 8 : 0;
  return from - static_cast<std::int64_t>(std::min(margin, Range{Range::all().min, from}.spread()));
}

// Guesses how many rows some partitions have in ranges of orders that start no lower than `from`.
class Census {
 public:
  explicit Census(rows::TableCopy::Sources sources, std::int64_t from) {
    for (const auto& [table, index] : sources) {
      orders = orders | table->history.orders();
      if (table->memory_order.max >= from) parts_.emplace_back(table->memory_order, table->memory_rows);
      for (const rows::Segment& segment : table->layout->segments) {
        if (segment.order.max >= from) parts_.emplace_back(segment.order, segment.rows);
      }
    }
  }

  double rows(Range window) const {
    const auto length = [](Range range) { return static_cast<double>(range.spread()) + 1; };
    double total = 0;
    for (const auto& [order, rows] : parts_) {
      if (order.overlaps(window)) total += rows * length(order & window) / length(order);
    }
    return total;
  }

  Range orders;

 private:
  std::vector<std::pair<Range, std::uint32_t>> parts_;
};

void include_all(std::vector<std::uint32_t>& positions, std::span<const std::uint32_t> more) {
  for (const std::uint32_t position : more) {
    if (!contains(positions, position)) positions.push_back(position);
  }
}

// False if a partition lacks the table.
bool watch_all(rows::TableCopy::Sources sources) {
  if (std::ranges::any_of(sources, [](const auto& source) { return source.table == nullptr; })) return false;
  for (const auto& [table, index] : sources) table->history.watch();
  return true;
}

}  // namespace

std::vector<rows::TableCopy::Source> sources_of(std::span<const Feed::Shard> shards, TableId table) {
  for (const Feed::Shard& shard : shards) rows::prefetch(shard.version, sizeof(PartitionVersion));
  std::vector<rows::TableCopy::Source> sources;
  sources.reserve(shards.size());
  for (const Feed::Shard& shard : shards) sources.push_back({shard.version->find(table), shard.version->index()});
  return sources;
}

CopyKeeper::CopyKeeper(Env& env)
    : env_(env),
      sweeper_(env.loop),
      builds_(env.metrics.counter("table_copies_total", "Copies of a table's recent rows that were made")),
      size_gauge_(env.metrics.gauge("table_copy_bytes", "Memory held by those copies")) {}

CopyKeeper::Copy CopyKeeper::find(const Wish& wish) {
  Subject* const subject = subject_of(wish.selection.fixed.table, wish);
  if (subject == nullptr) return {};
  if (subject->copy.rows && subject->copy.rows->end() != rows::TableCopy::End::none) {
    bury(*subject, *std::exchange(subject->copy, {}).rows);
  }
  if (subject->meets(wish.selection)) return subject->serve(wish.selection, subject->asked);
  Copy part = find_part(wish);
  subject->scanned_beside += part.lacks.size();
  const bool stands_in = part.rows && part.lacks.size() * kGainedOneIn <= wish.shards.size() - part.lacks.size() &&
                         subject->scanned_beside < kStandInOrders * env_.limits.table_copy_price * wish.shards.size();
  if (stands_in) return part;
  note_unmet(*subject, wish);
  part.coming = subject->building;
  return part;
}

bool CopyKeeper::in_use(const Subject& subject) const {
  return subject.copy.rows && env_.loop.now() - subject.asked < kSweepInterval;
}

bool CopyKeeper::prepare(const Partitions& next) {
  std::set<TableId> tables;
  for (const Subject& subject : subjects_) {
    if (in_use(subject)) tables.insert(subject.table);
  }
  bool working = false;
  for (const TableId table : tables) {
    Subject* const subject = subject_of(table, next);
    if (subject == nullptr) continue;
    std::vector<rows::TableCopy::Source> sources = sources_of(next.shards, table);
    if (!subject->copy.rows && !subject->building && !std::exchange(subject->prepared, true) && watch_all(sources)) {
      const rows::Shape& shape = *sources[0].table->layout->shape;
      Demand demand = Demand::none(shape);
      inherit(demand, *subject, shape, sources);
      if (demand.window.min != Range::all().max)
        build(*subject, next, std::move(demand), std::move(sources), Pool::spare);
    }
    working = working || subject->building;
  }
  return working;
}

// The copy with most of the order's partitions, at least half, and no others.
CopyKeeper::Copy CopyKeeper::find_part(const Wish& wish) {
  Subject* best = nullptr;
  std::vector<std::size_t> best_lacks;
  for (Subject& subject : subjects_) {
    const std::size_t size = subject.partitions.size();
    if (subject.table != wish.selection.fixed.table || 2 * size < wish.shards.size()) continue;
    if ((best != nullptr && size <= best->partitions.size()) || !subject.meets(wish.selection)) continue;
    std::vector<std::size_t> lacks;
    for (std::size_t at = 0; at < wish.shards.size(); ++at) {
      const std::size_t matched = at - lacks.size();
      if (matched == size || subject.partitions[matched] != wish.targets.partitions[wish.shards[at].position]) {
        lacks.push_back(at);
      }
    }
    if (lacks.size() + size != wish.shards.size()) continue;
    best = &subject;
    best_lacks = std::move(lacks);
  }
  if (best == nullptr) return {};
  TH_PROBE("table_copy.lacks_partitions");
  Copy copy = best->serve(wish.selection, env_.loop.now());
  copy.lacks = std::move(best_lacks);
  return copy;
}

bool CopyKeeper::Subject::meets(const rows::Selection& selection) const {
  const auto is_copied = [this](std::uint32_t position) { return copy.rows->form().slot_of(position).has_value(); };
  return copy.rows && copy.rows->end() == rows::TableCopy::End::none && selection.box.order.min >= copy.rows->from() &&
         std::ranges::all_of(selection.positions, is_copied);
}

CopyKeeper::Copy CopyKeeper::Subject::serve(const rows::Selection& selection, Instant now) {
  asked = now;
  ++served;
  lowest[0] = std::min(lowest[0], selection.box.order.min);
  return copy;
}

CopyKeeper::Subject* CopyKeeper::subject_of(TableId table, const Partitions& of) {
  const auto partition_of = [&](const Feed::Shard& shard) { return of.targets.partitions[shard.position]; };
  auto found = std::ranges::find_if(subjects_, [&](const Subject& subject) {
    return subject.table == table && std::ranges::equal(subject.partitions, of.shards, {}, {}, partition_of);
  });
  if (found == subjects_.end()) {
    if (subjects_.empty()) sweeper_.start(kSweepInterval, [this] { sweep(); });
    if (subjects_.size() >= kMostSubjects) {
      const auto idlest = std::ranges::min_element(subjects_, {}, [](const Subject& subject) {
        return std::tuple(subject.building != nullptr, subject.copy.rows != nullptr, subject.asked);
      });
      if (idlest->building) return nullptr;
      subjects_.erase(idlest);
    }
    found = subjects_.insert(subjects_.begin(), {.table = table});
    std::ranges::transform(of.shards, std::back_inserter(found->partitions), partition_of);
  }
  subjects_.splice(subjects_.begin(), subjects_, found);
  found->asked = env_.loop.now();
  return &*found;
}

void CopyKeeper::Subject::rest() {
  next_rest_orders = std::clamp(2 * next_rest_orders, 16U, kMostRestOrders);
  resting_orders = next_rest_orders;
}

void CopyKeeper::bury(Subject& subject, const rows::TableCopy& ended) {
  if (const auto position = ended.unshared()) return void(subject.unshared.insert(*position));
  if (ended.end() != rows::TableCopy::End::changed || subject.served < subject.orders_to_pay_off) return subject.rest();
  subject.next_rest_orders = 0;
}

void CopyKeeper::note_unmet(Subject& subject, const Wish& wish) {
  if (subject.resting_orders > 0) return void(--subject.resting_orders);
  const auto is_unshared = [&](std::uint32_t position) { return subject.unshared.contains(position); };
  if (subject.building || std::ranges::any_of(wish.selection.positions, is_unshared)) return;
  const std::uint32_t price = env_.limits.table_copy_price;
  if (subject.demands.size() >= kDemandsPerPrice * price) subject.demands.pop_front();
  subject.demands.push_back({wish.selection.box.order, wish.selection.positions});
  if (subject.unmet++ % price != 0) return;

  std::vector<rows::TableCopy::Source> sources = sources_of(wish.shards, subject.table);
  // The versions of the order that starts a copy must be watched already.
  if (!watch_all(sources) || subject.unmet == 1) return;
  const rows::Shape& shape = *sources[0].table->layout->shape;
  if (auto demand = worth_copying(subject, shape, sources)) {
    inherit(*demand, subject, shape, sources);
    build(subject, wish, *std::move(demand), std::move(sources), Pool::scan);
  }
}

// The largest copy that fits, and whose price the demands that it meets have paid.
std::optional<CopyKeeper::Demand> CopyKeeper::worth_copying(const Subject& subject, const rows::Shape& shape,
                                                            rows::TableCopy::Sources sources) const {
  std::vector<const Demand*> demands;
  for (const Demand& demand : subject.demands) demands.push_back(&demand);
  std::ranges::sort(demands, std::greater(), [](const Demand* demand) { return demand->window.min; });
  Demand copy = Demand::none(shape);
  if (const auto& old = subject.copy.rows; old && old->form().shape.get() == &shape) {
    copy = {{old->from(), Range::all().max}, old->form().positions};
  }
  const Census census(sources, std::min(copy.window.min, demands.back()->window.min));
  std::optional<Demand> best;
  double paid_rows = 0;
  for (const Demand* demand : demands) {
    if (std::ranges::any_of(demand->positions, [&](std::uint32_t position) { return position >= shape.columns(); })) {
      continue;
    }
    paid_rows += census.rows(demand->window);
    include_all(copy.positions, demand->positions);
    copy.window.include(demand->window.min);
    const double rows = census.rows(copy.window);
    if (!fits(copy, rows)) break;
    if (paid_rows > 0 && paid_rows >= rows * env_.limits.table_copy_price) best = copy;
  }
  if (best) best->window.min = with_margin(best->window.min, census.orders.max);
  return best;
}

// Stored values take about four bytes. There must be room for the copy that it replaces, and for sorted pages.
bool CopyKeeper::fits(const Demand& demand, double rows) const {
  const double bytes = rows * static_cast<double>(4 * demand.positions.size());
  return 3 * bytes <= static_cast<double>(env_.limits.table_copy_bytes);
}

// Adds what the table's other copies have been asked for lately.
void CopyKeeper::inherit(Demand& demand, const Subject& heir, const rows::Shape& shape,
                         rows::TableCopy::Sources sources) const {
  for (const Subject& other : subjects_) {
    const auto& old = other.copy.rows;
    if (other.table != heir.table || !in_use(other)) continue;
    if (old->form().shape.get() != &shape || !heir.unshared.empty()) continue;
    Demand wider = demand;
    wider.window.include(old->from());
    include_all(wider.positions, old->form().positions);
    if (fits(wider, Census(sources, wider.window.min).rows(wider.window))) demand = std::move(wider);
  }
}

void CopyKeeper::build(Subject& subject, const Partitions& of, Demand demand,
                       std::vector<rows::TableCopy::Source> sources, Pool pool) {
  for (Subject& other : subjects_) {
    const bool forsaken = other.table == subject.table && env_.loop.now() - other.asked >= kForsakenAfter;
    if (forsaken && !room_->fits(room_->most_bytes / 2)) other.copy = {};
  }
  subject.building = std::make_shared<bool>(true);
  subject.demands.clear();
  room_->most_bytes = env_.limits.table_copy_bytes;
  auto form = std::make_shared<const rows::CopyForm>(sources[0].table->layout->shape, std::move(demand.positions),
                                                     std::clamp(env_.limits.memory_table_rows / 4, 1U, 512U), room_);
  offload(
      env_, pool,
      [form = std::move(form), from = demand.window.min, sources = std::move(sources), pinned = of.pinned] {
        return std::make_shared<rows::TableCopy>(form, from, sources);
      },
      [this, &subject](std::shared_ptr<rows::TableCopy> made) {
        builds_.Increment();
        size_gauge_.Set(static_cast<double>(room_->used_bytes));
        *std::exchange(subject.building, nullptr) = false;
        subject.served = 0;
        subject.orders_to_pay_off = kOrdersToPayOff * env_.limits.table_copy_price;
        if (made->end() != rows::TableCopy::End::none) return bury(subject, *made);
        subject.lowest.fill(made->from());
        subject.copy = {std::move(made), ++last_serial_};
      });
}

void CopyKeeper::sweep() {
  const Instant now = env_.loop.now();
  std::erase_if(subjects_, [&](const Subject& subject) {
    return !subject.building && !subject.copy.rows && now - subject.asked >= kSweepInterval;
  });
  for (Subject& subject : subjects_) {
    if (!subject.copy.rows) continue;
    const std::int64_t lowest = std::ranges::min(subject.lowest);
    if (lowest == Range::all().max) {  // Unused for all that time.
      subject.copy = {};
      continue;
    }
    env_.executor.post(Pool::storage,
                       [copy = subject.copy.rows, lowest] { copy->trim(with_margin(lowest, copy->newest())); });
    std::shift_right(subject.lowest.begin(), subject.lowest.end(), 1);
    subject.lowest[0] = Range::all().max;
  }
  size_gauge_.Set(static_cast<double>(room_->used_bytes));
  if (!subjects_.empty()) sweeper_.start(kSweepInterval, [this] { sweep(); });
}

}  // namespace th
