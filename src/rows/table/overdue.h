#pragma once

#include "rows/table/row_finder.h"

namespace th::rows {

// While a restored cluster holds expiry back, it keeps *overdue* rows, which by today's time would have expired. A
// write that is sent again may first have come before such a row expired or after, and nothing tells which. So an
// overdue row is there for an update that needs it, but never keeps out a row with a later time.
//
// The new row's time does not tell either, as it may be the end of a lease, and lie long after its write.
// Only the log entries of releases 0.5.0 and 0.6.0 ask for it.
class Overdue {
 public:
  // `today_us` is zero unless expiry is held back.
  Overdue(const Shape& shape, std::int64_t today_us) : order_(shape.order), today_us_(today_us) {
    if (today_us == 0 || __builtin_mul_overflow(shape.schema.retention_s, 1'000'000, &retention_us_)) retention_us_ = 0;
  }

  // Whether the stored row with the primary key of `row` is overdue, and `row` would not expire with it.
  Result<bool> yields(RowReader& reader, Place stored, std::span<const Value> row) const {
    const auto* new_us = retention_us_ > 0 && order_ ? std::get_if<std::int64_t>(&row[*order_]) : nullptr;
    if (new_us == nullptr) return false;
    const std::int64_t old_us = std::get<std::int64_t>(TH_TRY(reader.cell(stored, *order_)));
    std::int64_t due_us = 0;
    return *new_us > old_us && !__builtin_add_overflow(old_us, retention_us_, &due_us) && due_us < today_us_;
  }

 private:
  std::optional<std::uint32_t> order_;
  std::int64_t today_us_;
  std::int64_t retention_us_ = 0;
};

}  // namespace th::rows
