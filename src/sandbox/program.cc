#include "sandbox/program.h"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "base/memory_account.h"
#include "sandbox/chunk_source.h"
#include "sandbox/earlier_sdks.h"
#include "sandbox/guest_log.h"
#include "sandbox/guest_messages.h"
#include "sandbox/instance_pool.h"
#include "sandbox/invocation.h"
#include "sandbox/meter.h"
#include "sandbox/turn_run.h"

namespace th {
namespace {

// For _initialize and th_manifest. Every invocation pays for restoring the memory that the first leaves.
constexpr Allowance kLoadAllowance{.budget = {.cpu_ms = 1000, .memory_bytes = 32_MiB, .partial_bytes = 1_MiB},
                                   .time_left = 1h};

// Of one stage. Arguments that differ from call to call would fill any number, and a digest takes 3 µs to make again.
constexpr std::size_t kMostKeptDigests = 256;
constexpr std::size_t kMostKeptArgumentBytes = 1_KiB;

std::unexpected<Error> failed_to_start(const Error& error) {
  if (error.retryable()) return std::unexpected(error);
  return fail(Code::bad_request, "bad_service", "the service fails as it starts: {}", error.detail);
}

std::unexpected<Error> wrong_shape(std::uint32_t stage) {
  return fail(Code::internal, "no_such_stage", "the service's stage {} is of another shape", stage);
}

std::string_view open_memory(const Instance& instance) {
  const std::string_view all(reinterpret_cast<const char*>(instance.memory()), instance.size_bytes());
  return all.substr(std::min<std::size_t>(instance.guard().size_bytes, all.size()));
}

// A module of an SDK that reserved no guard is known by the place of its stack.
NullGuard guard_for(const Instance& initialized, bool of_sdk) {
  const bool stack_first =
      initialized.stack_pointer() == kSdkStackBytes && initialized.size_bytes() > kSdkStackBytes && of_sdk;
  return stack_first && initialized.guard().size_bytes == 0 ? kSharedGuard : initialized.guard();
}

Result<std::vector<std::uint32_t>> find_loops(const NativeCode& code, const abi::Stage& stage) {
  const bool by_key = stage.shape == abi::Shape::key;
  std::vector<std::uint32_t> loops;
  for (const std::uint32_t function : stage.functions) {
    const auto loop = code.loop_of(function, by_key);
    if (!loop) {
      return fail(Code::bad_request, "bad_manifest", R"(the stage "{}" names a function that does not call each_{}())",
                  printable_guest_text(stage.name), by_key ? "key" : "row");
    }
    loops.push_back(*loop);
  }
  return loops;
}

// The programs that are loaded in this process.
class Registry {
 public:
  std::shared_ptr<const Program> find(const Digest& hash) {
    const std::lock_guard lock(mutex_);
    const auto found = programs_.find(hash);
    return found == programs_.end() ? nullptr : found->second.program.lock();
  }

  Result<> add(const Digest& hash, const std::shared_ptr<const Program>& program, std::uint64_t size_bytes,
               Tenure tenure, std::span<const std::weak_ptr<const Program>> leaving) {
    const std::lock_guard lock(mutex_);
    std::erase_if(programs_, [](const auto& entry) { return entry.second.program.expired(); });
    std::uint64_t others_bytes = 0;
    std::uint64_t leaving_bytes = 0;
    const std::set<std::weak_ptr<const Program>, std::owner_less<>> leavers(leaving.begin(), leaving.end());
    for (const auto& [other, loaded] : programs_) {
      if (other != hash) (leavers.contains(loaded.program) ? leaving_bytes : others_bytes) += loaded.size_bytes;
    }
    const bool deployed = tenure == Tenure::deployed;
    const std::uint64_t most_bytes = MemoryAccount::of_process().bound_bytes() / (deployed ? 2 : 4);
    if (others_bytes + size_bytes > most_bytes) {
      return fail(Code::budget, kServiceMemory,
                  "the service's code and initial memory take {} bytes, live versions take {}, and all may take {}, "
                  "{} of the node's memory; remove a service, or give the nodes more",
                  size_bytes, others_bytes, most_bytes, deployed ? "half" : "a quarter");
    }
    if (others_bytes + leaving_bytes + size_bytes > most_bytes) {
      return fail(Code::unavailable, kServiceMemory,
                  "versions that are not live still take {} bytes of the memory for services; they are unloaded once "
                  "no call can need them, so try again in about a minute",
                  leaving_bytes);
    }
    programs_[hash] = {program, size_bytes};
    return {};
  }

 private:
  struct Loaded {
    std::weak_ptr<const Program> program;
    std::uint64_t size_bytes = 0;
  };

  std::mutex mutex_;
  std::map<Digest, Loaded> programs_;
};

struct Parts {
  struct StagePools {
    InstancePool partition;
    InstancePool reduce;
    std::vector<std::uint32_t> loops;  // For each of Stage::functions.
    std::mutex digests_mutex;
    std::map<Bytes, Digest, std::less<>> digests;  // By arguments.
  };

