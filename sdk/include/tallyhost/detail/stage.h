#pragma once

// Adapts a struct with Args, Partial, partition() and reduce() to the exports th_partition and th_reduce.

#include <string>
#include <string_view>
#include <tuple>

#include "tallyhost/abi/show.h"
#include "tallyhost/detail/columns.h"
#include "tallyhost/detail/show.h"
#include "tallyhost/detail/sortable.h"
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

// The name of the tally of MapUses, which follows the members in the partial of a stage with several inputs.
inline constexpr std::string_view kMapUses = "(uses of maps)";

template <class Partial>
void write_partial(Partial& partial) {
  Output output;
  Writer out(Partial::th_names().size() + (map_uses != nullptr ? 1 : 0), output);
  each_field(partial, [&](std::string_view name, auto& member) { write_member_tally(out, name, member); });
  if (map_uses == nullptr) return;
  out.tally({kMapUses}, 1, map_uses->size(), [](std::size_t row) { return map_uses->key(row); }, {});
  out.column(abi::Merge::max, map_uses->size(), [](std::size_t /*row*/) { return abi::Wide{1}; });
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
    partition_keys = &keys_;
    if (inputs > 1) map_uses = &map_uses_;
  }
  KeyChecks(const KeyChecks&) = delete;
  KeyChecks& operator=(const KeyChecks&) = delete;
  ~KeyChecks() {
    partition_keys = nullptr;
    map_uses = nullptr;
    input_loops = {};
  }

  void start_partition(bool all_keyed) {
    keys_.start_partition();
    input_loops = {.several_inputs = inputs_ > 1, .all_keyed = all_keyed};
  }

 private:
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
  return AnyTime<T>;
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
  if (tally == tallies->end() || tally->header.name != kMapUses) return;
  std::vector<MapUse> uses;
  for (std::size_t row = 0; row < tally->size(); ++row) uses.push_back(MapUse::of(tally->keys.narrow(row)));
  check_map_uses(uses);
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

  static abi::Stage describe() {
    constexpr bool kCombine = requires { requires Stage::combine; };
    constexpr bool kAdditive = requires { requires Stage::additive; };
    static_assert(!kAdditive || (sizeof...(Inputs) == 1 && ((Inputs::kKind == InputKind::rows) && ...)),
                  "an additive stage has one input, of Rows");
    constexpr bool kWhole = needs_whole_partitions(Members{});
    // Inputs meet by the partition keys that each reads, or in reduce(), with a tally for each. Any other stage could
    // join them by another key through a container that the SDK does not see.
    constexpr bool kSafeByForm = kAllKeyed || count_tallies(Members{}) >= sizeof...(Inputs);
    abi::Stage stage{.name = std::string(type_name<Stage>()),
                     .inputs = {Inputs::Reader::describe(Inputs::kKind)...},
                     .combine = kCombine || kAdditive,
                     .additive = kAdditive && !kWhole,
                     .lists_rows = kAdditive,
                     .budget = {},
                     .needs_alike_tables = sizeof...(Inputs) > 1 && !kSafeByForm};
    if constexpr (requires { Stage::budget; }) stage.budget = Stage::budget;
    return stage;
  }

  static std::vector<std::string_view> tables() { return {Inputs::Reader::table()...}; }

  static void partition(std::string_view encoded) {
    const std::uint32_t depth = host::next_partition();
    if (depth == 0) return;
    [[maybe_unused]] const auto args = from_sortable<PartitionArgs<Stage>>(encoded);
    const auto partial = std::make_unique<Partial>();  // The stack is small.
    set_depth(*partial, depth);
    std::optional<KeyChecks> checks;
    if constexpr (kLocalTops != 0 || sizeof...(Inputs) > 1) checks.emplace(sizeof...(Inputs), kLocalTops);
    std::uint32_t input = 0;
    std::tuple<typename Inputs::Reader...> readers{
        typename Inputs::Reader(input++, Inputs::kKind == InputKind::rows)...};
    do {
      if (checks) checks->start_partition(kAllKeyed);
      std::apply(
          [&](auto&... reader) {
            (reader.start_partition(), ...);
            if constexpr (ParametersOf<Stage>::kHasArgs) {
              Stage::partition(args, Inputs(reader)..., *partial);
            } else {
              Stage::partition(Inputs(reader)..., *partial);
            }
          },
          readers);
      end_partition(*partial);
    } while (host::next_partition() != 0);
    write_partial(*partial);
  }

  static Decision reduce(std::string_view state, std::string_view merged) {
    const auto partial = std::make_unique<Partial>();
    read_partial(merged, *partial);
#ifdef TH_SHOW_PARTIALS
    if (state == abi::kShowPartial) return json(shown(*partial));
#endif
    const auto [args, doubted] = from_sortable<std::pair<Args, std::vector<std::string>>>(state);
    empty_optionals.begin_reducing(args, doubted);
    Decision decision = Stage::reduce(args, std::as_const(*partial));
    empty_optionals.end_reducing();
    return decision;
  }

  static inline const Registered<StageEntry> kRegistered{{describe, partition, reduce}};
};

template <class Stage>
StageCall call_stage(const typename Stage::Args& args) {
  StageCall call{StageAdapter<Stage>::kRegistered.index, StageAdapter<Stage>::tables(), {}, {}};
  put_sortable<PartitionArgs<Stage>>(call.args, partition_args<Stage>(args), false);
  put_sortable<typename Stage::Args>(call.state, args);
  put_sortable<std::vector<std::string>>(call.state, empty_optionals.doubt(args));
  return call;
}

}  // namespace tallyhost::detail
