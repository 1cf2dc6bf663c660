// Misbehaves to order, in a handler, a per-partition function or a reducer.

#include <tallyhost/service.h>

using namespace tallyhost;

namespace {

constexpr Column<"numbers.value", std::int64_t> value;

volatile std::int64_t left_behind = 0;
void* volatile hoard = nullptr;

__attribute__((noinline)) std::int64_t descend(std::int64_t depth) {
  return left_behind < 0 ? 0 : descend(depth + 1) * 3 + left_behind;
}

__attribute__((noinline)) void misbehave(const std::string& how) {
  while (how == "loop" && left_behind == 0) {
  }
  if (how == "recursion") left_behind = descend(0);
  while (how == "memory" && left_behind == 0) hoard = new char[1 << 20];
  if (how == "pointer") *reinterpret_cast<volatile int*>(0x7000'0000) = 1;
}

// How many earlier invocations this one can see.
std::int64_t leave_a_trace() {
  const std::int64_t earlier = left_behind;
  left_behind = earlier + 1;
  return earlier;
}

}  // namespace

struct Hostile {
  struct Args {
    std::string where, how;
    TH_FIELDS(where, how)
  };
  struct Partial {
    Count rows;
    Sum<> traces;
    TH_FIELDS(rows, traces)
  };

  static Decision handle(const Request& /*request*/, const Args& args) {
    if (args.where == "handler") misbehave(args.how);
    if (leave_a_trace() != 0) return bad_request("the handler saw an earlier invocation");
    return scan();
  }

  static void partition(const Args& args, Rows<value> rows, Partial& out) {
    if (args.where == "partition") misbehave(args.how);
    out.traces += leave_a_trace();
    for ([[maybe_unused]] auto row : rows) ++out.rows;
  }

  static Response reduce(const Args& args, const Partial& all) {
    if (args.where == "reducer") misbehave(args.how);
    return json({{"rows", all.rows}, {"traces", all.traces.value() + leave_a_trace()}});
  }
};
TH_ROUTE("POST /run", Hostile);
