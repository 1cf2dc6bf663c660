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
constexpr std::size_t kMostSeats = kMostFamilies / 2;
constexpr std::size_t kMostArgumentBytes = 8_KiB;  // Of one with a seat.
// Each has a file in each replica, and costs a visit to each in every round of the Keeper.
constexpr std::size_t kMostStanding = kMostSeats / 2;
// The rest is for leaves, sheets and the sums of windows.
constexpr double kShareOfTrees = 0.55;
// With fewer filters, each is asked with every function within seconds.
constexpr std::size_t kLeastMenu = 24;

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
  function.listed = Form::listed_for(function.tallies, job.ranks, sizes_.listed_keys);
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
                            checksum(encode(input.filters)),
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
  family->grain().recall(recipe.grain);
  seat(family, recipe.job, recipe.first, now - Duration(recipe.idle_us), Family::kOrdersToRepeat);
}

void Families::seat(const std::shared_ptr<Family>& family, const Job& job, std::int64_t first, Instant asked,
                    std::uint32_t orders) {
  if (job.args.size() > kMostArgumentBytes) return;
  const std::lock_guard lock(mutex_);
  if (seats_.size() >= kMostSeats && !seats_.contains(family->id())) {
    absl::flat_hash_map<Family::Account, int> counts;
    for (const auto& [id, seat] : seats_) ++counts[Family::account_in(id)];
    seats_.erase(std::ranges::min_element(seats_, {}, [&](const auto& each) {
      return std::tuple(-counts[Family::account_in(each.first)], each.second.long_orders, each.second.asked);
    }));
  }
  Seat& seat = seats_[family->id()];
  if (!seat.family) {
    seat = {family, {.first = first}, asked};
    // The quickest way to a first answer.
    if (!family->grain().is_settled()) family->grain().set(sizes_.turn);
  }
  // A deploy may leave the function as it was, and the family then passes to the new artifact.
  if (seat.recipe.job.inputs.empty() || (seat.recipe.job.native != job.native && asked >= seat.asked)) {
    seat.recipe.job = {
        job.native, job.flow, job.stage, job.args, {family->input()}, job.budget, /*wants_receipt=*/false, job.ranks};
  }
  seat.recipe.first = std::min(seat.recipe.first, first);
  seat.asked = std::max(seat.asked, asked);
  if (seat.long_orders == Family::kOrdersToRepeat) return;
  seat.long_orders = std::min(seat.long_orders + orders, Family::kOrdersToRepeat);
  if (seat.long_orders != Family::kOrdersToRepeat) return;
  ++edition_;
  if (!family->grain().is_settled() && !crowded_.contains(Family::account_in(family->id()))) family->grain().set(0);
}

void Families::apportion(Instant now) {
  const std::lock_guard lock(mutex_);
  const Duration passed = std::max<Duration>(now - std::exchange(apportioned_, std::max(now, apportioned_)), 0us);
  std::map<Family::Account, std::vector<Grain*>> by_account;
  std::map<std::pair<Family::Account, Digest>, std::vector<const Recipe*>> by_function;
  // The Builder makes each for the longest window of any.
  std::map<std::pair<Family::Account, TableId>, double> covered_rows;
  for (const auto& [id, seat] : seats_) {
    double& most = covered_rows[{Family::account_in(id), seat.family->input().table}];
    if (seat.long_orders == Family::kOrdersToRepeat) most = std::max(most, seat.family->grain().covered_rows());
  }
  for (const auto& [id, seat] : seats_) {
    if (seat.long_orders > 1) by_function[{Family::account_in(id), seat.family->function()}].push_back(&seat.recipe);
    if (seat.long_orders != Family::kOrdersToRepeat) continue;
    seat.family->grain().cover(covered_rows[{Family::account_in(id), seat.family->input().table}]);
    seat.family->list_grains(by_account[Family::account_in(id)]);
  }
  menus_.clear();
  for (const auto& [function, recipes] : by_function) {
    if (recipes.size() >= kLeastMenu) menus_.push_back(*std::ranges::min(recipes, {}, &Recipe::first));
  }
  has_menus_ = !menus_.empty();

  std::vector<std::pair<Family::Account, std::vector<Grain*>>> accounts(by_account.begin(), by_account.end());
  std::ranges::stable_sort(accounts, {}, [](const auto& each) { return each.second.size(); });
  crowded_.clear();
  double left_bytes = kShareOfTrees * sizes_.store_bytes;
  for (std::size_t others = accounts.size(); const auto& [account, grains] : accounts) {
    for (Grain* grain : grains) grain->age(passed);
    const double share_bytes = left_bytes / static_cast<double>(others--);
    const std::optional<double> taken_bytes = Grain::apportion(grains, share_bytes, sizes_);
    if (!taken_bytes) crowded_.insert(account);
    left_bytes -= taken_bytes.value_or(share_bytes);
  }
}

std::vector<Recipe> Families::kin_of(const Family& family, const Job& job) const {
  const std::lock_guard lock(mutex_);
  std::vector<Recipe> kin;
  for (const Recipe& menu : menus_) {
    if (menu.job.native == job.native && principal_of(menu.job.flow) == principal_of(job.flow) &&
        menu.job.inputs[0].table == family.input().table)
      kin.emplace_back(menu).job.inputs[0].filters = family.input().filters;
  }
  return kin;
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
