#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "base/memory_account.h"
#include "base/result.h"
#include "tallyhost/abi/messages.h"
#include "tallyhost/abi/partial.h"

// Pure values and state machines: each object is used by one thread at a time, unless it says otherwise.
// A cap gives Code::budget. A partial that is malformed, or laid out unlike its siblings, gives Code::failed.
namespace th {

class HeldTallies;
struct Labelling;
class MergedTallies;
class RunningTally;
class Tallies;

// The tallies that a host has not told whole, kept for later rounds. Safe from any thread.
class KeptTallies {
 public:
  KeptTallies(std::shared_ptr<const Tallies> tallies, std::shared_ptr<const HeldTallies> held)
      : tallies_(std::move(tallies)), held_(std::move(held)) {}

  const std::shared_ptr<const Tallies>& listed() const { return tallies_; }
  Result<Bytes> answer(std::string_view question) const;
  std::uint64_t size_bytes() const;

 private:
  const std::shared_ptr<const Tallies> tallies_;
  const std::shared_ptr<const HeldTallies> held_;
};

struct Disclosure {
  Bytes reply;
  std::shared_ptr<const KeptTallies> kept;  // Null if no later round can need it.
};

// What a plan asks of tallies that have no abi::Rank.
struct Declared {
  std::span<const abi::Ordering> orderings;
  const std::vector<Labelling>* labellings = nullptr;
  // By position, if the tallies with an ordering or labels have no rows in the partial, because they are here.
  const std::vector<RunningTally>* running = nullptr;

  bool any() const { return !orderings.empty() || (labellings != nullptr && !labellings->empty()); }
  const abi::Ordering* ordering_of(std::uint32_t position) const;
  const Labelling* labelling_of(std::uint32_t position) const;
  // Such a tally never leaves a host whole.
  bool stays(std::uint32_t position) const {
    return ordering_of(position) != nullptr || labelling_of(position) != nullptr;
  }
};

// As the sources of Partial::disclose(), it leaves the reply empty and keeps all tallies, for windows.h to disclose.
inline constexpr std::uint32_t kUndisclosed = UINT32_MAX;

// A host's merge of the partials that guests output for one call. Order and grouping never change the outcome.
class Partial {
 public:
  // Holds nothing, and merges with anything.
  Partial();
  // The tallies have been checked against the call's budget.
  explicit Partial(std::shared_ptr<const Tallies> tallies);
  Partial(Partial&&) noexcept;
  Partial& operator=(Partial&&) noexcept;
  ~Partial();

  // `guest_output` is untrusted.
  Result<> add(Bytes guest_output, const abi::Budget& budget);
  Result<> merge(Partial other, const abi::Budget& budget);

  // What to tell the coordinator or a relay. About `sources` hosts share the plan. See Combiner::Finished::forecast.
  Result<Disclosure> disclose(std::uint32_t sources, const abi::Budget& budget, std::string_view forecast = {},
                              Declared declared = {}) &&;

 private:
  Result<std::shared_ptr<const Tallies>> freeze();
  Result<> add(std::shared_ptr<const Tallies> tallies, const abi::Budget& budget);
  Result<> cover(std::uint64_t size_bytes);

  // At most one is set. A lone output is used as it came.
  std::shared_ptr<const Tallies> only_;
  std::unique_ptr<MergedTallies> merged_;
  std::unique_ptr<MemoryAccount::Lease> lease_;  // For either. Null while they are small.
};

// The coordinator's side: merges the replies that the gate accepted, and leads top-K rounds until the result is exact.
class Combiner {
 public:
  struct Finished {
    Bytes partial;  // As abi::Reduction takes it.
    // Which keys lead, if any are known to. Given to all the hosts, relays and the Combiner of a similar call, it
    // usually saves the later rounds. A wrong one cannot change the partial.
    Bytes forecast;
    // If buckets of sketches had to be opened: a forecast whose focus does that at once, for a call over nearly the
    // same rows. For other rows it may cost a scan.
    Bytes guess = {};
  };
  // What the coordinator knows beside the replies.
  struct Context {
    std::uint64_t rows;  // That matched on all hosts.
    bool is_guess;       // The forecast's focus comes from an earlier call, and not from an earlier run of this one.
  };
  // Put each question to the KeptTallies or Merger behind that reply, and pass the answers to resume() in the same
  // order.
  struct Round {
    struct Question {
      std::uint32_t reply;
      Bytes bytes;
    };
    std::vector<Question> questions;
    std::uint64_t most_bytes = 0;  // Once some answers come to more, resume() takes the others as empty.
  };
  // For rankings that no bound proves, and large tallies. For each slice, some host puts its question to every
  // KeptTallies and runs merge_slice() on the answers. Pass the outputs to resume() in order.
  struct Shuffle {
    std::vector<Bytes> slices;
    std::uint64_t most_bytes = 0;  // Once some outputs come to more, resume() takes the others as empty.
  };
  using Step = std::variant<Finished, Round, Shuffle>;

  // The first replies must fit budget.call_bytes, and so must the partial for the reducer. All else depends on who
  // leads what, and so never fails a call: a proof that outgrows the cap gives way to a shuffle, and the answers of
  // shuffles, local tops and labels are merged a few at a time.
  explicit Combiner(const abi::Budget& budget);
  Combiner(Combiner&&) noexcept;
  Combiner& operator=(Combiner&&) noexcept;
  ~Combiner();

  Result<Step> start(std::span<const std::string_view> replies, std::string_view forecast = {},
                     Context context = {.rows = UINT64_MAX, .is_guess = false});
  Result<Step> resume(std::span<const Bytes> answers);
  // In place of resume(), if a question or a slice has failed. Gives the error back unless another step may fit.
  Result<Step> fall_back(Error error);
  // After it has failed for a cap: whether it is known that no other set of replies for the same rows would fit.
  bool can_never_fit() const;
  // After it has failed: if that is because sketches prove no top, the forecast under which to run the plan again.
  // That happens at most three times in a row.
  const std::optional<Bytes>& next_forecast() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

Result<Bytes> merge_slice(std::string_view question, std::span<const Bytes> answers, const abi::Budget& budget);

}  // namespace th
