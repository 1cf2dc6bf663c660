#include "check.h"

#include <fmt/format.h>

#include <map>

namespace tallybench {
namespace {

constexpr int64_t kSuspiciousUs = 250 * kMillisecondUs;
constexpr size_t kMaxExamples = 5;

struct Item {
  const Record* record;
  bool representative;
  CountBounds bounds;
  bool exact = false;
  std::string expected;  // the whole answer, if `exact`
  std::string fault;
};

// Whether the i-th of `size` things is among `wanted` evenly spread ones.
bool is_sampled(size_t i, size_t size, size_t wanted) { return wanted == 0 || (i * wanted) % size < wanted; }

std::vector<Item> choose(const Records& records, size_t sample) {
  std::map<char, std::vector<const Record*>> classes;
  for (const Record& record : records) {
    if (record.answered) classes[record.question.call.type].push_back(&record);
  }
  std::vector<Item> items;
  for (const auto& [type, members] : classes) {
    size_t unraced = 0;
    size_t suspects = 0;
    for (size_t i = 0; i < members.size(); ++i) {
      const Record& r = *members[i];
      const bool sampled = is_sampled(i, members.size(), sample);
      const bool still = r.question.call.settled || r.question.sure_rows == r.question.possible_rows;
      const bool suspect = r.attempts > 1 || r.latency_us > kSuspiciousUs;
      if (sampled || r.replay_differed || (still && unraced++ < sample) || (suspect && suspects++ < sample)) {
        items.push_back({.record = &r, .representative = sampled && r.timed});
      }
    }
  }
  // Calls on one list read the same rows.
  std::ranges::sort(items, {},
                    [](const Item& i) { return std::pair(i.record->question.call.list, i.record->scheduled_us); });
  return items;
}

// How many answers like this one are compared in full, if `wanted` is the usual number.
size_t quota(const Item& item, size_t wanted) {
  constexpr int64_t kDearRows = 200'000'000;  // the oracle takes about a second to rank so many
  const Call& call = item.record->question.call;
  if (call.is_summary()) return call.type == 'B' ? wanted : 10 * wanted;
  const bool class_has_summaries = call.type == 'H' || call.type == 'I' || call.type == 'N';
  return class_has_summaries && item.bounds.low > kDearRows ? (wanted + 9) / 10 : wanted;
}

void mark_exact(std::vector<Item>& items, size_t wanted) {
  std::map<std::pair<char, size_t>, std::vector<Item*>> groups;
  for (Item& item : items) {
    if (item.bounds.raced()) continue;
    item.exact = item.bounds.low == 0;
    if (!item.exact) groups[{item.record->question.call.type, quota(item, wanted)}].push_back(&item);
  }
  for (const auto& [group, members] : groups) {
    for (size_t i = 0; i < members.size(); ++i) members[i]->exact = is_sampled(i, members.size(), group.second);
  }
}

void expect_answers(const Oracle& oracle, std::vector<Item>& items) {
  std::vector<Item*> exact;
  std::vector<Question> questions;
  for (Item& item : items) {
    if (!item.exact) continue;
    exact.push_back(&item);
    questions.push_back(item.record->question);
    if (item.bounds.low == 0) questions.back().call.to_us = questions.back().call.from_us;  // nothing to read
  }
  for (size_t i = 0; const Json& answer : oracle.answers(questions)) exact[i++]->expected = answer.dump();
}

std::string summary_fault(const Json& got, CountBounds bounds) {
  const int64_t count = got.at("count");
  if (count < bounds.low || count > bounds.high) return fmt::format("a count in [{}, {}]", bounds.low, bounds.high);
  int64_t counts = 0;
  int64_t sums = 0;
  for (const Json& kind : got.at("by_kind")) {
    counts += kind.at("count").get<int64_t>();
    sums += kind.at("sum").get<int64_t>();
  }
  return counts == count && sums == got.at("sum") ? "" : "kinds that add up to the totals";
}

// Entries are in order if these are.
std::pair<long double, Json> place_of(const Json& entry, const Call& call) {
  const auto number = [&](const char* name) { return static_cast<long double>(entry.at(name).get<int64_t>()); };
  const int sign = call.ranking == Ranking::kLowestSum ? 1 : -1;
  switch (call.route) {
    case Route::kTopAccounts:
      return {sign * number(call.ranked_value()), entry.at("account_id")};
    case Route::kVelocity:
      return {-number("peak"), entry.at("account_id")};
    case Route::kChargebackRates:
      return {-number("chargebacks") / number("count"), entry.at("merchant_id")};
    case Route::kBottomMerchants:
      return {number("sum"), entry.at("merchant_id")};
    case Route::kMovers:
      return {-number("change"), entry.at("merchant_id")};
    case Route::kWidestMerchants:
      return {-number("accounts"), entry.at("merchant_id")};
    default:
      return {sign * number(call.ranked_value()), entry.at("merchant_id")};
  }
}

std::string top_fault(const Json& got, const Call& call, CountBounds bounds) {
  const Route route = call.route;
  bool sound = true;
  int64_t entries = 0;
  for (const Json& list : route == Route::kTopMerchantsByCountry ? got : Json::array({got.at("top")})) {
    std::vector<std::pair<long double, Json>> order;
    for (const Json& entry : list) order.push_back(place_of(entry, call));
    sound = sound && std::ssize(order) <= call.k && std::ranges::is_sorted(order);
    entries += std::ssize(order);
  }
  const bool may_be_empty = bounds.low == 0 || route == Route::kChargebackRates;
  return sound && entries <= bounds.high && (may_be_empty || entries > 0) ? "" : "1 to k entries in the route's order";
}

// What was expected and not found, or nothing.
std::string find_fault(const Item& item) {
  const Record& record = *item.record;
  const Call& call = record.question.call;
  if (record.replay_differed) return "the same body from every attempt under one key";
  try {
    const Json got = Json::parse(record.text);
    // As text, because JSON's own comparison lets a rounded float equal an integer.
    if (item.exact) return got.dump() == item.expected ? "" : item.expected;
    return call.is_summary() ? summary_fault(got, item.bounds) : top_fault(got, call, item.bounds);
  } catch (const Json::exception& error) {
    return fmt::format("the route's JSON ({})", error.what());
  }
}

Json describe(const Traffic& traffic, const Item& item) {
  const Record& record = *item.record;
  return {{"path", record.question.call.path()},
          {"request", traffic.body(record.question.call)},
          {"got", record.text},
          {"expected", item.fault},
          {"scheduled_s", seconds(record.scheduled_us)},
          {"attempts", record.attempts},
          {"sure_rows", record.question.sure_rows},
          {"possible_rows", record.question.possible_rows}};
}

Json tally_classes(const std::vector<Item>& items) {
  struct Tally {
    int64_t exact = 0, bounds = 0, shape = 0, rows = 0, representatives = 0;
  };
  std::map<char, Tally> tallies;
  for (const Item& item : items) {
    const Call& call = item.record->question.call;
    Tally& tally = tallies[call.type];
    int64_t& inexact = call.is_summary() ? tally.bounds : tally.shape;
    ++(item.exact && item.bounds.low > 0 ? tally.exact : inexact);
    if (!item.representative) continue;
    tally.rows += item.bounds.low;
    ++tally.representatives;
  }
  Json classes = Json::object();
  for (const auto& [type, tally] : tallies) {
    classes[std::string(1, type)] = {{"exact", tally.exact},
                                     {"bounds", tally.bounds},
                                     {"shape", tally.shape},
                                     {"rows_matched", tally.rows / std::max<int64_t>(1, tally.representatives)}};
  }
  return classes;
}

}  // namespace

Records sample_answers(const Records& records, size_t sample) {
  Records chosen;
  for (const Item& item : choose(records, sample)) chosen.emplace_back(*item.record).timed = item.representative;
  return chosen;
}

Json check_answers(const Traffic& traffic, const Records& records, const CheckOptions& options) {
  const int64_t start_us = now_us();
  std::vector<Item> items = choose(records, options.sample);
  std::vector<Question> questions;
  questions.reserve(items.size());
  for (const Item& item : items) questions.push_back(item.record->question);
  const Oracle oracle(traffic, options.threads);
  for (size_t i = 0; const CountBounds& bounds : oracle.counts(questions)) items[i++].bounds = bounds;
  mark_exact(items, options.exact);
  expect_answers(oracle, items);
  parallel_for(items.size(), options.threads, [&](size_t i) { items[i].fault = find_fault(items[i]); });

  size_t wrong = 0;
  Json examples = Json::array();
  for (const Item& item : items) {
    if (!item.fault.empty() && wrong++ < kMaxExamples) examples.push_back(describe(traffic, item));
  }
  return {{"wrong", wrong},
          {"examples", examples},
          {"classes", tally_classes(items)},
          {"seconds", seconds(now_us() - start_us)}};
}

}  // namespace tallybench
