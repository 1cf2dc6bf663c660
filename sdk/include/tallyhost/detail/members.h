#pragma once

// The members of a Partial as the tallies of abi/partial.h. One that has no keys is a tally with the one key 0.

#include <memory>
#include <string_view>
#include <vector>

#include "tallyhost/detail/columns.h"
#include "tallyhost/detail/description.h"
#include "tallyhost/detail/podium.h"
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

// A TallyVia. One partition's partial does not have its labels yet, so it is not shown.
template <class Member>
concept Relabelled = requires { typename Member::LabelStage; };
enum class Reading : std::uint8_t { to_reduce, to_show };

struct MergedTallies {
  [[gnu::noinline]] explicit MergedTallies(std::string_view bytes) : all(abi::PartialReader::read(bytes)) {
    if (!all) fail("the merged partial is malformed");
  }
  [[gnu::noinline]] ~MergedTallies() {}

  const std::optional<std::vector<abi::TallyView>> all;
};

template <Reading Purpose = Reading::to_reduce, class Partial>
void read_partial(std::string_view bytes, Partial& partial, std::size_t window = 0) {
  const MergedTallies merged(bytes);
  const auto& tallies = merged.all;
  if (tallies->empty()) return;
  auto tally = tallies->begin();
  each_field(partial, [&]<class Member>(std::string_view name, Member& member) {
    if (tally == tallies->end() || tally->header.name != name) fail("the partial is not of this stage");
    if constexpr (Keyed<Member>) {
      check_adds_no_member<Member>();
      if constexpr (Purpose == Reading::to_reduce || !Relabelled<Member>) member.read(*tally, window);
    } else if (tally->size() == 1) {
      read_columns(*tally, &member, window);
    }
    ++tally;
  });
}

template <class Member>
void describe_member(std::string_view name, Description& out) {
  using Measures = typename MeasuresOf<Member>::type;
  abi::TallyLayout& layout = out.add_tally(name);
  layout.scalar = !Keyed<Member>;
  if constexpr (Keyed<Member>) {
    layout.key_kind = Member::kKeyKind;
    layout.ranking = Member::kRanking;
  }
  each_measure<Measures>(
      [&](auto pick) { out.add_measure(std::remove_cvref_t<decltype(pick(std::declval<Measures&>()))>::kColumn); });
}

template <class Member>
bool is_untouched(const Member& member) {
  if constexpr (Keyed<Member>) {
    return !member.has_keys();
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

template <class Member>
concept AnyTop = requires(Member member) { member.declared(); };

// For each member, the `keep` of its abi::Rank, or nothing if it has an order that a Rank cannot say.
using Keeps = std::vector<std::optional<std::uint32_t>>;

// What rank() has declared, as a plan takes it.
struct Rankings {
  std::vector<abi::Rank> ranks;
  Keeps keeps;
  std::vector<abi::Ordering> orderings;
  std::string declarations;   // Of each top, for the reducer.
  std::uint32_t windows = 1;  // They name none beyond so many.

  // The next member is a top. The reducer ranks once more whatever keys reach it.
  [[gnu::noinline]] void add(const Declaration& declared, bool takes_a_rank) {
    abi::Writer(declarations).put(declared);
    windows = std::max(windows, declared.windows);
    const bool plain = takes_a_rank && declared.is_plain();
    const bool drops_keys = declared.depth() != abi::kKeepAll || !declared.ordering.conditions.empty();
    if (!plain && drops_keys && !declared.names_sparse) {
      abi::Ordering& ordering = orderings.emplace_back(declared.ordering);
      ordering.tally = static_cast<std::uint32_t>(ranks.size());
      ordering.keep = declared.depth();
    }
    ranks.push_back({plain ? declared.depth() : abi::kKeepAll});
    keeps.push_back(declared.is_plain() ? std::optional(ranks.back().keep) : std::nullopt);
  }
};

template <HasRank Stage>
Rankings rankings_of(const typename Stage::Args& args) {
  const auto partial = std::make_unique<typename Stage::Partial>();
  Stage::rank(args, *partial);
  Rankings rankings;
  each_field(*partial, [&]<class Member>(std::string_view name, const Member& member) {
    if (!is_untouched(member)) {
      fail(std::string(type_name<Stage>()) + "::rank() adds to " + std::string(name) +
           ", but may only declare rankings");
    }
    if constexpr (AnyTop<Member>) {
      static_assert(
          !HasWindows<Stage> || !requires { typename Member::Kept; }, "a stage with windows has no LatestRows");
      rankings.add(member.declared(), Member::kRanking != abi::Ranking::none && !HasWindows<Stage>);
    } else {
      rankings.keeps.emplace_back(rankings.ranks.emplace_back().keep);
    }
  });
  return rankings;
}

template <class Partial>
void apply_keeps(const Keeps& keeps, Partial& partial) {
  each_field(partial, [next = keeps.begin()]<class Member>(std::string_view /*name*/, Member& member) mutable {
    if constexpr (AnyTop<Member>) member.take_rank(*next);
    ++next;
  });
}

template <class Partial>
void apply_declarations(std::string_view declarations, Partial& partial) {
  abi::Reader in(declarations);
  each_field(partial, [&]<class Member>(std::string_view /*name*/, Member& member) {
    if constexpr (AnyTop<Member>) member.declare(in.get<Declaration>());
  });
}

}  // namespace tallyhost::detail
