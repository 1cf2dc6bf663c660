#pragma once

#include <tallyhost/service.h>

namespace labels {

using namespace tallyhost;

constexpr PartitionColumn<"faultrun_labels.account", std::int64_t> labelled_account;
constexpr Column<"faultrun_labels.label", std::int64_t> label;
constexpr PartitionColumn<"faultrun_labelled.account", std::int64_t> account;

struct RowsByLabel {
  using Args = NoArgs;
  struct Partial {
    TallyVia<labelled_account, label, Count> rows;
    TH_FIELDS(rows)
  };

  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }

  static void row(Row<account> row, Partial& out) { ++out.rows[std::get<0>(row)]; }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.rows.value(), "label", "rows"));
  }
};

}  // namespace labels