  Result<> start() {
    TH_TRY(Watch::prepare_thread());
    const auto instance = TH_TRY(Instance::create());
    {
      Invocation starting(*code, *instance, kLoadAllowance);
      if (const auto started = starting.run(TH_INITIALIZE); !started) return failed_to_start(started.error());
      zone_rules = starting.zone_rules();
    }
    const bool of_sdk = is_of_sdk(open_memory(*instance));
    image = instance->capture(code->module().globals_bytes, guard_for(*instance, of_sdk));
    const auto output = Invocation(*code, *instance, kLoadAllowance).run(TH_MANIFEST);
    if (!output) return failed_to_start(output.error());
    manifest = TH_TRY(read_manifest(*output));
    needs_rebuild = manifest.sdk_revision < abi::kSdkRevision && of_sdk;
    stages.resize(manifest.stages.size());
    for (std::size_t i = 0; i < stages.size(); ++i) stages[i].loops = TH_TRY(find_loops(*code, manifest.stages[i]));
    return start_heap(*TH_TRY(Instance::create()));
  }

  // Services that were built with an earlier SDK grow their memory for dense sums. If malloc() is first called
  // after that, it takes those pages for its heap too, and the sums become garbage. So malloc() is made to start before
  // the image is taken. A guest whose th_alloc does not grow the memory has no such heap, and keeps its image.
  Result<> start_heap(Instance& instance) {
    // More than that SDK serves without malloc(). Two of these are more than the rest of a page.
    constexpr std::uint32_t kBeyondFirstBlockBytes = 56_KiB;
    TH_TRY(instance.reset(image));
    Invocation invocation(*code, instance, kLoadAllowance);
    for (int tries = 0; tries < 2 && instance.size_bytes() == image.memory_bytes; ++tries) {
      const auto address = invocation.allocate(kBeyondFirstBlockBytes);
      if (!address) return address.error().retryable() ? std::unexpected(address.error()) : Result<>();
    }
    if (instance.size_bytes() > image.memory_bytes) image = instance.capture(code->module().globals_bytes, image.guard);
    return {};
  }

  enum class Task : std::uint8_t { no_rows, chunks, turns };

  // Calls `use` with an Invocation of an instance that is as good as fresh.
  template <class Use, class Outcome = std::invoke_result_t<Use, Invocation&>>
  Outcome with_instance(InstancePool& pool, std::string_view input, Task task, const Allowance& allowance,
                        Use use) const {
    if (allowance.time_left <= Duration::zero()) {
      return fail(Code::deadline, "slow_function", "the deadline passed before the function could start");
    }
    if (guest_meter != nullptr) guest_meter(input, task != Task::no_rows);
    TH_TRY(Watch::prepare_thread());
    auto instance = TH_TRY(pool.take(image, task == Task::turns ? std::optional(input) : std::nullopt));
    Outcome outcome = [&] {
      Invocation invocation(*code, *instance, allowance);
      return use(invocation);
    }();
    pool.give_back(std::move(instance));
    return outcome;
  }

  Result<Bytes> invoke(InstancePool& pool, ThEntry entry, std::uint32_t index, std::string_view input,
                       const Allowance& allowance, RowSource* rows = nullptr) const {
    return with_instance(pool, input, rows != nullptr ? Task::chunks : Task::no_rows, allowance,
                         [&](Invocation& invocation) {
                           if (rows != nullptr) invocation.feed(manifest.stages[index], *rows);
                           return invocation.run(entry, index, input);
                         });
  }

  // What decides the emits of a `row` stage, given its inputs and tallies.
  Result<Bytes> describe_rows(Invocation& invocation, std::uint32_t stage, std::string_view args) const {
    ThTurns turns{};
    TH_TRY(invocation.prepare_turns(manifest.stages[stage], stage, args, turns));
    Bytes everything = "all" + encode(native_hash) + encode(stage) + encode(args) + encode(zone_rules) +
                       encode(invocation.zone_rules());
    Bytes reach = "traced" + encode(turns.scratch);
    for (const std::uint32_t function : manifest.stages[stage].functions) {
      const ThTrace* const trace = code->trace_of(function);
      if (trace == nullptr) return everything;
      reach += encode(std::to_array(trace->digest));
      for (const ThRead read : std::span(trace->reads, trace->read_count)) {
        const auto bytes = invocation.frozen_bytes(read);
        if (!bytes) return everything;
        reach += *bytes;
      }
    }
    return reach;
  }

  Result<> check_ranking(std::string_view partial) const {
    return needs_rebuild && manifest.abi_version == 1 ? check_earliest_ranking(partial) : Result<>();
  }

  Result<StagePools*> pools_of(std::uint32_t stage) {
    if (stage >= stages.size()) return fail(Code::internal, "no_such_stage", "the service has no stage {}", stage);
    return &stages[stage];
  }

