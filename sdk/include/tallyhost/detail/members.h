#pragma once

// The members of a Partial as the tallies of abi/partial.h. One that has no keys is a tally with the one key 0.

#include <memory>
#include <string_view>
#include <vector>

#include "tallyhost/detail/columns.h"
#include "tallyhost/detail/shape.h"

namespace tallyhost::detail {

// A tally, a top or a list.
template <class Member>
concept Keyed = requires { typename Member::Measures; };

template <class Member>
struct MeasuresOf : std::type_identity<Member> {};
template <Keyed Member>
struct MeasuresOf<Member> : std::type_identity<typename Member::Measures> {};

template <class Partial>
void write_partial(Partial& partial) {
  Output output;
  Writer out(Partial::th_names().size(), output);
  each_field(partial, [&]<class Member>(std::string_view name, Member& member) {
    if constexpr (Keyed<Member>) {
      member.write(out, {name});
    } else {
      out.tally({name}, count_columns<Member>(), 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
      write_columns(out, &member, 1);
    }
  });
}

template <class Partial>
void read_partial(std::string_view bytes, Partial& partial) {
  const auto tallies = abi::PartialReader::read(bytes);
  if (!tallies) fail("the merged partial is malformed");
  if (tallies->empty()) return;
  auto tally = tallies->begin();
  each_field(partial, [&]<class Member>(std::string_view name, Member& member) {
    if (tally == tallies->end() || tally->header.name != name) fail("the partial is not of this stage");
    if constexpr (Keyed<Member>) {
      member.read(*tally);
    } else if (tally->size() == 1) {
      read_columns(*tally, &member);
    }
    ++tally;
  });
}

template <class Member>
abi::TallyLayout layout_of(std::string_view name) {
  using Measures = typename MeasuresOf<Member>::type;
  abi::TallyLayout layout;
  layout.name = name;
  layout.scalar = !Keyed<Member>;
  if constexpr (Keyed<Member>) {
    layout.key_kind = Member::kKeyKind;
    layout.ranking = Member::kRanking;
  }
  each_measure<Measures>([&](auto pick) {
    layout.columns.push_back(std::remove_cvref_t<decltype(pick(std::declval<Measures&>()))>::kColumn);
  });
  return layout;
}

template <class Member>
bool is_untouched(const Member& member) {
  if constexpr (Keyed<Member>) {
    return member.empty();
  } else {
    bool untouched = true;
    each_measure<Member>([&](auto pick) {
      using Each = std::remove_cvref_t<decltype(pick(member))>;
      if constexpr (Each::kColumn.sparse) {
        pick(member).entries([&](std::int32_t /*index*/, abi::Wide /*value*/) { untouched = false; });
      } else {
        untouched = untouched && pick(member).cell() == Each().cell();
      }
    });
    return untouched;
  }
}

using Keeps = std::vector<std::uint32_t>;  // For each member, how many of its keys the reducer wants.

template <HasRank Stage>
Keeps keeps_of(const typename Stage::Args& args) {
  const auto partial = std::make_unique<typename Stage::Partial>();
  Stage::rank(args, *partial);
  Keeps keeps;
  each_field(*partial, [&](std::string_view name, const auto& member) {
    if (!is_untouched(member)) {
      fail(std::string(type_name<Stage>()) + "::rank() adds to " + std::string(name) + ", but may only call keep()");
    }
    keeps.push_back(abi::kKeepAll);
    if constexpr (requires { member.kept(); }) keeps.back() = member.kept();
  });
  return keeps;
}

template <class Partial>
void apply_keeps(const Keeps& keeps, Partial& partial) {
  each_field(partial, [next = keeps.begin()](std::string_view /*name*/, auto& member) mutable {
    if constexpr (requires { member.kept(); }) member.keep(*next);
    ++next;
  });
}

}  // namespace tallyhost::detail
