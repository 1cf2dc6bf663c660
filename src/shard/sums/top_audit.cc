#include "shard/sums/top_audit.h"

#include "base/limits.h"
#include "partial/protocol.h"

namespace th::sums {
namespace {

// All rows, and each twelfth of them. Then the latest, which for a year's rows are four days, half a day and an hour.
constexpr std::size_t kParts = 12;
constexpr std::size_t kFirstRecentPeriod = 1 + kParts;
constexpr std::array kRecentParts{1.0 / 96, 1.0 / 768, 1.0 / 6144};
constexpr std::size_t kPeriods = kFirstRecentPeriod + kRecentParts.size();

// A filter that passes few rows has up to so many times as many read.
constexpr std::uint64_t kMostForRareFilters = 8;
constexpr std::uint64_t kMostForRareFiltersOverAllRows = 24;
constexpr std::uint64_t kLeastRowsOfAPartition = 1024;
// The rows of a block for each key that is cheaper to sum whole than to watch: 128 keys by default.
constexpr std::uint32_t kBlockRowsForAWholeKey = 1024;

Period period_at(std::size_t number) {
  if (number == 0) return {};
  if (number >= kFirstRecentPeriod) return {1 - kRecentParts[number - kFirstRecentPeriod], 1};
  return {static_cast<double>(number - 1) / kParts, static_cast<double>(number) / kParts};
}

std::size_t first_period(TopAudit::Reach reach) {
  return reach == TopAudit::Reach::recent_periods ? kFirstRecentPeriod : 0;
}

const WatchList* list_in(const TopLayout* layout, std::uint32_t tally) {
  if (layout == nullptr) return nullptr;
  const auto top = std::ranges::find(layout->tops(), tally, &TopLayout::Top::tally);
  return top != layout->tops().end() ? &top->list : nullptr;
}

}  // namespace

TopAudit::TopAudit(Scope scope, const Limits& limits)
    : scope_(std::move(scope)),
      fewest_keys_(limits.block_rows / kBlockRowsForAWholeKey),
      period_(first_period(scope_.reach)) {}

std::uint32_t TopAudit::longest_top() const {
  std::uint32_t longest = 1;
  for (const abi::Rank rank : scope_.ranks) longest = std::max(longest, rank.keep <= kLongestTop ? rank.keep : 0);
  return longest;
}

TakeSurvey TopAudit::request(std::size_t partitions) const {
  const std::uint64_t rarity = std::min(rarity_, period_ == 0 ? kMostForRareFiltersOverAllRows : kMostForRareFilters);
  const std::uint64_t rows = WatchChoice::sample_rows(longest_top()) / std::max<std::size_t>(partitions, 1);
  return {.job = scope_.items[item_]->job,
          .period = period_at(period_),
          .rows = std::max(rows, kLeastRowsOfAPartition) * rarity,
          .most_keys = static_cast<std::uint32_t>(WatchChoice::sample_keys(longest_top())),
          .is_urgent = scope_.is_urgent};
}

void TopAudit::take(const Result<Survey>& survey, Host host) {
  if (survey && add(*survey, host)) return;
  has_gaps_ = true;
  is_complete_ = false;
}

Result<> TopAudit::add(const Survey& survey, Host host) {
  if (!tops_) {
    tops_.emplace();
    for (const Survey::Top& top : survey.tops) {
      const std::uint32_t keep = std::min(rank_at(scope_.ranks, top.listed.tally).keep, kLongestTop);
      tops_->push_back({top.listed, WatchChoice(top.key_kind, keep, fewest_keys_), SampleSum(top.key_kind)});
    }
  }
  if (!std::ranges::equal(*tops_, survey.tops, {}, &Top::listed, &Survey::Top::listed)) return disclosure::bad_answer();
  read_rows_ += survey.read_rows;
  matched_rows_ += survey.matched_rows;
  is_complete_ &= survey.is_complete;
  for (std::size_t at = 0; at < tops_->size(); ++at) {
    Top& top = (*tops_)[at];
    if (host == Host::further && !top.listed.is_local) continue;
    TH_TRY(top.sum.add(survey.tops[at].sample));
    top.partitions += survey.partitions;
  }
  return {};
}

bool TopAudit::has_local_tops() const {
  return tops_ && std::ranges::any_of(*tops_, [](const Top& top) { return top.listed.is_local; });
}

// Most filters have the same leaders as all rows do, and a rare one is dear to sample.
bool TopAudit::needs_more_periods() const {
  if (period_ != 0) return true;
  if (item_ == 0) return scope_.reach != Reach::new_filters;
  return std::ranges::any_of(*tops_, &WatchChoice::has_own_leaders, &Top::choice);
}

void TopAudit::end_survey() {
  const bool is_first = item_ == 0 && period_ == 0;
  if (is_first) is_table_small_ = is_complete_;
  // A filter's first survey tells how rare its rows are, and may then have to be taken again.
  const std::uint64_t rarity = read_rows_ / (matched_rows_ + 1);
  const bool is_repeated = rarity_ == 1 && rarity > 1 && !is_complete_;
  for (Top& top : tops_ ? std::span(*tops_) : std::span<Top>()) {
    const WatchChoice::Source source{.filter = static_cast<std::uint32_t>(item_),
                                     .spread = top.listed.is_local ? std::max(top.partitions, 1U) : 1,
                                     .is_certain = is_first && is_table_small_};
    if (!is_repeated) top.choice.weigh(top.sum.heaviest(WatchChoice::sample_keys(longest_top())), source);
    top.sum = SampleSum(top.sum.keys().kind());
    top.partitions = 0;
  }
  rarity_ = std::max(rarity_, rarity);
  read_rows_ = matched_rows_ = 0;
  is_complete_ = true;
  // Without any top to watch, or any host that answers, the other surveys would tell no more.
  if (!tops_ || tops_->empty()) item_ = scope_.items.size();
  if (is_done() || is_repeated || (needs_more_periods() && ++period_ < kPeriods)) return;
  period_ = first_period(scope_.reach);
  ++item_;
  rarity_ = 1;
}

bool TopAudit::has_seen(const TopLayout& layout) const {
  return std::ranges::all_of(layout.tops(), [this](const TopLayout::Top& old) {
    const auto top = std::ranges::find(*tops_, old.tally, [](const Top& each) { return each.listed.tally; });
    return top != tops_->end() && top->choice.has_seen(old.list);
  });
}

std::optional<TopLayout::Edition> TopAudit::verdict(const TopLayout* newest) const {
  const bool may_drop = scope_.reach == Reach::everything && !has_gaps_;
  bool is_due = newest == nullptr || (may_drop && scope_.is_after_purge && !has_seen(*newest));
  bool differs = newest == nullptr;
  TopLayout::Edition edition;
  for (const Top& top : *tops_) {
    const WatchList* const old = list_in(newest, top.listed.tally);
    std::optional<WatchChoice::Choice> choice = top.choice.choose(old, may_drop);
    // The latest rows alone do not say that a list is of use.
    if (old == nullptr && scope_.reach == Reach::recent_periods) choice.reset();
    const auto layout_with = [&](const WatchChoice::Choice& more) {
      TopLayout::Edition larger = edition;
      larger.push_back(top.listed);
      std::tie(larger.back().keys, larger.back().bucket_bits) = std::pair(more.keys, more.bucket_bits);
      return TopLayout::make(larger) ? std::optional(std::move(larger)) : std::nullopt;
    };
    std::optional<TopLayout::Edition> larger = choice ? layout_with(*choice) : std::nullopt;
    if (larger) edition = *std::move(larger);
    if (!larger || old == nullptr) {
      is_due |= larger.has_value() != (old != nullptr);
      differs |= larger.has_value() != (old != nullptr);
      continue;
    }
    const bool has_shrunk = 2 * choice->keys.size() < old->encoded_keys().size() ||  //
                            choice->bucket_bits + 1 < old->bucket_bits();
    is_due |= has_shrunk || top.choice.fails(*old);
    differs |= WatchList::edition_of(choice->keys, choice->bucket_bits) != old->edition();
  }
  return is_due && differs ? std::optional(std::move(edition)) : std::nullopt;
}

}  // namespace th::sums
