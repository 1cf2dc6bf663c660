// Arithmetic that loses a value, and reads outside a container. `how` picks one, and `n` keeps it from the optimiser.

#include <tallyhost/service.h>

#include <cctype>
#include <numeric>

using namespace tallyhost;

// With its vectorisers on, clang 19 shifts in the bits that the casts drop.
[[gnu::noinline]] std::int64_t sum_of_shifts(const std::vector<std::int64_t>& packed,
                                             const std::vector<std::int64_t>& ages) {
  std::array<std::uint8_t, 64> scores{};
  const std::int64_t* const values = packed.data();
  const std::int64_t* const counts = ages.data();
  std::uint8_t* const out = scores.data();
  for (std::size_t i = 0; i < packed.size(); ++i) {
    out[i] = static_cast<std::uint8_t>(values[i]) >> (static_cast<std::uint8_t>(counts[i]) & 7);
  }
  return std::accumulate(scores.begin(), scores.end(), std::int64_t{0});
}

struct Checked {
  struct Args {
    std::string how;
    std::int64_t n = 0;
    TH_FIELDS(how, n)
  };

  // NOLINTBEGIN
  static Response handle(const Request& /*request*/, const Args& args) {
    const std::vector<std::int64_t> list{args.n};
    const auto index = exact_cast<std::size_t>(args.n);
    if (args.how == "long") {
      long total = 0;
      total += args.n;
      return json(total);
    }
    if (args.how == "accumulate") return json(std::accumulate(list.begin(), list.end(), 0));
    if (args.how == "product") return json(args.n * args.n * args.n);
    if (args.how == "lround") return json(std::lround(static_cast<double>(args.n)));
    if (args.how == "cast") return json(static_cast<int>(static_cast<double>(args.n)));
    if (args.how == "vector") return json(list[index - 1]);
    if (args.how == "array") return json(std::array{0, 1}[index]);
    if (args.how == "optional") return json(*(args.n == 1 ? std::optional(1) : std::nullopt));
    if (args.how == "shifts") return json(sum_of_shifts(std::vector(64, args.n), std::vector(64, args.n)));
    std::string text = args.how;
    std::ranges::transform(text, text.begin(), [](unsigned char byte) { return std::toupper(byte); });
    return json(text);
  }
  // NOLINTEND
};
TH_ROUTE("POST /checked", Checked);

// What measures give is used as the std::optional that it is.
struct Optionals {
  using Args = NoArgs;
  static Response handle(const Request& /*request*/, const Args& /*args*/) {
    const Max<> nothing;
    Max<> most;
    most += 5;
    const auto none = nothing.value();
    auto five = most.value();
    const std::optional<std::int64_t> absent = none;
    five = std::optional<std::int64_t>(true ? five : std::nullopt);
    return json(std::array{none == nothing.value(), none == absent, absent == none, (none < five), (five > absent),
                           five == 5, none == std::nullopt, std::nullopt != five, five != none, 4 < five, five >= 5,
                           std::optional(5) >= five, std::tuple(none, 1) < std::tuple(five, 0),
                           std::max(none, five).value_or(0) == 5});
  }
};
TH_ROUTE("POST /optionals", Optionals);

template <char Letter>
struct Says {
  struct Args {
    std::optional<Slug> name;
    TH_FIELDS(name)
  };
  static Response handle(const Request& /*request*/, const Args& /*args*/) { return json(std::string{Letter}); }
};
TH_ROUTE("POST /shops/{name}", Says<'n'>);
TH_ROUTE("POST /shops/top", Says<'t'>);
