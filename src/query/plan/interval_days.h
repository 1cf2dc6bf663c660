#pragma once

#include "query/plan/terms.h"

// An interval's cell is only its length. In a zone, its days follow the calendar and its hours do not, so the term that
// computes it says how many of them are days.
namespace th::query {

// So many microseconds, as an interval of which all whole 24 hours are days if `like` has any days. That is right
// unless `like` has_days_and_hours. `is_multiple` says that it is a sum or a whole multiple of the values of `like`.
Result<TermId> as_interval_like(Terms& terms, TermId length_us, TermId like, bool is_multiple);
// So many microseconds with the whole part of `days`, if that is known.
Result<TermId> as_interval(Terms& terms, TermId length_us, std::optional<TermId> days);

// An integer, which is zero in UTC. Nothing for a column whose lengths do not tell, as with '1 day' and '24 hours'.
Result<std::optional<TermId>> days_of(Terms& terms, TermId interval);
// Whether the length of each of their values tells the days.
bool lengths_tell_days(const Terms& terms, std::vector<TermId> intervals);
// Of one value that such a term has had.
std::int64_t days_of_value(const Terms& terms, TermId interval, Int128 length_us);
// Such a term must not become a constant, which has a number of days.
bool has_unknown_days(const Term& term);
// As many as fit.
Result<TermId> whole_days_of(Terms& terms, TermId interval);
// Whether it may have hours beside its days that a multiple or a sum of it must not take for days.
bool has_days_and_hours(const Terms& terms, TermId interval);

}  // namespace th::query
