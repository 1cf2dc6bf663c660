#include "shard/sums/top_audit.h"

#include "base/limits.h"
#include "partial/protocol.h"

namespace th::sums {
namespace {

// All rows, and each twelfth of them, newest first. Then the latest, which for a year's rows are four days, half a day
// and an hour.
constexpr std::size_t kParts = 12;
constexpr std::size_t kFirstRecentPeriod = 1 + kParts;
constexpr std::array kRecentParts{1.0 / 96, 1.0 / 768, 1.0 / 6144};
constexpr std::size_t kPeriods = kFirstRecentPeriod + kRecentParts.size();

// The first so many tell whether a filter has other leaders than all rows have. Most have not.
constexpr std::size_t kTellingPeriods = 2;

// A filter that passes few rows has up to so many times as many read.
constexpr std::uint64_t kMostForRareFilters = 12;
constexpr std::uint64_t kMostRowsOfASurvey = 1 << 22;
constexpr std::uint64_t kLeastRowsOfAPartition = 1024;
// The rows of a block for each key that is cheaper to sum whole than to watch: 128 keys by default.
constexpr std::uint32_t kBlockRowsForAWholeKey = 1024;

Period period_at(std::size_t number) {
  if (number == 0) return {};
  if (number >= kFirstRecentPeriod) return {1 - kRecentParts[number - kFirstRecentPeriod], 1};
  return {static_cast<double>(kParts - number) / kParts, static_cast<double>(kParts + 1 - number) / kParts};
}

// The part of a sample's gains that is not its heaviest key's.
double share_of_the_rest(const KeySample& heaviest) {
  const double most = heaviest.weights.empty() ? 0 : heaviest.weights[0].gains;
  return most > 0 ? heaviest.other_gains / (most + heaviest.other_gains) : 1;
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
      period_(scope_.is_recent ? kFirstRecentPeriod : 0) {}

bool TopAudit::is_done() const { return period_ == kPeriods; }

std::uint32_t TopAudit::longest_top() const {
  std::uint32_t longest = 1;
  for (const abi::Rank rank : scope_.job.ranks) longest = std::max(longest, rank.keep <= kLongestTop ? rank.keep : 0);
  return longest;
}

TakeSurvey TopAudit::request(std::size_t partitions) const {
  const std::uint64_t matching = WatchChoice::sample_rows(longest_top());
  const std::uint64_t rows = matching / std::max<std::size_t>(partitions, 1);
  return {.job = scope_.job,
          .period = period_at(period_),
          .rows = std::max(rows, kLeastRowsOfAPartition) *
                  std::min({rarity_, kMostForRareFilters, kMostRowsOfASurvey / matching}),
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
      const std::uint32_t keep = std::min(rank_at(scope_.job.ranks, top.listed.tally).keep, kLongestTop);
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

bool TopAudit::needs_own_list() const {
  return std::ranges::any_of(*tops_, [this](const Top& top) {
    const WatchList* const common = list_in(scope_.newest.get(), top.listed.tally);
    return common != nullptr ? top.choice.is_short(*common) : top.choice.choose(nullptr, true).has_value();
  });
}

void TopAudit::end_survey() {
  if (period_ == 0 && rarity_ == 1) is_table_small_ = is_complete_;
  // The first survey tells how rare the rows are that pass the filter and are not of one dominant key. It may then have
  // to be taken again.
  double telling = 1;
  for (const Top& top : tops_ ? std::span(*tops_) : std::span<Top>())
    telling = std::min(telling, share_of_the_rest(top.sum.heaviest(1)));
  const std::uint64_t rarity =
      read_rows_ / (static_cast<std::uint64_t>(static_cast<double>(matched_rows_) * telling) + 1);
  const bool is_repeated = rarity_ == 1 && rarity > 1 && !is_complete_;
  for (Top& top : tops_ ? std::span(*tops_) : std::span<Top>()) {
    const WatchChoice::Source source{.spread = top.listed.is_local ? std::max(top.partitions, 1U) : 1,
                                     .is_certain = period_ == 0 && is_table_small_};
    if (!is_repeated) top.choice.weigh(top.sum.heaviest(WatchChoice::sample_keys(longest_top())), source);
    top.sum = SampleSum(top.sum.keys().kind());
    top.partitions = 0;
  }
  rarity_ = std::max(rarity_, rarity);
  read_rows_ = matched_rows_ = 0;
  is_complete_ = true;
  period_ += is_repeated ? 0 : 1;
  if (!tops_ || tops_->empty() || (scope_.is_borrowed && period_ == kTellingPeriods && !needs_own_list()))
    period_ = kPeriods;
}

bool TopAudit::has_seen(const TopLayout& layout) const {
  return std::ranges::all_of(layout.tops(), [this](const TopLayout::Top& old) {
    const auto top = std::ranges::find(*tops_, old.tally, [](const Top& each) { return each.listed.tally; });
    return top != tops_->end() && top->choice.has_seen(old.list);
  });
}

// Sets `is_due` if the old list should not stay.
std::optional<TopLayout::Listed> TopAudit::choose(const Top& top, bool& is_due) const {
  const WatchList* const old = list_in(scope_.newest.get(), top.listed.tally);
  const bool may_drop = !scope_.is_recent && !has_gaps_;
  std::optional<WatchChoice::Choice> choice = top.choice.choose(scope_.is_borrowed ? nullptr : old, may_drop);
  // The latest rows alone do not say that a list is of use.
  if (old == nullptr && scope_.is_recent) choice.reset();
  if (old == nullptr || !choice) {
    is_due |= choice.has_value() != (old != nullptr);
  } else {
    const bool has_shrunk =
        2 * choice->keys.size() < old->encoded_keys().size() || choice->bucket_bits + 1 < old->bucket_bits();
    is_due |= has_shrunk || top.choice.fails(*old) || (may_drop && scope_.is_outdated && !top.choice.has_seen(*old));
  }
  if (!choice) return std::nullopt;
  TopLayout::Listed listed = top.listed;
  std::tie(listed.keys, listed.bucket_bits) = std::pair(std::move(choice->keys), choice->bucket_bits);
  listed.keep = top.choice.keep();
  return listed;
}

std::optional<TopLayout::Edition> TopAudit::verdict() const {
  if (scope_.is_borrowed && !needs_own_list()) return std::nullopt;
  bool is_due = !scope_.newest || scope_.is_borrowed;
  TopLayout::Edition edition;
  for (const Top& top : *tops_) {
    std::optional<TopLayout::Listed> listed = choose(top, is_due);
    if (!listed) continue;
    edition.push_back(*std::move(listed));
    if (!TopLayout::make(edition)) edition.pop_back();  // Its records would be too large.
  }
  const bool is_same = scope_.newest && TopLayout::make(edition).value()->edition() == scope_.newest->edition();
  return is_due && !is_same ? std::optional(std::move(edition)) : std::nullopt;
}

}  // namespace th::sums
