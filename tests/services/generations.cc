// Reads the table `t` in each way that a call can. Every row of it has the number of its generation.
#include <tallyhost/service.h>

using namespace tallyhost;

constexpr PartitionColumn<"t.id", std::int64_t> id;
constexpr Column<"t.generation", std::int64_t> generation;
constexpr PartitionColumn<"other.id", std::int64_t> other_id;

struct Whole {
  struct Args {
    TH_FIELDS()
  };
  static Plan handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }
};

struct Seen {
  Tally<std::int64_t, Count> rows;
  TH_FIELDS(rows)
};

struct Join : Whole {
  using Partial = Seen;
  static void key(Group<id, generation> rows, Group<other_id, other_id> others, Partial& out) {
    if (!others.only()) return;
    for (auto [number] : rows) ++out.rows[number];
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.rows, "generation", "rows"));
  }
};
TH_ROUTE("POST /join", Join);

struct Via : Whole {
  struct Partial {
    TallyVia<id, generation, Count> rows;
    TH_FIELDS(rows)
  };
  static void row(Row<other_id> row, Partial& out) {
    auto [key] = row;
    ++out.rows[key];
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.rows.value(), "generation", "rows"));
  }
};
TH_ROUTE("POST /via", Via);

// Counts the rows of the generation that the first round saw.
struct Second {
  struct Args {
    std::int64_t first = 0;
    TH_FIELDS(first)
  };
  using Partial = Seen;
  static void row(const Args& args, Row<generation> row, Partial& out) {
    auto [number] = row;
    ++out.rows[number == args.first ? number : -1];
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.rows, "generation", "rows"));
  }
};

struct First : Whole {
  using Partial = Seen;
  static void row(Row<generation> row, Partial& out) {
    auto [number] = row;
    ++out.rows[number];
  }
  static Plan reduce(const Args& /*args*/, const Partial& all) {
    Second::Args next;
    for (const auto& [number, count] : all.rows) next.first = number;
    return scan().run<Second>(next);
  }
};
TH_ROUTE("POST /rounds", First);
