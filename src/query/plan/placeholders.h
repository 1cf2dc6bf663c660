#pragma once

#include <map>
#include <set>

#include "query/run/constant.h"

namespace th::query {

// What stands in for any value of a type while a statement is described. It passes the checks of constants, as it is
// positive, true, or a small fraction, and what is computed from it is another of its kind.
Constant some_value(Type type, int bits = 64);

// The parameters that wait for a type. As in PostgreSQL, each gets that of its first use in the text that tells one.
class Placeholders {
 public:
  struct Found {
    std::optional<Type> type;
    Oid cast = 0;                 // If that use is a cast.
    std::set<TermId> neighbours;  // What it is compared with, or stands beside among choices.
    std::uint32_t typed_at = 0;   // These two are numbers of literals, which ascend with the text.
    std::uint32_t bound_at = 0;
  };

  // For a use that is being bound: the placeholder, or some value of the type that an earlier use has given it.
  Constant use(Constant placeholder, std::uint32_t literal);
  // These are of its latest use. They pass over any other constant.
  void note_type(const Constant& constant, Type type, Oid cast = 0);
  void note_neighbour(const Constant& constant, TermId neighbour);

  const std::map<std::uint32_t, Found>& found() const { return found_; }

 private:
  std::map<std::uint32_t, Found> found_;  // By parameter.
};

}  // namespace th::query
