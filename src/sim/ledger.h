#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/verdict.h"

namespace th::sim {

// Every version of every row carries its own number, its mark. An answer gives, for each word of kMarksPerWord marks,
// the count of rows and the sum of 1 << (mark % kMarksPerWord). The sum has `count` bits set exactly when no mark was
// counted twice, and then its bits are the marks. So a few bytes show which writes were counted, and how often.
inline constexpr std::int64_t kMarksPerWord = 56;

struct Answer {
  struct Word {
    std::int64_t index;
    std::int64_t count;
    std::int64_t bits;
    std::optional<std::int64_t> last_even;  // Its highest even mark. Only a declared question asks for it.
  };
  static constexpr std::int64_t kNoLabel = -1;
  struct Total {
    std::int64_t bucket;
    std::int64_t sum;
    std::int64_t group = 0;
    bool operator==(const Total&) const = default;
  };

  std::vector<Word> words;
  std::vector<Total> top;  // Buckets by their sum of amounts.
  std::optional<std::vector<Total>> top_accounts;
  std::vector<std::int64_t> latest;  // Marks. Such an answer has nothing else.
};

struct Question {
  // The guest's stages beside Audit and Contest. Their k is not 0, and `via` has no list or filter.
  enum class Form : std::uint8_t { usual, per_group, via, latest };

  std::optional<std::vector<std::int64_t>> accounts;  // Sorted. Absent means all.
  std::size_t k = 0;                                  // How many buckets to rank, if any.
  std::optional<std::int64_t> least_amount;
  std::optional<std::int64_t> from_minute;
  bool declared = false;  // It asks for the rankings of the guest's Contest, and k is not 0.
  Form form = Form::usual;
};

// What clients wrote and were told, and from that the answers that P1, P2 and P4 allow. It knows nothing of the
// cluster. A row's next write begins only after its last one was acknowledged.
class Ledger {
 public:
  using Moment = std::uint64_t;  // Orders what clients did and saw.
  using RowId = std::size_t;

  struct Version {
    std::int64_t account;
    RowId row;
    std::int64_t mark;
    std::int64_t bucket;
    std::int64_t amount;

    // Of its time. Out of order, so that rows arrive late.
    std::int64_t minute() const { return mark * 37 % 60; }
  };

  explicit Ledger(Verdict& verdict) : verdict_(verdict) {}

  Moment now() { return ++clock_; }

  RowId add_row(std::int64_t account);
  std::int64_t account_of(RowId row) const { return rows_[row].account; }
  Version begin_put(RowId row, std::int64_t bucket, std::int64_t amount);
  // The version that the row's last write but `back` put, unless there is none or that was a delete.
  std::optional<Version> written(RowId row, std::size_t back = 0) const;
  void begin_delete(RowId row);
  void acknowledge(RowId row);
  // The deadline of the row's only write has passed. If an answer to a later question lacks the row, none may have it.
  void pass_deadline(RowId row) { rows_[row].deadline = now(); }

  // Judges an answer that has just arrived, to a question first sent at `asked`.
  void check(const Question& question, Moment asked, const Answer& answer);

 private:
  static constexpr std::int64_t kAbsent = -1;
  static constexpr Moment kNever = ~Moment{0};

  struct State {
    std::int64_t mark;
    Moment known = kNever;  // When it was first acknowledged or seen in an answer.
  };
  struct Row {
    std::int64_t account;
    std::vector<State> states{{kAbsent, 0}};
    Moment deadline = kNever;
    bool missed = false;  // By a question that was asked after the deadline.
  };

  std::vector<std::int64_t> marks_by_row(const Answer& answer);
  std::vector<std::int64_t> latest_by_row(std::size_t k, const std::vector<std::int64_t>& latest);
  bool is_later(std::int64_t mark, std::int64_t other) const;
  // `last` is kAbsent, or the mark that fills a list of the latest.
  bool hides(const Question& question, std::int64_t last, std::int64_t mark) const;
  void check_row(const Question& question, std::int64_t last, RowId id, std::int64_t seen, Moment asked);
  void check_groups(const std::vector<std::int64_t>& marks, std::size_t k, const std::vector<Answer::Total>& given);
  void check_labels(const std::vector<std::int64_t>& marks, const std::vector<Answer::Total>& given);
  void check_top(const std::vector<std::int64_t>& marks, std::size_t k, std::int64_t Version::* key,
                 const std::vector<Answer::Total>& given);
  void check_declared(const std::vector<std::int64_t>& marks, std::size_t k, const Answer& answer);

  Verdict& verdict_;
  Moment clock_ = 0;
  std::vector<Row> rows_;
  std::vector<Version> versions_;  // By mark.
};

}  // namespace th::sim
