#pragma once

#include <map>

#include "cli/follow/pg_connection.h"

namespace th::follow {

// The labels of an enum, which may lie within domains, arrays and ranges.
struct PgLabels {
  struct Label {
    std::uint32_t rank = 0;     // The oldest has 0.
    std::uint32_t version = 0;  // Its xmin.
  };

  static Result<PgLabels> read(PgConnection& connection, std::uint32_t type);
  // Those that the text of a value names, whether or not they still exist.
  std::vector<std::string> named_in(std::string_view value) const;

  std::string layers;  // Around the enum, the outermost first: `a` is an array, `r` a range and `m` a multirange.
  std::map<std::string, Label> by_name;
};

}  // namespace th::follow
