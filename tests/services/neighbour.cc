// A bad neighbour to order: it holds memory, loops, or answers at length. Without orders it is cheap.

#include <tallyhost/service.h>

#include <cstring>

using namespace tallyhost;

namespace {

constexpr Column<"numbers.value", std::int64_t> value;

volatile std::int64_t turns = 0;

}  // namespace

struct Neighbour {
  struct Args {
    std::optional<std::string> where;  // "handler", "partition" or "reducer".
    Int<0, 1 << 30> hold_mib = 0;
    std::optional<bool> loop;
    Int<0, 1 << 30> answer_bytes = 0;
    Int<0, 1 << 30> seed = 0;
    Int<0, 1 << 20> partial_kib = 0;  // Of each partition.
    TH_FIELDS(where, hold_mib, loop, answer_bytes, seed, partial_kib)
  };
  struct Partial {
    Count rows;
    List<std::string> padding;
    TH_FIELDS(rows, padding)
  };

  static constexpr Budget budget{.call_bytes = 64 << 20};

  static void misbehave(const Args& args, std::string_view here) {
    if (args.where != here) return;
    volatile char* const held = new char[static_cast<std::size_t>(args.hold_mib) * 1024 * 1024];
    for (std::int64_t at = 0; at < std::int64_t{args.hold_mib} << 20; at += 4096) held[at] = 1;
    while (args.loop == true) turns = turns + 1;
  }

  static Decision handle(const Request& /*request*/, const Args& args) {
    misbehave(args, "handler");
    return scan();
  }

  static void partition(const Args& args, Rows<value> rows, Partial& out) {
    misbehave(args, "partition");
    for ([[maybe_unused]] auto row : rows) ++out.rows;
    for (std::int64_t kib = 0; kib < args.partial_kib; ++kib) out.padding.push_back(std::string(1024, 'x'));
  }

  // A long answer is the numbers of Knuth's generator for MMIX, which do not compress.
  static Response reduce(const Args& args, const Partial& all) {
    misbehave(args, "reducer");
    if (args.answer_bytes == 0) return json({{"rows", all.rows}});
    const auto size = static_cast<std::size_t>(args.answer_bytes);
    std::string body(size + sizeof(std::uint64_t), '\0');
    auto state = static_cast<std::uint64_t>(args.seed);
    for (std::size_t at = 0; at < size; at += sizeof state) {
      state = state * 6364136223846793005U + 1442695040888963407U;
      std::memcpy(&body[at], &state, sizeof state);
    }
    body.resize(size);
    return {200, "application/octet-stream", std::move(body)};
  }
};
TH_ROUTE("POST /run", Neighbour);
