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

// For a partition_args() that has nothing to pass on.
using NoArgs = std::tuple<>;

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

template <class Partial>
void write_partial(Partial& partial) {
  Output output;
  Writer out(Partial::th_names().size(), output);
  each_field(partial, [&](std::string_view name, auto& member) { write_member_tally(out, name, member); });
}

template <class Partial>
void set_depth(Partial& partial, std::uint32_t depth) {
  each_field(partial, [depth](std::string_view /*name*/, auto& member) {
    if constexpr (requires { member.set_depth(depth); }) member.set_depth(depth);
  });
}

// Whether a member drops keys in a way that the runtime cannot make up for.
template <class... Members>
constexpr bool needs_whole_partitions(std::type_identity<std::tuple<Members&...>> /*members*/) {
  return (requires { requires Members::kNeedsWholePartitions; } || ...);
}

template <class Stage>
decltype(auto) partition_args(const typename Stage::Args& args) {
  if constexpr (requires { Stage::partition_args(args); }) {
    return Stage::partition_args(args);
  } else {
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
}

// The types of the inputs of `void partition(const Args&, Inputs..., Partial&)`.
template <class Args, class... Rest>
auto inputs_of(void (*)(Args, Rest...)) {
  static_assert(sizeof...(Rest) >= 2, "partition() takes the Args, one or more inputs such as Rows, and the Partial");
  return []<std::size_t... I>(std::index_sequence<I...>) {
    return std::type_identity<std::tuple<std::remove_cvref_t<std::tuple_element_t<I, std::tuple<Rest...>>>...>>{};
  }(std::make_index_sequence<sizeof...(Rest) - 1>{});
}

template <class Stage, class Inputs = typename decltype(inputs_of(&Stage::partition))::type>
struct StageAdapter;

template <class Stage, class... Inputs>
struct StageAdapter<Stage, std::tuple<Inputs...>> {
  using Args = typename Stage::Args;
  using Partial = typename Stage::Partial;

  static abi::Stage describe() {
    constexpr bool kCombine = requires { requires Stage::combine; };
    constexpr bool kAdditive = requires { requires Stage::additive; };
    static_assert(!kAdditive || (sizeof...(Inputs) == 1 && !(Inputs::kGrouped || ...)),
                  "an additive stage has one input, of Rows");
    constexpr bool kWhole =
        needs_whole_partitions(std::type_identity<decltype(std::declval<Partial&>().th_fields())>{});
    return {std::string(type_name<Stage>()),
            {Inputs::Reader::describe(Inputs::kGrouped)...},
            kCombine || kAdditive,
            kAdditive && !kWhole,
            kAdditive};
  }

  static std::vector<std::string_view> tables() { return {Inputs::Reader::table()...}; }

  static void partition(std::string_view encoded) {
    const std::uint32_t depth = host::next_partition();
    if (depth == 0) return;
    const auto args = from_sortable<PartitionArgs<Stage>>(encoded);
    const auto partial = std::make_unique<Partial>();  // The stack is small.
    set_depth(*partial, depth);
    std::uint32_t input = 0;
    std::tuple<typename Inputs::Reader...> readers{typename Inputs::Reader(input++)...};
    do {
      std::apply(
          [&](auto&... reader) {
            (reader.start_partition(), ...);
            Stage::partition(args, Inputs(reader)..., *partial);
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
    return Stage::reduce(from_sortable<Args>(state), std::as_const(*partial));
  }

  static inline const Registered<StageEntry> kRegistered{{describe, partition, reduce}};
};

template <class Stage>
StageCall call_stage(const typename Stage::Args& args) {
  StageCall call{StageAdapter<Stage>::kRegistered.index, StageAdapter<Stage>::tables(), {}, {}};
  put_sortable<PartitionArgs<Stage>>(call.args, partition_args<Stage>(args), false);
  // Only a reducer that can start another round has a use for the keys.
  using Outcome = decltype(Stage::reduce(args, std::declval<const typename Stage::Partial&>()));
  put_sortable<typename Stage::Args>(call.state, args, !std::is_same_v<Outcome, Response>);
  return call;
}

}  // namespace tallyhost::detail
