#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <span>

#include "base/hash.h"
#include "base/result.h"
#include "sandbox/columns.h"
#include "tallyhost/abi/messages.h"

namespace th {

// The reason why Program::load() refuses native code that must be compiled again from its module.
inline constexpr const char* kOtherNativeFormat = "other_native_format";
// The reason why it refuses a program for which the loaded ones leave no room.
inline constexpr const char* kServiceMemory = "service_memory";

// Feeds th_partition. An error ends the invocation and is returned from it unchanged.
class RowSource {
 public:
  virtual ~RowSource() = default;
  virtual Result<bool> next_partition() = 0;
  // `input` is one of the stage's, and `buffer` is aligned and large enough.
  virtual Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) = 0;
  // Whether this value of the input's partition column belongs to the current partition. It is untrusted, and may be of
  // another type than the column. A source of more than one partition overrides this.
  virtual bool owns(std::uint32_t /*input*/, std::variant<std::int64_t, std::string_view> /*key*/) const {
    return true;
  }
};

// The bounds of one invocation.
struct Allowance {
  abi::Budget budget;  // With no zeros. cpu_ms includes the RowSource's time; it and rows restart each partition.
  Duration time_left;  // After this the invocation ends with Code::deadline, once it has had 20 ms of CPU.
  bool logs = true;    // Otherwise the guest's log lines are dropped.
  // If given, it outlives the invocation. Once another thread sets it, the invocation ends with Code::deadline.
  const std::atomic<bool>* withdrawn = nullptr;

  // With no more CPU than this.
  Allowance cut_to(Duration cpu) const {
    Allowance cut = *this;
    cut.budget.cpu_ms = std::min<std::uint64_t>(budget.cpu_ms, cpu / 1ms);
    return cut;
  }
};

// Whether an invocation that failed under a cut allowance might succeed with the whole one, or at a better time.
bool deserves_more(const Error& error);

// A service that is deployed already gets more room than a new one. It may date from a release without a cap, or the
// node may have had more memory.
enum class Tenure : std::uint8_t { offered, deployed };

// The functions of a call: a compiled artifact that is loaded into this process, or the plan of a query.
// Safe from any thread; each call blocks and gets a fresh instance.
// A cap gives Code::budget. A trap gives Code::failed with reason "function_trapped" and names the function.
class Program {
 public:
  // `native` is what Compiler::compile() made. Reads and checks the manifest. A fault of the service gives
  // Code::bad_request. Loads of the same bytes in one process share one Program. The code and initial memory of all
  // that are loaded may take a quarter of the process's memory, or half for one that is deployed. One more gives
  // Code::budget, or Code::unavailable if it will fit once the programs of `leaving` are unloaded.
  static Result<std::shared_ptr<const Program>> load(std::string_view native, Tenure tenure = Tenure::offered,
                                                     std::span<const std::weak_ptr<const Program>> leaving = {});
  virtual ~Program() = default;

  virtual const abi::Manifest& manifest() const = 0;
  // Whether the C++ SDK built it before a wrong answer was mended there.
  virtual bool needs_rebuild() const = 0;

  // A returned plan has a stage of the manifest and one filter list for each of its inputs. A returned response has
  // a status and content type that are safe to send.
  virtual Result<abi::Decision> handle(std::uint32_t route, const abi::Request& request,
                                       const Allowance& allowance) const = 0;
  virtual Result<abi::Decision> reduce(std::uint32_t stage, const abi::Reduction& input,
                                       const Allowance& allowance) const = 0;
  virtual Result<Bytes> run_partitions(std::uint32_t stage, std::string_view args, RowSource& rows,
                                       const Allowance& allowance) const = 0;
  // Runs a `row` or `key` stage over all that `source` has. `sink` gets everything that a chunk's rows emit before the
  // source is asked for anything more. The time of both counts as the function's, and neither may run a guest.
  virtual Result<> run_shaped(std::uint32_t stage, std::string_view args, ColumnSource& source, EmitSink& sink,
                              const Allowance& allowance) const = 0;
  // The same, with chunks that `rows` writes into buffers of the sandbox's own.
  Result<> run_shaped(std::uint32_t stage, std::string_view args, RowSource& rows, EmitSink& sink,
                      const Allowance& allowance) const;

  // For a `row` stage. Where two digests are equal, also of different programs, the functions emit the same for every
  // row and fail on the same rows. It covers the stage's inputs and tallies, and of the code, the memory and the
  // arguments only what the function can reach, or all of them where the compiler could not tell.
  virtual Result<Digest> row_digest(std::uint32_t stage, std::string_view args, const Allowance& allowance) const = 0;

  // Frees the pooled instances that have been idle since the last trim.
  virtual void trim() const = 0;
};

}  // namespace th
