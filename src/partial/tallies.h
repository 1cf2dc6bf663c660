#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "tallyhost/abi/messages.h"
#include "tallyhost/abi/partial.h"

// Reading, ranking and rewriting the tallies of an encoded partial, in place.
namespace th {

using abi::Int128;
using TallyRows = std::vector<std::uint32_t>;

struct AppendTo {
  Bytes* out;
  void operator()(std::string_view bytes) const { out->append(bytes); }
};
using TallyWriter = abi::PartialWriter<AppendTo>;

// The views point into `bytes`.
Result<std::vector<abi::TallyView>> read_tallies(std::string_view bytes);

// A checked partial that owns its bytes. Immutable and safe from any thread.
class Tallies {
 public:
  static Result<std::shared_ptr<const Tallies>> read(Bytes bytes);

  std::span<const abi::TallyView> views() const { return views_; }
  const Bytes& bytes() const { return bytes_; }

 private:
  Bytes bytes_;
  std::vector<abi::TallyView> views_;
};

// What tallies count against a budget. It does not depend on how they are encoded, or on the order of merges.
struct Footprint {
  std::uint64_t keys = 0;
  std::uint64_t bytes = 0;

  static constexpr std::uint64_t kKeyBytes = 8;
  static constexpr std::uint64_t kValueBytes = 16;
  static constexpr std::uint64_t kEntryBytes = 32;

  static Footprint of(std::span<const abi::TallyView> tallies);
  Result<> check(const abi::Budget& budget) const;
};

// The encoded size of an average key with its values.
std::uint64_t bytes_per_key(const abi::TallyView& tally);

// The rows with the `count` highest values in the first column, best first. Ties go to the smaller key.
TallyRows best_rows(const abi::TallyView& tally, std::size_t count);
// The rows that a reducer needs, in order of key.
TallyRows final_rows(const abi::TallyView& tally);
TallyRows all_rows(const abi::TallyView& tally);

void write_rows(TallyWriter& out, const abi::TallyView& tally, std::span<const std::uint32_t> rows);

// A partial of the rows that `choose` gives for each tally.
template <class Choose>
Bytes rewrite(std::span<const abi::TallyView> tallies, Choose choose) {
  Bytes bytes;
  if (tallies.empty()) return bytes;
  TallyWriter out(tallies.size(), {&bytes});
  for (const abi::TallyView& tally : tallies) write_rows(out, tally, choose(tally));
  return bytes;
}

}  // namespace th
