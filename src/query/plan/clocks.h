#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "query/run/term.h"
#include "query/sql/syntax.h"

namespace th::query {

class Context;

// SQL has two types of time: `timestamptz` is an instant, as every column is, and `timestamp` is what a local clock
// shows. In UTC they are one number, so terms have one type for both. Only AT TIME ZONE and a cast to text ask which it
// is, and they are refused where that is not known.
enum class Clock : std::uint8_t { unknown, instant, local };

// Tells the two apart, for one statement.
class Clocks {
 public:
  using Bind = absl::FunctionRef<Result<TermId>(const Syntax& name)>;

  explicit Clocks(const Context& context) : context_(context) {}

  // Of an expression whose value is a time.
  Result<Clock> of(const Syntax& value, Bind bind) const;
  // A cast makes no term, so from now on a name for this one may stand for either type.
  void note_cast(TermId id, std::string_view type);

 private:
  Result<Clock> of_function(const Syntax& call, Bind bind) const;
  Clock of_term(TermId id) const;

  const Context& context_;
  std::set<TermId> recast_;
};

}  // namespace th::query
