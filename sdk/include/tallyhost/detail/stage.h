#pragma once

// Adapts a struct with Args, Partial, partition() and reduce() to the exports th_partition and th_reduce.

#include <string>
#include <string_view>
#include <tuple>

#include "tallyhost/abi/show.h"
#include "tallyhost/detail/columns.h"
#include "tallyhost/detail/show.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/float_sum.h"
#include "tallyhost/plan.h"
#include "tallyhost/rows.h"

namespace tallyhost {

// The Args of a route that takes none.
struct NoArgs {
  TH_FIELDS()
};

}  // namespace tallyhost

namespace tallyhost::detail {

struct StageEntry {
  abi::Stage (*describe)();
  void (*partition)(std::string_view args);
  Decision (*reduce)(std::string_view state, std::string_view partial);
};

template <class T>
constexpr std::string_view type_name() {
  constexpr std::string_view kSignature = __PRETTY_FUNCTION__;  // "... [T = name]"
  constexpr std::string_view kName = kSignature.substr(kSignature.find("T = ") + 4);
  constexpr std::string_view kAnonymous = "(anonymous namespace)::";
  return kName.substr(0, kName.size() - 1).substr(kName.starts_with(kAnonymous) ? kAnonymous.size() : 0);
}

// A member of a Partial that is not a tally travels as a tally with the one key 0.
template <class Member>
void write_member_tally(Writer& out, std::string_view name, Member& member) {
  if constexpr (requires { member.write(out, abi::TallyHeader{}); }) {
    member.write(out, {name});
  } else {
    out.tally({name}, count_columns<Member>(), 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
    write_columns(out, &member, 1);
  }
}

// The name of the tally that follows the members in a stage with several inputs.
inline constexpr std::string_view kMapUses = "(uses of maps)";

// A set of integers, as a tally that merges into their union.
[[gnu::noinline]] inline void write_set(Writer& out, std::string_view name, const IntIndex<>& set) {
  out.tally({name}, 1, set.size(), [&set](std::size_t row) { return set.key(row); }, {});
  out.column(abi::Merge::max, set.size(), [](std::size_t /*row*/) { return abi::Wide{1}; });
}

template <class Partial>
void write_partial(Output& output, Partial& partial, const IntIndex<>* uses) {
  Writer out(Partial::th_names().size() + (uses != nullptr ? 1 : 0), output);
  each_field(partial, [&](std::string_view name, auto& member) { write_member_tally(out, name, member); });
  if (uses != nullptr) write_set(out, kMapUses, *uses);
}

template <class Partial>
void set_depth(Partial& partial, std::uint32_t depth) {
  each_field(partial, [depth, position = 0U](std::string_view /*name*/, auto& member) mutable {
    if constexpr (requires { member.set_depth(depth, position); }) member.set_depth(depth, position);
    ++position;
  });
}

// Whether a member drops keys in a way that the runtime cannot make up for.
template <class... Members>
constexpr bool needs_whole_partitions(std::type_identity<std::tuple<Members&...>> /*members*/) {
  return (requires { requires Members::kNeedsWholePartitions; } || ...);
}

template <class... Members>
constexpr std::size_t count_local_tops(std::type_identity<std::tuple<Members&...>> /*members*/) {
  return (0 + ... + (requires { Members::kNeedsWholePartitions; } ? 1 : 0));
}

template <class... Members>
constexpr std::size_t count_tallies(std::type_identity<std::tuple<Members&...>> /*members*/) {
  return (0 + ... + (abi::shape::Map<Members> ? 1 : 0));
}

// Turns on the checks of partition keys for as long as it lives.
class KeyChecks {
 public:
  KeyChecks(std::size_t inputs, std::size_t local_tops) : keys_(inputs == 1 && local_tops == 1), inputs_(inputs) {
    turn_on();
  }
  KeyChecks(const KeyChecks&) = delete;
  KeyChecks& operator=(const KeyChecks&) = delete;
  ~KeyChecks() {
    partition_keys = nullptr;
    map_uses = nullptr;
    input_loops = {};
  }

  void start_partition(bool all_keyed) {
    turn_on();
    keys_.start_partition();
    input_loops = {.several_inputs = inputs_ > 1, .all_keyed = all_keyed};
  }

  const IntIndex<>* uses() const { return inputs_ > 1 ? &map_uses_ : nullptr; }

 private:
  void turn_on() {
    partition_keys = &keys_;
    if (inputs_ > 1) map_uses = &map_uses_;
  }

  PartitionKeys keys_;
  IntIndex<> map_uses_;
  std::size_t inputs_;
};

template <class T>
concept AnyInput = requires { typename T::Reader; };

// The parameters of `void partition(args, inputs..., Partial&)`, where `args` may be left out.
template <class Function>
struct Parameters;

template <class First, class... Rest>
struct Parameters<void (*)(First, Rest...)> {
  static constexpr bool kHasArgs = !AnyInput<std::remove_cvref_t<First>>;
  using Arguments = std::remove_cvref_t<First>;
  static constexpr bool kReadsArgs = kHasArgs && !std::is_same_v<std::remove_cvref_t<First>, NoArgs>;
  static_assert(sizeof...(Rest) > (kHasArgs ? 1 : 0),
                "partition() takes the Args if it needs them, one or more inputs such as Rows, and the Partial");

  using Last = std::tuple_element_t<sizeof...(Rest), std::tuple<First, Rest...>>;
  static_assert(std::is_lvalue_reference_v<Last>, "partition() takes its Partial by reference: a copy would be lost");

  template <std::size_t... I>
  static auto inputs(std::index_sequence<I...>)
      -> std::tuple<std::remove_cvref_t<std::tuple_element_t<I + (kHasArgs ? 1 : 0), std::tuple<First, Rest...>>>...>;
  using Inputs = decltype(inputs(std::make_index_sequence<sizeof...(Rest) - (kHasArgs ? 1 : 0)>{}));
};

template <class First, class... Rest>
Parameters<void (*)(First, Rest...)> parameters_of(void (*)(First, Rest...));
template <class Stage>
using ParametersOf = decltype(parameters_of(&Stage::partition));

template <class T>
constexpr bool holds_time() {
  if constexpr (Optional<T>) {
    return holds_time<typename T::value_type>();
  } else if constexpr (Record<T>) {
    return []<class... Members>(std::type_identity<std::tuple<Members&...>> /*members*/) {
      return (holds_time<Members>() || ...);
    }(std::type_identity<decltype(std::declval<T&>().th_fields())>{});
  }
  return AnyTime<T> || std::is_same_v<T, Instant>;
}

template <bool Wasted>
void check_reuse() __attribute__((diagnose_if(
    Wasted,
    "partition() of this additive stage gets Args that hold a Time, so calls over different ranges share no work: "
    "leave its first parameter out, or add a partition_args() that returns only what it needs",
    "warning"))) {}

template <class Stage>
decltype(auto) partition_args(const typename Stage::Args& args) {
  if constexpr (!ParametersOf<Stage>::kReadsArgs) {
    return NoArgs{};
  } else if constexpr (requires { Stage::partition_args(args); }) {
    using Wanted = typename ParametersOf<Stage>::Arguments;
    if constexpr (Ordered<Wanted>) {
      return exactly<Wanted>(Stage::partition_args(args));
    } else {
      return Stage::partition_args(args);
    }
  } else {
    check_reuse<(requires { requires Stage::additive; }) && holds_time<typename Stage::Args>()>();
    return args;
  }
}

template <class Stage>
using PartitionArgs = std::remove_cvref_t<decltype(partition_args<Stage>(std::declval<typename Stage::Args>()))>;

template <class Partial>
void end_partition(Partial& partial) {
  each_field(partial, [](std::string_view /*name*/, auto& member) {
    if constexpr (requires { member.end_partition(); }) member.end_partition();
  });
}

template <class Partial>
void read_partial(std::string_view bytes, Partial& partial) {
  const auto tallies = abi::PartialReader::read(bytes);
  if (!tallies) fail("the merged partial is malformed");
  if (tallies->empty()) return;
  auto tally = tallies->begin();
  each_field(partial, [&](std::string_view name, auto& member) {
    if (tally == tallies->end() || tally->header.name != name) fail("the partial is not of this stage");
    if constexpr (requires { member.read(*tally); }) {
      member.read(*tally);
    } else if (tally->size() == 1) {
      read_columns(*tally, &member);
    }
    ++tally;
  });
  if (tally != tallies->end() && tally->header.name == kMapUses) {
    std::vector<MapUse> uses;
    for (std::size_t row = 0; row < tally->size(); ++row) uses.push_back(MapUse::of(tally->keys.narrow(row)));
    check_map_uses(uses);
  }
}

template <class Stage, class Inputs = typename ParametersOf<Stage>::Inputs>
struct StageAdapter;

template <class Stage, class... Inputs>
struct StageAdapter<Stage, std::tuple<Inputs...>> {
  using Args = typename Stage::Args;
  using Partial = typename Stage::Partial;
  using Members = std::type_identity<decltype(std::declval<Partial&>().th_fields())>;

  static constexpr std::size_t kLocalTops = count_local_tops(Members{});
  static constexpr bool kReadsKeys =
      ((Inputs::kKind != InputKind::lookup && Inputs::Reader::kHasPartitionColumn) || ...);
  static constexpr bool kAllKeyed = (Inputs::Reader::kHasPartitionColumn && ...);
  static constexpr bool kHasLookup = ((Inputs::kKind == InputKind::lookup) || ...);
  static_assert(kReadsKeys || !kHasLookup,
                "a Lookup finds only keys from the PartitionColumn of another input, and this stage reads none: to "
                "join by any other column, tally each side in the Partial and join them in reduce()");
  static_assert(kReadsKeys || kLocalTops == 0,
                "a LocalTop takes only keys from a PartitionColumn, and this stage reads none: use Top");

  // Inputs meet by the partition keys that each reads, or in reduce(), with a tally for each. Any other stage could
  // join them by another key through a container that the SDK does not see.
  static constexpr bool kMayJoinUnseen =
      sizeof...(Inputs) > 1 && !kAllKeyed && count_tallies(Members{}) < sizeof...(Inputs);

  static abi::Stage describe() {
    constexpr bool kCombine = requires { requires Stage::combine; };
    constexpr bool kAdditive = requires { requires Stage::additive; };
    static_assert(!kAdditive || (sizeof...(Inputs) == 1 && ((Inputs::kKind == InputKind::rows) && ...)),
                  "an additive stage has one input, of Rows");
    constexpr bool kWhole = needs_whole_partitions(Members{});
    abi::Stage stage{.name = std::string(type_name<Stage>()),
                     .inputs = {Inputs::Reader::describe(Inputs::kKind)...},
                     .combine = kCombine || kAdditive,
                     .additive = kAdditive && !kWhole,
                     .lists_rows = kAdditive,
                     .budget = {},
                     .needs_alike_tables = kMayJoinUnseen,
                     .functions = {},
                     .tallies = {}};
    if constexpr (requires { Stage::budget; }) stage.budget = Stage::budget;
    return stage;
  }

  static std::vector<std::string_view> tables() { return {Inputs::Reader::table()...}; }

  // One Partial, and what it takes to fill it.
  class Run {
   public:
    Run(std::string_view encoded, std::uint32_t depth) : readers_(open_readers(std::index_sequence_for<Inputs...>{})) {
      get_sortable(encoded, args_);
      set_depth(partial_, depth);
    }

    Run(const Run&) = delete;
    Run& operator=(const Run&) = delete;

    [[gnu::noinline]] void add_partition() {
      if (checks_) checks_->start_partition(kAllKeyed);
      std::apply(
          [this](auto&... reader) {
            (reader.start_partition(), ...);
            if constexpr (ParametersOf<Stage>::kHasArgs) {
              Stage::partition(std::as_const(args_), Inputs(reader)..., partial_);
            } else {
              Stage::partition(Inputs(reader)..., partial_);
            }
          },
          readers_);
      end_partition(partial_);
    }

    void write(Output& output) { write_partial(output, partial_, checks_ ? checks_->uses() : nullptr); }

   private:
    template <std::size_t... I>
    auto open_readers(std::index_sequence<I...> /*inputs*/) {
      if constexpr (kLocalTops != 0 || sizeof...(Inputs) > 1) checks_.emplace(sizeof...(Inputs), kLocalTops);
      return std::tuple<typename Inputs::Reader...>{typename Inputs::Reader(I, Inputs::kKind == InputKind::rows)...};
    }

    PartitionArgs<Stage> args_{};
    Partial partial_{};
    std::optional<KeyChecks> checks_;
    std::tuple<typename Inputs::Reader...> readers_;
  };

  static void partition(std::string_view encoded) {
    const std::uint32_t depth = host::next_partition();
    if (depth == 0) return;
    const auto run = std::make_unique<Run>(encoded, depth);  // The stack is small.
    do {
      run->add_partition();
    } while (host::next_partition() != 0);
    Output output;
    run->write(output);
  }

  static Decision reduce(std::string_view state, std::string_view merged) {
    const auto partial = std::make_unique<Partial>();
    read_partial(merged, *partial);
#ifdef TH_SHOW_PARTIALS
    if (state == abi::kShowPartial) return json(shown(*partial));
#endif
    const auto args = from_sortable<Args>(state);
    return checked_reduction(Stage::reduce(args, std::as_const(*partial)));
  }

  static inline const Registered<StageEntry> kRegistered{{describe, partition, reduce}};
};

template <class Stage>
StageCall call_stage(const typename Stage::Args& args) {
  StageCall call{StageAdapter<Stage>::kRegistered.index, StageAdapter<Stage>::tables(), {}, {}};
  put_sortable<PartitionArgs<Stage>>(call.args, partition_args<Stage>(args), false);
  put_sortable<typename Stage::Args>(call.state, args);
  return call;
}

}  // namespace tallyhost::detail
