// Spends a chosen amount of CPU in every partition.

#include <tallyhost/service.h>

using namespace tallyhost;

constexpr Column<"activity.amount", std::int64_t> amount;

struct Spin {
  struct Args {
    std::int64_t turns = 0;
    TH_FIELDS(turns)
  };
  struct Partial {
    Max<> state;
    TH_FIELDS(state)
  };

  static Decision handle(const Request& /*request*/, const Args& /*args*/) { return scan(); }

  static void partition(const Args& args, Rows<amount> /*rows*/, Partial& out) {
    std::uint64_t state = 1;
    for (std::int64_t turn = 0; turn < args.turns; ++turn) state = (state ^ (state >> 29)) * 0x9e37'79b9'7f4a'7c15;
    out.state.add(static_cast<std::int64_t>(state));
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json({{"state", all.state}}); }
};
TH_ROUTE("POST /run", Spin);
