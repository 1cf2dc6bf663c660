#include "oracle.h"

#include <unistd.h>

#include <map>
#include <numeric>
#include <set>

#include "answers.h"
#include "batch.h"

namespace tallybench {
namespace {

constexpr size_t kMaxTallyBytes = size_t{8} << 30;

// Calls use(test), where test(row) tells whether a row passes the filter. The usual tests read one column at most.
template <typename Use>
[[gnu::always_inline]] inline auto with_filter(const Filter& filter, const Use& use) {
  const int32_t amount = filter.min_amount.value_or(INT32_MIN);
  const auto risk = static_cast<uint16_t>(filter.min_risk.value_or(0));
  const auto country = static_cast<uint8_t>(filter.country.value_or(0));
  if (filter.columns() > 1) {
    return use([=, mask = filter.country ? UINT8_MAX : 0](const Row& row) {
      return (uint32_t{row.amount >= amount} & uint32_t{row.risk_score >= risk} &
              uint32_t{(row.country & mask) == country}) != 0;
    });
  }
  if (filter.min_amount) return use([amount](const Row& row) { return row.amount >= amount; });
  if (filter.min_risk) return use([risk](const Row& row) { return row.risk_score >= risk; });
  if (filter.country) return use([country](const Row& row) { return row.country == country; });
  return use([](const Row&) { return true; });
}

// These use & and not &&, so that the loops around them can be vectorised.
uint32_t is_inside(const Call& call, int64_t ts) { return uint32_t{ts >= call.from_us} & uint32_t{ts < call.to_us}; }
uint32_t must_see(const Question& question, const Version& version) {
  return uint32_t{version.born < question.sure_rows} & uint32_t{version.died >= question.possible_rows};
}
uint32_t may_see(const Question& question, const Version& version) {
  return uint32_t{version.born < question.possible_rows} & uint32_t{version.died >= question.sure_rows};
}

// The rows [first, end) that a question can match.
struct Reach {
  int64_t first = INT64_MAX;
  int64_t end = 0;
};

Reach reach_of(const Traffic& traffic, const Question& question) {
  const Call& call = question.call;
  if (call.from_us == call.to_us || traffic.selects_nothing(call)) return {};
  const Ledger& ledger = traffic.ledger();
  return {ledger.first_row_at(call.from_us),
          std::min(question.possible_rows, ledger.first_row_at(call.to_us + kMaxLatenessUs) + 2)};
}

// Of each span of a batch, under one filter. A sweep fills the one that it needs.
struct SpanTotals {
  std::vector<uint32_t> counts;
  std::vector<Summary> summaries;
};

// One question's view of a batch.
struct View {
  const Traffic& traffic;
  const Question& question;
  const Batch& batch;
  const SpanTotals* shared;  // under the question's filter, if several questions have it

  // Calls whole(span, i) for the spans that the call must see all of, and part(rows) for other rows that it may see.
  template <typename Whole, typename Part>
  void visit(const Whole& whole, const Part& part) const {
    const Call& call = question.call;
    if (call.merchant_id != 0) return part(batch.of_merchant(call.merchant_id));
    if (call.listed) {
      for (const uint32_t account : traffic.lists()[call.list]) part(batch.of_account(account));
      return;
    }
    for (size_t i = 0; i < batch.spans().size(); ++i) {
      const Span& span = batch.spans()[i];
      if (span.max_ts < call.from_us || span.min_ts >= call.to_us) continue;
      const bool inside = span.min_ts >= call.from_us && span.max_ts < call.to_us;
      const bool sure = span.last_born < question.sure_rows && span.first_died >= question.possible_rows;
      inside&& sure ? whole(span, i) : part(span);
    }
  }

  CountBounds count() const {
    CountBounds total;
    with_filter(question.call.filter, [&](auto passes) {
      const auto whole = [&](const Span& span, size_t number) {
        const uint32_t count = shared != nullptr ? shared->counts[number] : count_passing(span, passes);
        total = {total.low + count, total.high + count};
      };
      visit(whole, [&](const auto& rows) {
        uint32_t low = 0;
        uint32_t high = 0;
        for (size_t i = 0, size = rows.size(); i < size; ++i) {
          const Version version = rows[i];
          const uint32_t match = is_inside(question.call, version.ts) & uint32_t{passes(version)};
          low += match & must_see(question, version);
          high += match & may_see(question, version);
        }
        total = {total.low + low, total.high + high};
      });
    });
    return total;
  }

