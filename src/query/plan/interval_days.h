#pragma once

#include "query/plan/terms.h"

// An interval's cell is only its length. In a zone, its days follow the calendar and its hours do not, so the term that
// computes it says how many of them are days.
namespace th::query {

// So many microseconds, as an interval of which all whole 24 hours are days if `like` has any days.
Result<TermId> as_interval_like(Terms& terms, TermId length_us, TermId like);
// The same with the given number of days, if that is known.
Result<TermId> as_interval(Terms& terms, TermId length_us, std::optional<TermId> days);

// An integer, which is zero in UTC. Nothing for a column whose lengths do not tell, as with '1 day' and '24 hours'.
Result<std::optional<TermId>> days_of(Terms& terms, TermId interval);
// Of one value that the term has had.
std::int64_t days_of_value(const Terms& terms, TermId interval, Int128 length_us);
// As many as fit.
Result<TermId> whole_days_of(Terms& terms, TermId interval);
// Whether it may have hours beside its days that a multiple or a sum of it must not take for days.
bool has_days_and_hours(const Terms& terms, TermId interval);

}  // namespace th::query
