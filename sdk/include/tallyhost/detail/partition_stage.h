#pragma once

// Runs a stage's partition() on one partition, for the export th_partition.

#include <memory>
#include <string_view>
#include <tuple>

#include "tallyhost/detail/members.h"
#include "tallyhost/detail/sortable.h"

namespace tallyhost::detail {

template <class Stage, class Functions = FunctionsOf<Stage>, class Inputs = InputsOf<Stage>>
class PartitionStage;

template <class Stage, class Function, class... Inputs>
class PartitionStage<Stage, Types<Function>, Types<Inputs...>> {
 public:
  // `encoded` has the shipped arguments, and then the keeps if the stage has a rank().
  static void run(std::string_view encoded) {
    if (host::next_partition() == 0) return;
    // The stack is small.
    const std::unique_ptr<PartitionStage> stage(new PartitionStage(std::index_sequence_for<Inputs...>{}));
    get_sortable(encoded, stage->args_);
    if constexpr (HasRank<Stage>) apply_keeps(from_sortable<Keeps>(encoded), stage->partial_);
    std::apply([&](auto&... readers) { stage->call(readers...); }, stage->readers_);
    stage->cut_local_tops();
    write_partial(stage->partial_);
  }

 private:
  template <std::size_t... I>
  explicit PartitionStage(std::index_sequence<I...> /*inputs*/) : readers_(std::uint32_t{I}...) {}

  [[gnu::noinline]] void call(typename Inputs::Reader&... readers) {
    each_field(partial_, [](std::string_view /*name*/, auto& member) {
      if constexpr (requires { member.begin_partition(); }) member.begin_partition();
    });
    if constexpr (Function::kHasArgs) {
      Stage::partition(pass_args<Function>(args_), Inputs(readers)..., partial_);
    } else {
      Stage::partition(Inputs(readers)..., partial_);
    }
  }

  void cut_local_tops() {
    each_field(partial_, []<class Member>(std::string_view /*name*/, Member& member) {
      if constexpr (requires { typename Member::PartitionKey; }) {
        constexpr std::array kKeyed{Inputs::template kReadsKeyOfType<typename Member::PartitionKey>...};
        member.end_partition(static_cast<std::uint32_t>(std::ranges::find(kKeyed, true) - kKeyed.begin()));
      }
    });
  }

  ShippedArgs<Stage> args_{};
  typename Stage::Partial partial_{};
  std::tuple<typename Inputs::Reader...> readers_;
};

}  // namespace tallyhost::detail
