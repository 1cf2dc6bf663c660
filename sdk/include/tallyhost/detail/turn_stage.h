#pragma once

// Makes a stage's row() or key() into the turns of abi/shapes.h.

#include <bit>
#include <string_view>
#include <vector>

#include "tallyhost/detail/emit.h"
#include "tallyhost/detail/members.h"
#include "tallyhost/detail/sortable.h"

namespace tallyhost::detail {

// Lets a function take its input by any kind of reference.
template <class Input>
[[gnu::always_inline]] inline Input& named(Input&& input [[clang::lifetimebound]]) {
  return static_cast<Input&>(input);
}

// Numbers the members of a Partial, and their measures, as the runtime does.
template <class Partial, class Members = MembersOf<Partial>>
class RemotePartial;

template <class Partial, class... Members>
class RemotePartial<Partial, Types<Members...>> {
 public:
  static void describe([[maybe_unused]] Description& out) {
    static constexpr auto kNames = Partial::th_names();
    [[maybe_unused]] auto name = kNames.begin();
    (describe_member<Members>(*name++, out), ...);
  }

  static void fill_sites() {
    sites.reset(sizeof(Partial), kValuesBytes);
    each_member([]<class Member>(Member& member, Sites::Site site) {
      const auto fill = [&]<class Measures>(Measures& measures) {
        each_measure<Measures>([&](auto pick) {
          sites.at(&pick(measures)) = site;
          ++site.measure;
        });
      };
      if constexpr (Keyed<Member>) {
        sites.add_tally(Member::kKeyKind);
        sites.at(member.site()) = site;
        fill(remote<typename Member::Measures>(kRemoteEntries | site.value_offset));
      } else {
        sites.add_tally(abi::KeyKind::integer);
        fill(member);
      }
    });
  }

  // The reference that a turn adds to. It also tells the optimiser what fill_sites() has written.
  [[gnu::always_inline]] static Partial& open() {
    assume_equal(handle_shift(), std::countr_zero(kValuesBytes));
    each_member([]<class Member>(Member& member, Sites::Site site) __attribute__((always_inline)) {
      if constexpr (Keyed<Member>) {
        assume_equal(tally_at(member.site()), site.tally);
        assume_equal(measure_at(member.site()), site.measure);
        assume_equal(value_offset_at(member.site()), site.value_offset);
      } else {
        assume_measures(member, site.measure, abi::kNoSlot);
      }
    });
    return remote<Partial>(kRemotePartial);
  }

 private:
  template <class Member>
  static constexpr std::size_t kColumns = count_columns<typename MeasuresOf<Member>::type>();
  static_assert((0 + ... + kColumns<Members>) <= abi::kMaxMeasures,
                "the Partial of a row() or key() has over 8,192 measures: use a Tally for so many");

  // Each value is as well aligned as the most demanding of them.
  static constexpr std::size_t kAlignment = std::max({std::size_t{8}, alignof(typename MeasuresOf<Members>::type)...});
  template <class Member>
  static constexpr std::size_t kValueBytes =
      Keyed<Member> ? (sizeof(typename MeasuresOf<Member>::type) + kAlignment - 1) / kAlignment * kAlignment : 0;
  static constexpr std::size_t kValuesBytes =
      std::bit_ceil(std::max(kAlignment, (std::size_t{0} + ... + kValueBytes<Members>)));

  template <class Visit>
  [[gnu::always_inline]] static void each_member(Visit visit) {
    each_member(visit, std::index_sequence_for<Members...>{});
  }

  template <class Visit, std::size_t... I>
  [[gnu::always_inline]] static void each_member([[maybe_unused]] Visit visit, std::index_sequence<I...> /*members*/) {
    [[maybe_unused]] const auto members = remote<Partial>(kRemotePartial).th_fields();
    [[maybe_unused]] Sites::Site site;
    ((visit(std::get<I>(members), site), ++site.tally, site.measure += kColumns<Members>,
      site.value_offset += kValueBytes<Members>),
     ...);
  }
};

template <class Stage, class Functions = FunctionsOf<Stage>, class Inputs = InputsOf<Stage>>
class TurnStage;

template <class Stage, class... Functions, class... Inputs>
class TurnStage<Stage, Types<Functions...>, Types<Inputs...>> {
 public:
  using Out = RemotePartial<typename Stage::Partial>;

  static void describe(Description& out) {
    Out::describe(out);
    if constexpr (kShapeOf<Stage> == abi::Shape::row) {
      (out.add_turn(row<Functions, Inputs>), ...);
    } else {
      (out.add_turn(key<Functions>), ...);
    }
  }

  static void prepare(std::string_view encoded) {
    get_sortable(encoded, args);
    Out::fill_sites();
    sites.key_input = kShapeOf<Stage> == abi::Shape::row ? 0 : abi::kKeyInput;
  }

 private:
  template <class Function, class Input>
  static void row() {
    host::each_row();
    assume_equal(key_input(), 0);
    if constexpr (sizeof...(Inputs) > 1) TurnHeap::current()->key_mark = Input::kKeyMark;
    typename Input::Reader reader;
    if constexpr (Function::kHasArgs) {
      [[clang::always_inline]] Stage::row(pass_args<Function>(args), named(reader.read()), Out::open());
    } else {
      [[clang::always_inline]] Stage::row(named(reader.read()), Out::open());
    }
  }

  template <class Function>
  static void key() {
    host::each_key();
    assume_equal(key_input(), abi::kKeyInput);
    [&]<std::size_t... I>(std::index_sequence<I...>) __attribute__((always_inline)) {
      call_key<Function>(typename Inputs::Reader(I)...);
    }(std::index_sequence_for<Inputs...>{});
  }

  template <class Function>
  [[gnu::always_inline]] static void call_key(typename Inputs::Reader&&... readers) {
    if constexpr (Function::kHasArgs) {
      [[clang::always_inline]] Stage::key(pass_args<Function>(args), named(Inputs(readers))..., Out::open());
    } else {
      [[clang::always_inline]] Stage::key(named(Inputs(readers))..., Out::open());
    }
  }

  [[clang::no_destroy]] static inline ShippedArgs<Stage> args{};
};

}  // namespace tallyhost::detail
