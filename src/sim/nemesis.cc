#include "sim/nemesis.h"

#include <algorithm>
#include <array>

#include "sim/random_limits.h"

namespace th::sim {
namespace {

constexpr auto kChurn =
    std::to_array<std::string_view>({"drain", "wipe", "roll_back", "restore_any_copy", "lose_power", "isolate"});

}  // namespace

std::vector<Nemesis::Kind> Nemesis::all_kinds() {
  return {{"spoil_network", &Nemesis::spoil_network},
          {"cut_link", &Nemesis::cut_link},
          {"isolate", &Nemesis::isolate},
          {"split", &Nemesis::split},
          {"reset_connections", &Nemesis::reset_connections},
          {"hold_messages", &Nemesis::hold_messages},
          {"strand_leader", &Nemesis::strand_leader},
          {"keep_in_the_dark", &Nemesis::keep_in_the_dark},
          {"crash", &Nemesis::crash},
          {"lose_power", &Nemesis::lose_power},
          {"die_in_a_task", &Nemesis::die_in_a_task},
          {"black_out", &Nemesis::black_out},
          {"black_out_at_acknowledgement", &Nemesis::black_out_at_acknowledgement},
          {"lose_zone", &Nemesis::lose_zone},
          {"pause", &Nemesis::pause},
          {"stay_away", &Nemesis::stay_away},
          {"slow_down", &Nemesis::slow_down},
          {"step_clock", &Nemesis::step_clock},
          {"freeze_clock", &Nemesis::freeze_clock},
          {"fill_disk", &Nemesis::fill_disk},
          {"fail_sync", &Nemesis::fail_sync},
          {"wipe", &Nemesis::wipe},
          {"start_without_disk", &Nemesis::start_without_disk},
          {"start_under_wrong_ids", &Nemesis::start_under_wrong_ids},
          {"roll_back", &Nemesis::roll_back},
          {"restore_any_copy", &Nemesis::restore_any_copy},
          {"roll_back_in_ambush", &Nemesis::roll_back_in_ambush},
          {"move_and_return", &Nemesis::move_and_return},
          {"outdate_leader", &Nemesis::outdate_leader},
          {"flip_bit", &Nemesis::flip_bit},
          {"lose_part_of_disk", &Nemesis::lose_part_of_disk},
          {"transfer_leadership", &Nemesis::transfer_leadership},
          {"restart_gracefully", &Nemesis::restart_gracefully},
          {"add_node", &Nemesis::add_node},
          {"drain", &Nemesis::drain},
          {"drain_two", &Nemesis::drain_two},
          {"lose_for_good", &Nemesis::lose_for_good},
          {"drain_the_dead", &Nemesis::drain_the_dead},
          {"lose_newcomer", &Nemesis::lose_newcomer}};
}

Nemesis::Nemesis(Testbed& bed, Counts& counts)
    : bed_(bed),
      random_(bed.random()),
      counts_(counts),
      kinds_(all_kinds()),
      mean_gap_(random_.one_of<Duration>({400ms, 1s, 2s, 4s})),
      limits_vary_(random_.chance(0.15)) {
  random_.shuffle(kinds_);
  kinds_.resize(random_.one_of<std::size_t>({3, 6, 12, kinds_.size()}));
  if (!random_.chance(0.15)) return;
  // Replicas that move while disks are lost take the rarest paths, so some seeds always have both.
  kinds_.resize(3);
  for (const Kind& kind : all_kinds()) {
    if (std::ranges::count(kChurn, kind.name) > 0) kinds_.push_back(kind);
  }
  mean_gap_ = random_.one_of<Duration>({300ms, 1s});
}

void Nemesis::start() {
  bed_.world().after(random_.between(0us, mean_gap_), [this] { strike(); });
  supervise();
  declare_former_disks_lost();
  consult_status();
}

void Nemesis::stop() {
  log::info("faults end");
  stopped_ = true;
  black_out_armed_ = false;
  for (auto& [number, undo] : std::exchange(undos_, {})) undo();
  down_until_.clear();
}

void Nemesis::on_acknowledgement() {
  if (std::exchange(black_out_armed_, false)) black_out();
}

void Nemesis::strike() {
  if (stopped_) return;
  const Kind kind = random_.pick(kinds_);
  log::info("fault: {}", kind.name);
  ++counts_[fmt::format("fault.{}", kind.name)];
  (this->*kind.make)();
  bed_.world().after(random_.between(0us, 2 * mean_gap_), [this] { strike(); });
}

void Nemesis::supervise() {
  for (const NodeId id : bed_.nodes()) {
    if (bed_.host(id).up() || down_until_[id] > bed_.world().elapsed()) continue;
    if (const auto& cause = bed_.host(id).halted()) log::info("node {} had halted: {}", id, cause->detail);
    log::info("starting node {}", id);
    if (!stopped_ && random_.chance(0.1)) {
      bed_.host(id).power_loss_at_change(static_cast<unsigned>(random_.between(1, 30)));
      undo_after(50ms, [this, id] { bed_.host(id).defuse(); });
    }
    if (limits_vary_) draw_own_limits(id);
    if (const Result<> started = bed_.start(id); !started && stopped_) {
      bed_.verdict().violate("progress", "node {} does not start: {}", id, started.error().detail);
    }
  }
  bed_.world().after(random_.between(1ms, 200ms), [this] { supervise(); });
}

// The clients judge by the retention, and choose their questions to fit the budget.
void Nemesis::draw_own_limits(NodeId node) {
  const auto limits = std::make_shared<Limits>();
  shrink_limits(*limits, random_);
  limits->result_retention = bed_.world().limits().result_retention;
  limits->default_budget = bed_.world().limits().default_budget;
  bed_.host(node).own_limits = limits;
}

NodeId Nemesis::victim() {
  NodeId node = random_.chance(0.5) ? bed_.leader(any_group()) : NodeId{};
  if (!node) node = random_.pick(bed_.nodes());
  log::info("  on node {}", node);
  return node;
}

GroupId Nemesis::any_group() {
  if (random_.chance(0.15)) return kCatalogGroup;
  if (random_.chance(0.25)) return result_group(static_cast<std::uint32_t>(random_.below(kResultGroups)));
  return group_of(PartitionId(static_cast<std::uint32_t>(random_.below(bed_.shape().partitions))));
}

Duration Nemesis::any_span() { return random_.between(1ms, random_.one_of<Duration>({100ms, 600ms, 2s, 2s, 8s})); }

void Nemesis::undo_after(Duration span, Task undo) {
  if (stopped_) return undo();
  log::info("  for {} ms", span / 1ms);
  undos_.emplace(++last_undo_, std::move(undo));
  bed_.world().after(span, [this, number = last_undo_] {
    if (auto due = undos_.extract(number)) due.mapped()();
  });
}

void Nemesis::keep_down(NodeId node, Duration span) {
  log::info("  node {} is down for {} ms", node, span / 1ms);
  down_until_[node] = bed_.world().elapsed() + span;
}

}  // namespace th::sim
