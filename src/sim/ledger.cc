#include "sim/ledger.h"

#include <algorithm>
#include <bit>
#include <map>

namespace th::sim {

Ledger::RowId Ledger::add_row(std::int64_t account) {
  rows_.push_back({account});
  return rows_.size() - 1;
}

Ledger::Version Ledger::begin_put(RowId row, std::int64_t bucket, std::int64_t amount) {
  const auto mark = static_cast<std::int64_t>(versions_.size());
  rows_[row].states.push_back({mark});
  return versions_.emplace_back(Version{rows_[row].account, row, mark, bucket, amount});
}

std::optional<Ledger::Version> Ledger::written(RowId row, std::size_t back) const {
  const std::vector<State>& states = rows_[row].states;
  const std::int64_t mark = back < states.size() ? states[states.size() - 1 - back].mark : kAbsent;
  return mark == kAbsent ? std::nullopt : std::optional(versions_[mark]);
}

void Ledger::begin_delete(RowId row) { rows_[row].states.push_back({kAbsent}); }

void Ledger::acknowledge(RowId row) {
  Moment& known = rows_[row].states.back().known;
  known = std::min(known, now());
}

void Ledger::check(const Question& question, Moment asked, const Answer& answer) {
  using enum Question::Form;
  const std::vector<std::int64_t> marks =
      question.form == latest ? latest_by_row(question.k, answer.latest) : marks_by_row(answer);
  const std::int64_t last =
      !answer.latest.empty() && answer.latest.size() == question.k ? answer.latest.back() : kAbsent;
  for (RowId id = 0; id < rows_.size() && verdict_.clean(); ++id) {
    if (!question.accounts || std::ranges::binary_search(*question.accounts, rows_[id].account)) {
      check_row(question, last, id, marks[id], asked);
    } else if (marks[id] != kAbsent) {
      verdict_.violate("P4", "row {} was counted, though account {} was not asked for", id, rows_[id].account);
    }
  }
  if (question.k == 0 || question.form == latest) return;
  if (question.form == per_group) return check_groups(marks, question.k, answer.top);
  if (question.form == via) return check_labels(marks, answer.top);
  if (question.declared) return check_declared(marks, question.k, answer);
  check_top(marks, question.k, &Version::bucket, answer.top);
  if (answer.top_accounts) check_top(marks, question.k, &Version::account, *answer.top_accounts);
}

bool Ledger::is_later(std::int64_t mark, std::int64_t other) const {
  return std::pair(-versions_[mark].minute(), mark) < std::pair(-versions_[other].minute(), other);
}

bool Ledger::hides(const Question& question, std::int64_t last, std::int64_t mark) const {
  return mark != kAbsent &&
         (versions_[mark].amount < question.least_amount || versions_[mark].minute() < question.from_minute ||
          (last != kAbsent && is_later(last, mark)));
}

std::vector<std::int64_t> Ledger::latest_by_row(std::size_t k, const std::vector<std::int64_t>& latest) {
  std::vector<std::int64_t> marks(rows_.size(), kAbsent);
  if (latest.size() > k) verdict_.violate("top-K", "{} rows were given as the latest {}", latest.size(), k);
  for (std::size_t at = 0; at < latest.size() && verdict_.clean(); ++at) {
    const std::int64_t mark = latest[at];
    if (mark < 0 || mark >= std::ssize(versions_)) {
      verdict_.violate("P4", "mark {} was listed and never written", mark);
    } else if (const RowId row = versions_[mark].row; std::exchange(marks[row], mark) != kAbsent) {
      verdict_.violate("P4", "row {} was listed twice", row);
    } else if (at > 0 && !is_later(latest[at - 1], mark)) {
      verdict_.violate("top-K", "the latest rows are out of order at mark {}", mark);
    }
  }
  return marks;
}

std::vector<std::int64_t> Ledger::marks_by_row(const Answer& answer) {
  std::vector<std::int64_t> marks(rows_.size(), kAbsent);
  for (const Answer::Word& word : answer.words) {
    auto bits = static_cast<std::uint64_t>(word.bits);
    if (std::popcount(bits) != word.count) {
      verdict_.violate("P4", "a row was counted twice: word {} has {} rows and bits {:#x}", word.index, word.count,
                       bits);
    }
    for (; bits != 0; bits &= bits - 1) {
      const std::int64_t mark = word.index * kMarksPerWord + std::countr_zero(bits);
      if (mark < 0 || mark >= std::ssize(versions_)) {
        verdict_.violate("P4", "mark {} was counted and never written", mark);
      } else if (const RowId row = versions_[mark].row; std::exchange(marks[row], mark) != kAbsent) {
        verdict_.violate("P4", "two versions of row {} were counted", row);
      }
    }
  }
  return marks;
}

// A state that an earlier answer showed was committed, so it binds later calls as an acknowledgement does.
void Ledger::check_row(const Question& question, std::int64_t last, RowId id, std::int64_t seen, Moment asked) {
  std::vector<State>& states = rows_[id].states;
  auto oldest_allowed = std::prev(states.end());
  while (oldest_allowed->known >= asked) --oldest_allowed;
  if (hides(question, last, seen))
    return verdict_.violate("P4", "mark {} was counted, though a filter excludes it", seen);
  const auto is_hidden = [&](const State& state) { return hides(question, last, state.mark); };
  if (seen == kAbsent && std::any_of(oldest_allowed, states.end(), is_hidden)) return;
  const auto state = std::ranges::find(oldest_allowed, states.end(), seen, &State::mark);
  if (state == states.end()) {
    return verdict_.violate("P1/P2/P4", "row {} of account {} showed mark {}, after mark {} was known ({} is absent)",
                            id, rows_[id].account, seen, oldest_allowed->mark, kAbsent);
  }
  if (state->known == kNever) state->known = now();
  Row& row = rows_[id];
  row.missed |= seen == kAbsent && asked > row.deadline;
  if (row.missed && states.back().known != kNever) {
    verdict_.violate("not late", "row {} of account {} appeared, though it was absent after its deadline", id,
                     row.account);
  }
}

void Ledger::check_top(const std::vector<std::int64_t>& marks, std::size_t k, std::int64_t Version::* key,
                       const std::vector<Answer::Total>& given) {
  std::map<std::int64_t, std::int64_t> sums;
  for (const std::int64_t mark : marks) {
    if (mark != kAbsent) sums[versions_[mark].*key] += versions_[mark].amount;
  }
  std::vector<Answer::Total> top;
  top.reserve(sums.size());
  for (const auto& [bucket, sum] : sums) top.push_back({bucket, sum});
  std::ranges::sort(top, {}, [](const Answer::Total& total) { return std::pair(-total.sum, total.bucket); });
  top.resize(std::min(k, top.size()));
  if (top != given) verdict_.violate("top-K", "the top {} are not those of the rows that were counted", k);
}

void Ledger::check_groups(const std::vector<std::int64_t>& marks, std::size_t k,
                          const std::vector<Answer::Total>& given) {
  auto next = given.begin();
  for (const std::int64_t group : {0, 1}) {
    std::vector<std::int64_t> own = marks;
    std::erase_if(own, [group](std::int64_t mark) { return mark % 2 != group; });
    std::vector<Answer::Total> top;
    for (; next != given.end() && next->group == group; ++next) top.push_back({next->bucket, next->sum});
    check_top(own, k, &Version::bucket, top);
  }
  if (next != given.end()) verdict_.violate("top-K", "group {} is out of place", next->group);
}

void Ledger::check_labels(const std::vector<std::int64_t>& marks, const std::vector<Answer::Total>& given) {
  std::map<std::int64_t, std::int64_t> sums;
  for (const std::int64_t mark : marks) {
    if (mark == kAbsent) continue;
    const std::int64_t key = versions_[mark].bucket;
    const bool has_label = key < std::ssize(versions_) && marks[versions_[key].row] == key;
    sums[has_label ? versions_[key].bucket : Answer::kNoLabel] += versions_[mark].amount;
  }
  const auto as_total = [](const auto& each) { return Answer::Total{each.first, each.second}; };
  if (!std::ranges::equal(sums, given, {}, as_total))
    verdict_.violate("P4", "the sums by label are not those of the rows that were counted");
}

// An even k ranks buckets by their sum in the first half of the hour. An odd one ranks those with two rows or more by
// their sum for each row of the second half.
void Ledger::check_declared(const std::vector<std::int64_t>& marks, std::size_t k, const Answer& answer) {
  struct Bucket {
    std::int64_t sum = 0, early_sum = 0, rows = 0, late_rows = 0;
  };
  std::map<std::int64_t, Bucket> buckets;
  std::map<std::int64_t, std::int64_t> accounts;
  std::map<std::int64_t, std::optional<std::int64_t>> last_even;  // By word.
  for (const std::int64_t mark : marks) {
    if (mark == kAbsent) continue;
    if (auto& last = last_even[mark / kMarksPerWord]; mark % 2 == 0 && last < mark) last = mark;
    const Version& version = versions_[mark];
    Bucket& bucket = buckets[version.bucket];
    accounts[version.account] += version.amount;
    bucket.sum += version.amount;
    ++bucket.rows;
    version.minute() < 30 ? bucket.early_sum += version.amount : ++bucket.late_rows;
  }
  for (const Answer::Word& word : answer.words) {
    if (word.last_even != last_even[word.index])
      verdict_.violate("P4", "the maximum of word {} is not that of the rows that were counted", word.index);
  }
  std::vector<Answer::Total> top;
  for (const auto& [key, bucket] : buckets) {
    if (k % 2 == 0 || bucket.rows >= 2) top.push_back({key, bucket.sum});
  }
  std::ranges::stable_sort(top, [&](const Answer::Total& one, const Answer::Total& other) {
    const Bucket& a = buckets[one.bucket];
    const Bucket& b = buckets[other.bucket];
    if (k % 2 == 0) return a.early_sum > b.early_sum;
    return a.late_rows != 0 && (b.late_rows == 0 || a.sum * b.late_rows > b.sum * a.late_rows);
  });
  top.resize(std::min(k, top.size()));
  std::vector<Answer::Total> lowest;
  lowest.reserve(accounts.size());
  for (const auto& [account, sum] : accounts) lowest.push_back({account, sum});
  std::ranges::stable_sort(lowest, {}, &Answer::Total::sum);
  lowest.resize(std::min(k, lowest.size()));
  if (top != answer.top || lowest != answer.top_accounts) {
    verdict_.violate("top-K", "the declared top {} are not those of the rows that were counted", k);
  }
}

}  // namespace th::sim
