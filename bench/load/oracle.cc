#include "oracle.h"

namespace tallybench {
namespace {

// Calls use(test), where test(i) tells whether row i passes the call's filter.
template <typename Use>
[[gnu::always_inline]] inline auto with_filter(const RowIndex& index, const Call& call, const Use& use) {
  const int32_t value = call.filter_value;
  switch (call.filter) {
    case Filter::kMinAmount:
      return use([value, column = index.amount.data()](size_t i) { return column[i] >= value; });
    case Filter::kMinRisk:
      return use([value, column = index.risk_score.data()](size_t i) { return column[i] >= value; });
    case Filter::kCountry:
      return use([value, column = index.country.data()](size_t i) { return column[i] == value; });
    default:
      return use([](size_t) { return true; });
  }
}

CountBounds count_span(const RowIndex& index, const RowIndex::Span& span, const Question& question) {
  const Call& call = question.call;
  const bool whole = span.min_ts >= call.from_us && span.max_ts < call.to_us && span.max_number < question.sure_rows;
  return with_filter(index, call, [&](auto passes) {
    uint32_t low = 0;
    uint32_t high = 0;
    if (whole) {
      for (size_t i = span.begin; i < span.end; ++i) low += passes(i) ? 1 : 0;
      return CountBounds{low, low};
    }
    const auto length_us = static_cast<uint64_t>(call.to_us - call.from_us);
    for (size_t i = span.begin; i < span.end; ++i) {
      const uint32_t match = uint32_t{static_cast<uint64_t>(index.ts[i] - call.from_us) < length_us} & passes(i);
      low += match & uint32_t{index.number[i] < question.sure_rows};
      high += match & uint32_t{index.number[i] < question.possible_rows};
    }
    return CountBounds{low, high};
  });
}

struct Ranked {
  int64_t id, value;
};

Json top(std::vector<Ranked> all, const char* id_name, const char* value_name) {
  const auto end = all.begin() + std::min<int64_t>(kTopK, std::ssize(all));
  std::ranges::partial_sort(all, end, {}, [](const Ranked& r) { return std::pair(-r.value, r.id); });
  Json list = Json::array();
  for (auto it = all.begin(); it != end; ++it) list.push_back({{id_name, it->id}, {value_name, it->value}});
  return {{"top", list}};
}

// The rows that some questions can match.
struct Reach {
  int64_t first = INT64_MAX;
  int64_t end = 0;

