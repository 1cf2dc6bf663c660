#include "shard/tree/families.h"

#include "base/codec.h"
#include "base/contains.h"
#include "rows/column/predicate.h"

namespace th::slices {
namespace {

// A family takes 1 KiB. With more, the half that was asked for longest ago goes, but for those with seats.
constexpr std::size_t kMostFamilies = 8192;
// It also does once their filters take this much, as long lists may.
constexpr std::uint64_t kMostBytes = 16_MiB;
constexpr std::size_t kMostSeats = kMostFamilies / 4;
// As tops, these take 10 bytes a row on disk, and a minute of CPU to make for a host's year.
constexpr std::size_t kMostStanding = 256;

// The first bound on a number, or else the first filter for one value.
std::optional<std::size_t> axis_among(std::span<const BoundFilter> filters) {
  using enum abi::Compare;
  auto found = std::ranges::find_if(filters, [](const BoundFilter& filter) {
    return contains(std::array{lt, le, gt, ge}, filter.compare) &&
           !std::holds_alternative<std::vector<std::string>>(filter.values);
  });
  if (found == filters.end()) found = std::ranges::find(filters, eq, &BoundFilter::compare);
  return found != filters.end() ? std::optional(found - filters.begin()) : std::nullopt;
}

std::vector<std::uint32_t> columns_of(const ScanSpec& input, const rows::Shape& shape) {
  std::vector<std::uint32_t> positions;
  for (std::uint32_t position = 0; position < shape.columns(); ++position) {
    const ColumnId id = shape.schema.columns[position].id;
    if (position == shape.order.value_or(shape.partition) || contains(input.columns, id) ||
        std::ranges::count(input.filters, id, &BoundFilter::column) > 0)
      positions.push_back(position);
  }
  return positions;
}

auto unknown_column() { return fail(Code::unavailable, "table_pending", "the partition lacks a column"); }

}  // namespace

Result<Families::Question> Families::question_of(const Program& program, const Job& job, const rows::Shape& shape,
                                                 Instant now, Duration time_left) {
  Question question;
  ScanSpec input{job.inputs[0].table, job.inputs[0].columns};
  if (!std::ranges::all_of(input.columns, [&](ColumnId id) { return shape.position_of(id).has_value(); }))
    return unknown_column();
  for (const BoundFilter& filter : job.inputs[0].filters) {
    const auto position = shape.position_of(filter.column);
    if (!position) return unknown_column();
    TH_TRY(check_filter(shape.schema.columns[*position], filter.compare, filter.values));
    const auto range = position == shape.order
                           ? rows::Predicate(shape, *position, filter.compare, filter.values).range()
                           : std::nullopt;
    range ? void(question.window = question.window & *range) : input.filters.push_back(filter);
  }
  Function function{.account = static_cast<Family::Account>(rows::mix_key(0, principal_of(job.flow).value)),
                    .tallies = program.manifest().stages[job.stage].tallies};
  function.listed = Form::listed_for(function.tallies, job.ranks, least_listed_);
  function.name =
      encode(TH_TRY(program.row_digest(job.stage, job.args, {job.budget, time_left}))) + encode(function.listed);

  const std::lock_guard lock(mutex_);
  make_room();
  question.family = family_of(function, std::move(input), shape, now);
  return question;
}

std::shared_ptr<Family> Families::family_of(Function& function, ScanSpec input, const rows::Shape& shape, Instant now) {
  Bytes name = function.name + encode(input);
  if (const auto found = known_.find(name); found != known_.end()) {
    found->second.asked = std::max(found->second.asked, now);
    return found->second.family;
  }
  if (!function.form) function.form = std::make_shared<const Form>(function.tallies, function.listed);
  Family::Identity identity{Family::id_of(++last_serial_, function.account),
                            sha256(name),
                            sha256(function.name + encode(input.columns)),
                            function.form,
                            input,
                            columns_of(input, shape)};
  if (const auto axis = axis_among(input.filters)) {
    BoundFilter filter = std::move(input.filters[*axis]);
    input.filters.erase(input.filters.begin() + std::ptrdiff_t(*axis));
    const std::uint32_t position = shape.position_of(filter.column).value_or(0);
    identity.axis = {std::move(filter), position, family_of(function, std::move(input), shape, now)};
  }
  // Its name, its input and its recipe each hold the filters.
  std::uint64_t size_bytes = 3 * name.size();
  for (const BoundFilter& filter : identity.input.filters)
    size_bytes += 2 * std::visit([](const auto& list) { return std::span(list).size_bytes(); }, filter.values);
  size_bytes_ += size_bytes;
  return (known_[std::move(name)] = {std::make_shared<Family>(std::move(identity)), now, size_bytes}).family;
}

void Families::make_room() {
  const auto worth = [this](const Known& known) {
    return std::tuple(seats_.contains(known.family->id()), known.asked, known.family->id());
  };
  while (known_.size() >= kMostFamilies || size_bytes_ > kMostBytes) {
    std::vector<decltype(worth(Known()))> all;
    for (const auto& [name, known] : known_) all.push_back(worth(known));
    const auto median = all.begin() + std::ssize(all) / 2;
    std::ranges::nth_element(all, median);
    absl::erase_if(known_, [&](const auto& each) {
      if (worth(each.second) > *median) return false;
      size_bytes_ -= each.second.size_bytes;
      seats_.erase(each.second.family->id());
      return true;
    });
  }
}

void Families::note_long_order(const Question& question, const Job& job, Instant now) {
  seat(question.family, job, question.window.min, now, 1);
}

void Families::adopt(const std::shared_ptr<Family>& family, const Recipe& recipe, Instant now) {
  family->count_orders(Family::kOrdersToRepeat);
  seat(family, recipe.job, recipe.first, now - Duration(recipe.idle_us), Family::kOrdersToRepeat);
}

void Families::seat(const std::shared_ptr<Family>& family, const Job& job, std::int64_t first, Instant asked,
                    std::uint32_t orders) {
  if (job.args.size() > kMostBytes / kMostSeats) return;
  const std::lock_guard lock(mutex_);
  if (seats_.size() >= kMostSeats && !seats_.contains(family->id())) {
    absl::flat_hash_map<Family::Account, int> counts;
    for (const auto& [id, seat] : seats_) ++counts[Family::account_in(id)];
    seats_.erase(std::ranges::min_element(seats_, {}, [&](const auto& each) {
      return std::tuple(-counts[Family::account_in(each.first)], each.second.long_orders, each.second.asked);
    }));
  }
  Seat& seat = seats_[family->id()];
  if (!seat.family) seat = {family, {.first = first}, asked};
  // A deploy may leave the function as it was, and the family then passes to the new artifact.
  if (seat.recipe.job.inputs.empty() || (seat.recipe.job.native != job.native && asked >= seat.asked)) {
    seat.recipe.job = {
        job.native, job.flow, job.stage, job.args, {family->input()}, job.budget, /*wants_receipt=*/false, job.ranks};
  }
  seat.recipe.first = std::min(seat.recipe.first, first);
  seat.asked = std::max(seat.asked, asked);
  if (seat.long_orders == Family::kOrdersToRepeat) return;
  seat.long_orders = std::min(seat.long_orders + orders, Family::kOrdersToRepeat);
  if (seat.long_orders == Family::kOrdersToRepeat) ++edition_;
}

std::vector<Families::Standing> Families::standing(Instant now) const {
  const std::lock_guard lock(mutex_);
  std::map<Family::Account, std::size_t> counts;
  std::vector<std::pair<std::size_t, const Seat*>> turns;
  // The oldest stay, so that a stream of new families does not make and remove files without end.
  for (const auto& [id, seat] : seats_) {
    if (seat.long_orders == Family::kOrdersToRepeat) turns.emplace_back(counts[Family::account_in(id)]++, &seat);
  }
  std::ranges::sort(turns, {}, [](const auto& each) { return std::pair(each.first, each.second->family->id()); });
  std::vector<Standing> all;
  for (const auto& [turn, seat] : turns) {
    seat->family->set_crowded_out(all.size() == kMostStanding);
    if (all.size() < kMostStanding)
      all.emplace_back(seat->family, seat->recipe).recipe.idle_us = (now - seat->asked).count();
  }
  return all;
}

void Families::unseat_if(absl::FunctionRef<bool(const Recipe&)> unwanted) {
  const std::lock_guard lock(mutex_);
  std::erase_if(seats_, [&](const auto& each) { return unwanted(each.second.recipe); });
}

std::set<std::uint64_t> Families::forget_before(Instant then) {
  const std::lock_guard lock(mutex_);
  std::erase_if(seats_, [then](const auto& each) { return each.second.asked < then; });
  std::set<std::uint64_t> ids;
  absl::erase_if(known_, [&](const auto& each) {
    const std::uint64_t id = each.second.family->id();
    if (each.second.asked >= then || seats_.contains(id)) return false;
    size_bytes_ -= each.second.size_bytes;
    ids.insert({id, id + 1});
    return true;
  });
  return ids;
}

bool Families::empty() const {
  const std::lock_guard lock(mutex_);
  return known_.empty();
}

}  // namespace th::slices
