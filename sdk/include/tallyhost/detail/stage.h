#pragma once

// Adapts a struct with Args, Partial, reduce() and one of row(), key() and partition() to the module's exports.

#include <string>
#include <string_view>
#include <vector>

#include "tallyhost/abi/show.h"
#include "tallyhost/detail/partition_stage.h"
#include "tallyhost/detail/show.h"
#include "tallyhost/detail/turn_stage.h"
#include "tallyhost/plan.h"

namespace tallyhost::detail {

struct StageEntry {
  Description description() const {
    Description all;
    describe(all);
    return all;
  }

  void (*describe)(Description& out);
  void (*start)(std::string_view args);  // Runs partition(), or prepares the turns.
  Decision (*reduce)(std::string_view state, std::string_view partial);
};

template <class T>
constexpr bool holds_time() {
  if constexpr (Optional<T>) {
    return holds_time<typename T::value_type>();
  } else if constexpr (Record<T>) {
    return MembersOf<T>::count([]<class Member> { return holds_time<Member>(); }) != 0;
  }
  return AnyTime<T> || std::is_same_v<T, Instant>;
}

template <bool Marked>
void check_marks() __attribute__((diagnose_if(
    Marked,
    "the marks `additive` and `combine` are no longer read, so remove them. partition() reads all its rows in every "
    "call. For hosts to reuse their work, write `static void row(Row<a, b> row, Partial& out) { auto [x, y] = row; "
    "out.sums[x] += y; }` in its place, and move any keep() to `static void rank(const Args& args, Partial& out)`",
    "warning"))) {}

template <bool Wasted>
void check_reuse() __attribute__((diagnose_if(
    Wasted,
    "row() of this stage gets Args that hold a Time or an Instant, so calls over different ranges share no work: "
    "leave its first parameter out, or add a row_args() that returns only what it needs",
    "warning"))) {}

// Asking for its type gives the stage's error or warnings at once, so that the compiler shows the line that asked.
template <class Stage>
auto check_stage() {
  constexpr bool kIsSound = !std::is_void_v<decltype(check_shape<Stage>())>;
  if constexpr (kIsSound) {
    check_marks<(requires { typename std::bool_constant<Stage::additive>; }) ||
                (requires { typename std::bool_constant<Stage::combine>; })>();
    check_reuse<kShapeOf<Stage> == abi::Shape::row && kReadsArgs<Stage> && !HasRowArgs<Stage> &&
                holds_time<typename Stage::Args>()>();
  }
  return std::bool_constant<kIsSound>{};
}

template <class Stage>
struct StageAdapter {
  using Args = typename Stage::Args;
  using Partial = typename Stage::Partial;
  static constexpr abi::Shape kShape = kShapeOf<Stage>;

  static void describe(Description& out) {
    [&]<class... Inputs>(Types<Inputs...>) { (Inputs::describe(out), ...); }(InputsOf<Stage>{});
    out.set_shape(type_name<Stage>(), kShape);
    if constexpr (kShape != abi::Shape::partition) TurnStage<Stage>::describe(out);
    if constexpr (requires { Stage::budget; }) out.stage.budget = Stage::budget;
  }

  template <class Member>
  static void refer([[maybe_unused]] std::uint32_t position, [[maybe_unused]] StageCall& call) {
    if constexpr (Relabelled<Member>) {
      static_assert(kShape != abi::Shape::partition, "a TallyVia is for row() or key()");
      call.references.push_back({position, StageAdapter<typename Member::LabelStage>::kRegistered.index});
    }
  }

  static StageCall call(const Args& args) {
    StageCall call;
    call.stage = kRegistered.index;
    [&]<class... Inputs>(Types<Inputs...>) { (call.add_table(Inputs::kTable), ...); }(InputsOf<Stage>{});
    put_sortable<ShippedArgs<Stage>>(call.args, shipped_args<Stage>(args), false);
    put_sortable<Args>(call.state, args);
    [&]<class... Members>(Types<Members...>) {
      [[maybe_unused]] std::uint32_t position = 0;
      (refer<Members>(position++, call), ...);
    }(MembersOf<Partial>{});
    call.takes_windows = HasWindows<Stage>;
    if constexpr (HasRank<Stage>) {
      Rankings rankings = rankings_of<Stage>(args);
      call.state += rankings.declarations;
      call.orderings = std::move(rankings.orderings);
      call.least_windows = rankings.windows;
      if constexpr (kShape == abi::Shape::partition) {
        put_sortable<Keeps>(call.args, rankings.keeps);
      } else {
        call.ranks = std::move(rankings.ranks);
      }
    }
    return call;
  }

  static void start(std::string_view encoded) {
    running_function = {type_name<Stage>(), function_name(kShape)};
    if constexpr (kShape == abi::Shape::partition) {
      PartitionStage<Stage>::run(encoded);
    } else {
      TurnStage<Stage>::prepare(encoded);
    }
  }

  static Decision reduce(std::string_view state, std::string_view merged) {
    if constexpr (kShowsPartials<Stage>) {
      if (state == abi::kShowPartial) {
        const auto partial = std::make_unique<Partial>();
        read_partial<Reading::to_show>(merged, *partial);
        return json(shown(*partial));
      }
    }
    Args args{};
    get_sortable(state, args);
    const std::size_t windows = HasWindows<Stage> ? static_cast<std::uint8_t>(state.back()) : 1;
    const auto partials = std::make_unique<Partial[]>(windows);
    for (std::size_t window = 0; window < windows; ++window) {
      if constexpr (HasRank<Stage>) apply_declarations(state, partials[window]);
      read_partial(merged, partials[window], window);
    }
    if constexpr (HasWindows<Stage>) {
      return checked_reduction(Stage::reduce(std::as_const(args), std::span<const Partial>(partials.get(), windows)));
    } else {
      return checked_reduction(Stage::reduce(std::as_const(args), std::as_const(partials[0])));
    }
  }

  static inline const Registered<StageEntry> kRegistered{{describe, start, reduce}};
};

template <class Stage>
StageCall call_stage([[maybe_unused]] const typename Stage::Args& args) {
  if constexpr (decltype(check_stage<Stage>())::value) return StageAdapter<Stage>::call(args);
  return {};
}

}  // namespace tallyhost::detail