  void add(const Ledger& ledger, const Question& question) {
    first = std::min(first, ledger.first_row_at(question.call.from_us));
    end = std::max<int64_t>(end, question.possible_rows);
  }
};

}  // namespace

Oracle::Oracle(const Traffic& traffic, std::span<const Question> questions, size_t threads) : traffic_(&traffic) {
  const Ledger& ledger = traffic.ledger();
  Reach listed;
  Reach unlisted;
  std::vector<bool> list_seen(traffic.lists().size());
  std::vector<uint32_t> accounts;
  account_spans_.assign(ledger.shape().accounts, UINT32_MAX);
  for (const Question& question : questions) {
    const Call& call = question.call;
    (call.type == 'A' ? listed : unlisted).add(ledger, question);
    if (call.type != 'A' || list_seen[call.list]) continue;
    list_seen[call.list] = true;
    for (const uint32_t account : traffic.lists()[call.list]) {
      if (account_spans_[account] != UINT32_MAX) continue;
      account_spans_[account] = static_cast<uint32_t>(accounts.size());
      accounts.push_back(account);
    }
  }
  by_time_ = RowIndex::by_time(ledger, std::min(unlisted.first, unlisted.end), unlisted.end, threads);
  by_account_ = RowIndex::by_account(ledger, std::min(listed.first, listed.end), listed.end, accounts, threads);
}

template <typename Visit>
void Oracle::for_spans(const Call& call, const Visit& visit) const {
  const auto offer = [&](const RowIndex::Span& span) {
    if (span.max_ts >= call.from_us && span.min_ts < call.to_us) visit(span);
  };
  if (call.type == 'A') {
    for (const uint32_t account : traffic_->lists()[call.list]) offer(by_account_.spans[account_spans_[account]]);
  } else {
    std::ranges::for_each(by_time_.spans, offer);
  }
}

template <typename Visit>
void Oracle::for_matches(const Question& question, const Visit& visit) const {
  const Call& call = question.call;
  const RowIndex& index = index_of(call);
  with_filter(index, call, [&](auto passes) {
    for_spans(call, [&](const RowIndex::Span& span) {
      for (size_t i = span.begin; i < span.end; ++i) {
        const bool in_window = index.ts[i] >= call.from_us && index.ts[i] < call.to_us;
        if (in_window && index.number[i] < question.sure_rows && passes(i)) visit(index, i);
      }
    });
  });
}

CountBounds Oracle::count(const Question& question) const {
  CountBounds total;
  for_spans(question.call, [&](const RowIndex::Span& span) {
    const CountBounds part = count_span(index_of(question.call), span, question);
    total.low += part.low;
    total.high += part.high;
  });
  return total;
}

Json Oracle::answer(const Question& question) const {
  if (question.call.is_summary()) return summary(question);
  return question.call.type == 'V' ? velocity(question) : top_sums(question);
}

Json Oracle::summary(const Question& question) const {
  struct Total {
    int64_t count = 0, sum = 0;
  };
  std::array<Total, kKinds.size()> kinds;
  int32_t min = INT32_MAX;
  int32_t max = INT32_MIN;
  for_matches(question, [&](const RowIndex& index, size_t i) {
    Total& total = kinds.at(index.kind[i]);
    total.count += 1;
    total.sum += index.amount[i];
    min = std::min(min, index.amount[i]);
    max = std::max(max, index.amount[i]);
  });
  Total all;
  Json by_kind = Json::object();
  for (size_t kind = 0; kind < kinds.size(); ++kind) {
    const auto [count, sum] = kinds.at(kind);
    if (count > 0) by_kind[std::string(kKinds.at(kind))] = {{"count", count}, {"sum", sum}};
    all = {all.count + count, all.sum + sum};
  }
  return {{"count", all.count},
          {"sum", all.sum},
          {"min", all.count > 0 ? Json(min) : Json()},
          {"max", all.count > 0 ? Json(max) : Json()},
          {"by_kind", by_kind}};
}

Json Oracle::top_sums(const Question& question) const {
  constexpr int64_t kAbsent = INT64_MIN;
  const Ledger& ledger = traffic_->ledger();
  const bool accounts = question.call.type == 'C';
  thread_local std::vector<int64_t> sums;
  sums.assign(accounts ? ledger.shape().accounts : ledger.shape().merchants + 1, kAbsent);
  for_matches(question, [&](const RowIndex& index, size_t i) {
    int64_t& sum = sums[accounts ? index.account[i] : index.merchant_id[i]];
    sum = (sum == kAbsent ? 0 : sum) + index.amount[i];
  });
  std::vector<Ranked> all;
  for (uint32_t key = 0; key < sums.size(); ++key) {
    if (sums[key] != kAbsent) all.push_back({accounts ? ledger.account_id(key) : key, sums[key]});
  }
  return top(std::move(all), accounts ? "account_id" : "merchant_id", "sum");
}

Json Oracle::velocity(const Question& question) const {
  std::vector<std::pair<uint32_t, int64_t>> events;
  for_matches(question, [&](const RowIndex& index, size_t i) { events.emplace_back(index.account[i], index.ts[i]); });
  std::ranges::sort(events);
  std::vector<Ranked> peaks;
  for (size_t last = 0, first = 0; last < events.size(); ++last) {
    if (last == 0 || events[last].first != events[first].first) {
      first = last;
      peaks.push_back({traffic_->ledger().account_id(events[last].first), 0});
    }
    while (events[last].second - events[first].second >= kVelocityWindowS * kSecondUs) ++first;
    peaks.back().value = std::max(peaks.back().value, static_cast<int64_t>(last - first + 1));
  }
  return top(std::move(peaks), "account_id", "peak");
}

}  // namespace tallybench
