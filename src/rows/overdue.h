#pragma once

#include "rows/row_finder.h"

namespace th::rows {

// While a restored cluster holds expiry back, it keeps *overdue* rows, which by today's time would have expired. A
// write that is sent again may first have come before such a row expired or after, and nothing tells which. So an
// overdue row is there for an update that needs it, but never keeps out a row with a later time.
//
// Say that rows are kept for 30 days, and one of 1 March is overdue. A row with its key from 5 April cannot have met
// it. One from 20 March may have, or may have come late.
class Overdue {
 public:
  enum class Standing : std::uint8_t {
    present,   // It is not overdue, or the new row is no later and so expires with it.
    doubtful,  // It may have expired before the write first came.
    gone,      // It was due by the new row's own time.
  };

  // `today_us` is zero unless expiry is held back.
  Overdue(const Shape& shape, std::int64_t today_us) : order_(shape.order), today_us_(today_us) {
    if (today_us == 0 || __builtin_mul_overflow(shape.schema.retention_s, 1'000'000, &retention_us_)) retention_us_ = 0;
  }

  // Of the stored row that has the primary key of `row`.
  Result<Standing> judge(RowReader& reader, Place stored, std::span<const Value> row) const {
    const auto* new_us = retention_us_ > 0 && order_ ? std::get_if<std::int64_t>(&row[*order_]) : nullptr;
    if (new_us == nullptr) return Standing::present;
    const std::int64_t old_us = std::get<std::int64_t>(TH_TRY(reader.cell(stored, *order_)));
    std::int64_t due_us = 0;
    if (*new_us <= old_us || __builtin_add_overflow(old_us, retention_us_, &due_us) || due_us >= today_us_)
      return Standing::present;
    return due_us < *new_us ? Standing::gone : Standing::doubtful;
  }

 private:
  std::optional<std::uint32_t> order_;
  std::int64_t today_us_;
  std::int64_t retention_us_ = 0;
};

}  // namespace th::rows