  // Calls add(row) for each row that the call must see. With a `summary`, it merges the shared summaries instead.
  template <typename Add>
  void read(const Add& add, Summary* summary = nullptr) const {
    with_filter(question.call.filter, [&](auto passes) {
      const auto whole = [&](const Span& span, size_t number) {
        if (summary != nullptr && shared != nullptr) {
          summary->merge(shared->summaries[number]);
        } else {
          for_passing(span, passes, add);
        }
      };
      visit(whole, [&](const auto& rows) {
        const auto matches = [&](const Version& version) {
          return (is_inside(question.call, version.ts) & must_see(question, version) & uint32_t{passes(version)}) != 0;
        };
        for_passing(rows, matches, add);
      });
    });
  }

  template <typename Test>
  static uint32_t count_passing(const Span& span, const Test& passes) {
    uint32_t count = 0;
    for (size_t i = 0, size = span.size(); i < size; ++i) count += passes(span[i]);
    return count;
  }

  // It picks the rows first and adds them afterwards, because a branch for each row would often be mispredicted.
  template <typename Rows, typename Test, typename Add>
  static void for_passing(const Rows& rows, const Test& passes, const Add& add) {
    std::array<uint32_t, 1024> picked;  // NOLINT(*-member-init)
    for (size_t begin = 0, size = rows.size(); begin < size; begin += picked.size()) {
      uint32_t* end = picked.data();
      for (size_t i = begin; i < std::min(size, begin + picked.size()); ++i) {
        *end = static_cast<uint32_t>(i);
        end += passes(rows[i]) ? 1 : 0;
      }
      for (const uint32_t i : std::span(picked.data(), end)) add(rows[i]);
    }
  }
};

// Reads each span once for every filter that several calls have.
std::map<Filter, SpanTotals> total_spans(const Batch& batch, const std::map<Filter, size_t>& uses, bool counting,
                                         size_t threads) {
  std::map<Filter, SpanTotals> shared;
  for (const auto& [filter, count] : uses) {
    if (count < 2) continue;
    counting ? shared[filter].counts.resize(batch.spans().size())
             : shared[filter].summaries.resize(batch.spans().size());
  }
  parallel_for(batch.spans().size(), threads, [&](size_t i) {
    for (auto& [filter, totals] : shared) {
      with_filter(filter, [&](auto passes) {
        if (counting) {
          totals.counts[i] = View::count_passing(batch.spans()[i], passes);
          return;
        }
        Summary summary;
        View::for_passing(batch.spans()[i], passes, [&](const Row& row) { summary.add(row); });
        totals.summaries[i] = summary;
      });
    }
  });
  return shared;
}

std::vector<uint32_t> named_merchants(std::span<const Question> questions) {
  std::set<uint32_t> merchants;
  for (const Question& question : questions) {
    if (question.call.merchant_id != 0) merchants.insert(question.call.merchant_id);
  }
  return {merchants.begin(), merchants.end()};
}

std::vector<uint32_t> listed_accounts(const Traffic& traffic, std::span<const Question> questions) {
  std::set<uint32_t> lists;
  for (const Question& question : questions) {
    if (question.call.listed) lists.insert(question.call.list);
  }
  std::vector<uint32_t> accounts;
  for (const uint32_t list : lists) std::ranges::copy(traffic.lists()[list], std::back_inserter(accounts));
  std::ranges::sort(accounts);
  accounts.erase(std::ranges::unique(accounts).begin(), accounts.end());
  return accounts;
}

// Regenerates the rows that the questions can match. For each batch, it calls show(i, view, is_last) for the questions
// i that can match any of it, on several threads. Tops use the shared totals only if `counting`.
template <typename Show>
void sweep(const Traffic& traffic, std::span<const Question> questions, bool counting, size_t threads,
           const Show& show) {
  std::vector<Reach> reaches;
  Reach all;
  Reach writes;  // those that some questions see and others do not
  for (const Question& question : questions) {
    const Reach reach = reaches.emplace_back(reach_of(traffic, question));
    all = {std::min(all.first, reach.first), std::max(all.end, reach.end)};
    writes = {std::min(writes.first, question.sure_rows), std::max(writes.end, question.possible_rows)};
  }
  Batch batch(traffic.ledger(), writes.first, writes.end, listed_accounts(traffic, questions),
              named_merchants(questions), threads);
  for (int64_t first = all.first; first < all.end; first += Batch::kRows) {
    const int64_t end = std::min(all.end, first + Batch::kRows);
    std::vector<size_t> asking;
    std::map<Filter, size_t> uses;
    bool by_time = false;
    for (size_t i = 0; i < questions.size(); ++i) {
      if (reaches[i].first >= end || reaches[i].end <= first) continue;
      asking.push_back(i);
      const Call& call = questions[i].call;
      if (call.is_keyed()) continue;
      by_time = true;
      if (counting || call.is_summary()) ++uses[call.filter];
    }
    if (asking.empty()) continue;
    batch.fill(first, end, by_time);
    const auto shared = total_spans(batch, uses, counting, threads);
    parallel_for(asking.size(), threads, [&](size_t turn) {
      const size_t i = asking[turn];
      const auto found = shared.find(questions[i].call.filter);
      show(i, View{traffic, questions[i], batch, found == shared.end() ? nullptr : &found->second},
           reaches[i].end <= end);
    });
  }
}

// An answer in the making.
class Draft {
 public:
  void read(const View& view) {
    const Route route = view.question.call.route;
    if (route == Route::kSummary) return view.read([&](const Row& row) { summary_.add(row); }, &summary_);
    if (route == Route::kVelocity) return view.read([&](const Row& row) { velocity_.add(row); });
    if (route == Route::kChargebackRates) return view.read([&](const Row& row) { rates_.add(row); });
    if (route == Route::kWidestMerchants) return view.read([&](const Row& row) { widest_.add(row); });
    TopSums& sums = sums_ ? *sums_ : sums_.emplace(view.traffic.ledger(), view.question.call);
    if (view.question.call.ranking == Ranking::kHighestCount) {
      return view.read(
          [&](const Row& row) { sums.add(route == Route::kTopAccounts ? row.account : row.merchant_id, 1); });
    }
    if (route == Route::kTopAccounts) return view.read([&](const Row& row) { sums.add(row.account, row.amount); });
    if (route == Route::kTopMerchantsByCountry) {
      return view.read([&](const Row& row) { sums.add(TopSums::key_in_country(row), row.amount); });
    }
    if (route != Route::kMovers) return view.read([&](const Row& row) { sums.add(row.merchant_id, row.amount); });
    const int64_t middle_us = view.question.call.asked_from_us();
    view.read([&](const Row& row) { sums.add(row.merchant_id, row.ts < middle_us ? -row.amount : row.amount); });
  }