  Digest native_hash{};
  std::unique_ptr<NativeCode> code;
  Image image;
  std::uint64_t zone_rules = 0;  // That went into the image.
  abi::Manifest manifest;
  bool needs_rebuild = false;
  MemoryAccount::Lease resident;  // For the code and the image.
  InstancePool handlers;
  std::deque<StagePools> stages;
};

class Guest final : public Program {
 public:
  explicit Guest(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

  const abi::Manifest& manifest() const override { return parts_->manifest; }

  bool needs_rebuild() const override { return parts_->needs_rebuild; }

  Result<abi::Decision> handle(std::uint32_t route, const abi::Request& request,
                               const Allowance& allowance) const override {
    if (route >= manifest().routes.size()) {
      return fail(Code::internal, "no_such_route", "the service has no route {}", route);
    }
    const Bytes output = TH_TRY(parts_->invoke(parts_->handlers, TH_HANDLE, route, encode(request), allowance));
    return read_decision(output, manifest());
  }

  Result<abi::Decision> reduce(std::uint32_t stage, const abi::Reduction& input,
                               const Allowance& allowance) const override {
    InstancePool& pool = TH_TRY(parts_->pools_of(stage))->reduce;
    TH_TRY(parts_->check_ranking(input.partial));
    const Bytes output = TH_TRY(parts_->invoke(pool, TH_REDUCE, stage, encode(input), allowance));
    return read_decision(output, manifest());
  }

  Result<Bytes> run_partitions(std::uint32_t stage, std::string_view args, RowSource& rows,
                               const Allowance& allowance) const override {
    Parts::StagePools& pools = *TH_TRY(parts_->pools_of(stage));
    if (manifest().stages[stage].shape != abi::Shape::partition) return wrong_shape(stage);
    Bytes partial = TH_TRY(parts_->invoke(pools.partition, TH_PARTITION, stage, args, allowance, &rows));
    TH_TRY(parts_->check_ranking(partial));
    return partial;
  }

  Result<> run_shaped(std::uint32_t stage, std::string_view args, ColumnSource& source, EmitSink& sink,
                      const Allowance& allowance) const override {
    Parts::StagePools& pools = *TH_TRY(parts_->pools_of(stage));
    if (manifest().stages[stage].shape == abi::Shape::partition) return wrong_shape(stage);
    return parts_->with_instance(pools.partition, args, Parts::Task::turns, allowance, [&](Invocation& invocation) {
      return TurnRun(invocation, manifest().stages[stage], pools.loops, source, sink).run(stage, args);
    });
  }

  Result<Digest> row_digest(std::uint32_t stage, std::string_view args, const Allowance& allowance) const override {
    Parts::StagePools& pools = *TH_TRY(parts_->pools_of(stage));
    const abi::Stage& described = manifest().stages[stage];
    if (described.shape != abi::Shape::row) return wrong_shape(stage);
    std::unique_lock lock(pools.digests_mutex);
    if (const auto known = pools.digests.find(args); known != pools.digests.end()) return known->second;
    lock.unlock();
    const Bytes reach = TH_TRY(
        parts_->with_instance(pools.partition, args, Parts::Task::no_rows, allowance,
                              [&](Invocation& invocation) { return parts_->describe_rows(invocation, stage, args); }));
    const Digest digest =
        sha256(encode(manifest().abi_version) + encode(described.inputs) + encode(described.tallies) + reach);
    lock.lock();
    if (pools.digests.size() == kMostKeptDigests) pools.digests.clear();
    if (args.size() <= kMostKeptArgumentBytes) pools.digests.emplace(args, digest);
    return digest;
  }

  void trim() const override {
    parts_->handlers.trim();
    for (Parts::StagePools& pools : parts_->stages) {
      pools.partition.trim();
      pools.reduce.trim();
    }
  }

 private:
  std::unique_ptr<Parts> parts_;
};

}  // namespace

bool deserves_more(const Error& error) {
  return (error.code == Code::budget && error.reason == "cpu") || error.reason == kNoMemory;
}

Result<std::shared_ptr<const Program>> Program::load(std::string_view native, Tenure tenure,
                                                     std::span<const std::weak_ptr<const Program>> leaving) {
  static auto* const registry = new Registry;  // Never destroyed: threads may load during exit.
  const Digest hash = sha256(native);
  if (auto loaded = registry->find(hash)) return loaded;
  auto parts = std::make_unique<Parts>();
  parts->native_hash = hash;
  parts->code = TH_TRY(NativeCode::open(native));
  TH_TRY(parts->start());
  std::uint64_t size_bytes = native.size();
  for (const Image::Piece& piece : parts->image.pieces) size_bytes += piece.bytes.size();
  MemoryAccount::Lease& resident = parts->resident;
  std::shared_ptr<const Program> program = std::make_shared<Guest>(std::move(parts));
  TH_TRY(registry->add(hash, program, size_bytes, tenure, leaving));
  TH_TRY(resident.adopt(size_bytes));
  return program;
}

Result<> Program::run_shaped(std::uint32_t stage, std::string_view args, RowSource& rows, EmitSink& sink,
                             const Allowance& allowance) const {
  ChunkSource source(rows);
  return run_shaped(stage, args, source, sink, allowance);
}

}  // namespace th