  Json finish(const Ledger& ledger, Route route) && {
    if (route == Route::kSummary) return summary_.json();
    if (route == Route::kVelocity) return velocity_.json(ledger);
    if (route == Route::kChargebackRates) return rates_.json(ledger);
    if (route == Route::kWidestMerchants) return widest_.json(ledger);
    if (sums_) return sums_->json();
    return route == Route::kTopMerchantsByCountry ? Json::object() : Json{{"top", Json::array()}};
  }

 private:
  Summary summary_;
  std::optional<TopSums> sums_;
  Velocity velocity_;
  ChargebackRates rates_;
  WidestMerchants widest_;
};

// The most memory that a question's draft can take.
size_t draft_bytes(const Traffic& traffic, const Question& question) {
  const Reach reach = reach_of(traffic, question);
  if (question.call.is_summary() || reach.first >= reach.end) return 0;
  if (question.call.route == Route::kWidestMerchants) return 16 * (reach.end - reach.first);
  if (question.call.route == Route::kVelocity) return 32 * (reach.end - reach.first);  // 16 a row, in a growing vector
  return TopSums::size_bytes(traffic.ledger(), question.call.route);
}

}  // namespace

std::vector<CountBounds> Oracle::counts(std::span<const Question> questions) const {
  std::vector<CountBounds> totals(questions.size());
  sweep(*traffic_, questions, true, threads_, [&](size_t i, const View& view, bool /*is_last*/) {
    const CountBounds part = view.count();
    totals[i] = {totals[i].low + part.low, totals[i].high + part.high};
  });
  return totals;
}

std::vector<Json> Oracle::answers(std::span<const Question> questions) const {
  // A tally of ten million accounts takes 80 MB, so the tops may need several sweeps. Those that reach far back go
  // first, with all the summaries, and the later sweeps are short.
  const size_t budget_bytes = std::min<size_t>(kMaxTallyBytes, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 4);
  std::vector<size_t> order(questions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t i) { return std::pair(!questions[i].call.is_summary(), questions[i].call.from_us); });
  std::vector<Json> answers(questions.size());
  for (size_t done = 0; done < order.size();) {
    std::vector<Question> group;
    for (size_t bytes = 0; done + group.size() < order.size() && bytes < budget_bytes;) {
      bytes += draft_bytes(*traffic_, group.emplace_back(questions[order[done + group.size()]]));
    }
    std::vector<Draft> drafts(group.size());
    const auto finish = [&](size_t i) {
      answers[order[done + i]] = std::exchange(drafts[i], {}).finish(traffic_->ledger(), group[i].call.route);
    };
    sweep(*traffic_, group, false, threads_, [&](size_t i, const View& view, bool is_last) {
      drafts[i].read(view);
      if (is_last) finish(i);
    });
    for (size_t i = 0; i < group.size(); ++i) {
      if (answers[order[done + i]].is_null()) finish(i);  // it can match no row
    }
    done += group.size();
  }
  return answers;
}

}  // namespace tallybench
