#include "sandbox/invocation.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/codec.h"
#include "sandbox/guest_log.h"
#include "tallyhost/abi/chunk.h"
#include "tallyhost/abi/shapes.h"

namespace th {
namespace {

constexpr std::size_t kNamedFrames = 3;
constexpr std::size_t kWalkedFrames = 16;
constexpr std::size_t kSavedRegisterBytes = 5 * sizeof(std::uintptr_t);
// An access this close below the stack is reported as its overflow, and a lower one as a null pointer.
constexpr std::size_t kLargestFrameBytes = kReservedGuard.size_bytes / 4;
// An idle instance holds its arguments, within the overhead that its pool counts for it.
constexpr std::size_t kMostPreparedArgumentBytes = 64_KiB;
constexpr std::uint64_t kLongestCpuMs = 3'600'000;
constexpr std::string_view kStackOverflow =
    "the stack of 64 KiB overflowed: keep large arrays in a std::vector, and recursion shallow";

std::string_view describe(ThTrap trap) {
  switch (trap) {
    case TH_TRAP_OOB:
      return "memory access out of bounds";
    case TH_TRAP_INT_OVERFLOW:
      return "integer overflow";
    case TH_TRAP_DIV_BY_ZERO:
      return "integer division by zero";
    case TH_TRAP_INVALID_CONVERSION:
      return "conversion of NaN to an integer";
    case TH_TRAP_UNREACHABLE:
      return "an index out of range, an empty optional, or other unreachable code reached";
    case TH_TRAP_CALL_INDIRECT:
      return "call through a bad function pointer";
    case TH_TRAP_EXHAUSTION:
      return "call stack exhausted";
    case TH_TRAP_ONLY_IN_TURN:
      return "a Row, a Group or their Partial was used outside row() and key()";
    case TH_TRAP_NOT_IN_TURN:
      return "row() or key() called an import that is for other functions";
    case TH_TRAP_BAD_CELL:
      return "a cell was read that the current row does not have, or as another type, or without a current row";
    case TH_TRAP_BAD_EMIT:
      return "a key or value was emitted that does not fit the stage's tallies";
    default:
      return "unknown trap";
  }
}

std::unexpected<Error> broken() {
  return fail(Code::unavailable, kNoMemory, "the node cannot open a page of an instance's memory");
}

}  // namespace

Invocation::Invocation(const NativeCode& code, Instance& instance, const Allowance& allowance)
    : code_(code),
      instance_(instance),
      budget_(allowance.budget),
      logs_(allowance.logs),
      watch_(code.module(), instance, std::chrono::milliseconds(std::min(budget_.cpu_ms, kLongestCpuMs)),
             allowance.time_left, allowance.withdrawn) {
  instance.control() = {};
}

void Invocation::feed(const abi::Stage& stage, RowSource& rows) {
  stage_ = &stage;
  rows_ = &rows;
}

Result<Bytes> Invocation::run(ThEntry entry) {
  awaits_initial_memory_ = entry == TH_INITIALIZE;
  std::ignore = TH_TRY(call(entry));
  return std::move(output_);
}

Result<Bytes> Invocation::run(ThEntry entry, std::uint32_t index, std::string_view input) {
  std::ignore = TH_TRY(call_with(entry, index, input));
  return std::move(output_);
}

Result<> Invocation::prepare_turns(const abi::Stage& stage, std::uint32_t number, std::string_view args,
                                   ThTurns& turns) {
  std::uint64_t scratch = 0;
  if (const auto prepared = instance_.take_prepared()) {
    TH_CHECK(prepared->args == args);
    std::tie(scratch, turns.word, turns.frozen_word) =
        std::tie(prepared->scratch, prepared->word, prepared->frozen_word);
  } else {
    turns.word = TH_TRY(call_with(TH_PREPARE, number, args));
    if (turns.word != 0) {
      std::memcpy(&turns.frozen_word, TH_TRY(writable_bytes(turns.word, sizeof turns.word)).data(), sizeof turns.word);
    }
    instance_.wipe_past_end();
    scratch = instance_.size_bytes() + abi::kScratchStackBytes;
  }
  stage_ = &stage;
  turns_ = &turns;
  TH_TRY(grow(scratch + abi::kScratchHeapBytes));
  turns.scratch = static_cast<std::uint32_t>(scratch);
  return {};
}

std::optional<std::string_view> Invocation::frozen_bytes(ThRead read) const {
  const std::uint64_t end = std::uint64_t{read.address} + read.size_bytes;
  if (read.address < instance_.guard().size_bytes || end > turns_->scratch - abi::kScratchStackBytes)
    return std::nullopt;
  return std::string_view(reinterpret_cast<const char*>(instance_.memory()) + read.address, read.size_bytes);
}

Result<> Invocation::run_loop(std::uint32_t loop, TurnHost& host) {
  turn_host_ = &host;
  std::ignore = TH_TRY(call(TH_LOOP, loop, static_cast<std::uint32_t>(instance_.size_bytes() / TH_PAGE_BYTES)));
  return {};
}

void Invocation::end_turns(std::string_view args) {
  instance_.note_zeros_from(turns_->scratch - abi::kScratchStackBytes);
  // Only a reset gives back memory that turns have reserved.
  if (instance_.size_bytes() == turns_->scratch + abi::kScratchHeapBytes && args.size() <= kMostPreparedArgumentBytes)
    instance_.keep_prepared({Bytes(args), turns_->scratch, turns_->word, turns_->frozen_word});
}

void Invocation::begin_partition() {
  partition_rows_ = 0;
  watch_.restart_cpu_limit();
}

Result<> Invocation::count_rows(std::uint32_t rows) {
  partition_rows_ += rows;
  if (partition_rows_ > budget_.rows) {
    return fail(Code::budget, "rows", "more than {} rows of one partition match", budget_.rows);
  }
  return {};
}

Result<std::uint32_t> Invocation::call_with(ThEntry entry, std::uint32_t index, std::string_view input) {
  TH_TRY(grow(instance_.size_bytes()));  // The image may already be over this budget.
  if (input.size() > std::min<std::uint64_t>(budget_.memory_bytes, UINT32_MAX)) {
    return fail(Code::budget, "memory", "an input of {} bytes exceeds the memory limit of {} bytes", input.size(),
                budget_.memory_bytes);
  }
  const auto size = static_cast<std::uint32_t>(input.size());
  const std::uint32_t address = TH_TRY(allocate(size));
  std::ranges::copy(std::as_bytes(std::span(input)), TH_TRY(writable_bytes(address, size)).begin());
  return call(entry, index, address, size);
}

Result<std::uint32_t> Invocation::call(ThEntry entry, std::uint32_t a, std::uint32_t b, std::uint32_t c) {
  ThControl& control = instance_.control();
  control = {.what = entry, .args = {a, b, c}, .turns = turns_};
  code_.module().start(&control);
  while (watch_.stop() == Stop::none) {
    if (control.what == TH_RETURNED) return control.args[0];
    control.args[0] = TH_TRY(serve(control));
    if (watch_.stop() == Stop::none) code_.module().resume(&control);
  }
  return stopped();
}

Result<std::uint32_t> Invocation::serve(const ThControl& request) {
  const auto [a, b, c] = request.args;
  switch (request.what) {
    case TH_GROW:
      TH_TRY(grow(std::uint64_t{a} * TH_PAGE_BYTES));
      return 0;
    case TH_OUTPUT:
      TH_TRY(append_output(TH_TRY(guest_text(a, b))));
      return 0;
    case TH_NEXT_PARTITION:
      return TH_TRY(next_partition()) ? 1 : 0;
    case TH_NEXT_CHUNK:
      return next_chunk(a, b, c);
    case TH_OFFER_ROWS:
      return 0;  // Modules of versions 2 and 3 import it, and no offer is taken.
    case TH_OWNS_INT_KEY:
      return owns(a, static_cast<std::int64_t>(std::uint64_t{c} << 32 | b));
    case TH_OWNS_TEXT_KEY:
      return owns(a, TH_TRY(guest_text(b, c)));
    case TH_TAKE_EMITTED:
      TH_TRY(turn_host_->take_emitted(a, b));
      return 0;
    case TH_NEXT_COLUMNS:
      TH_TRY(turn_host_->next_columns(a, b));
      return 0;
    case TH_ZONE_OFFSET:
      return zone_offset(TH_TRY(guest_text(a, b)), c);
    case TH_LOG:
      if (const std::string_view line = TH_TRY(guest_text(a, b)); logs_) write_guest_log(line);
      return 0;
    default:
      return guest_failure(a, TH_TRY(guest_text(b, c)));
  }
}

Result<> Invocation::grow(std::uint64_t size_bytes) {
  if (std::exchange(awaits_initial_memory_, false) && size_bytes > kReservedGuard.size_bytes) {
    instance_.set_guard(kReservedGuard);
  }
  const NullGuard& guard = instance_.guard();
  if (size_bytes - (guard.shares_stack ? 0 : guard.size_bytes) > budget_.memory_bytes ||
      (turns_ != nullptr && size_bytes > abi::kTurnAddresses)) {
    return fail(Code::budget, "memory", "the function needs more than its {} bytes of memory{}", budget_.memory_bytes,
                whereabouts());
  }
  return instance_.grow_to(size_bytes);
}

Result<> Invocation::append_output(std::string_view bytes) {
  if (output_.size() + bytes.size() > budget_.partial_bytes) {
    return fail(Code::budget, "partial_bytes", "the function's output exceeds {} bytes", budget_.partial_bytes);
  }
  TH_TRY(output_lease_.grow_to(output_.size() + bytes.size()));
  output_ += bytes;
  return {};
}

Result<bool> Invocation::next_partition() {
  if (rows_ == nullptr) return trapped("next_partition outside a per-partition function");
  if (position_ == Position::after_partitions) return false;
  if (!TH_TRY(rows_->next_partition())) {
    position_ = Position::after_partitions;
    return false;
  }
  position_ = Position::in_partition;
  begin_partition();
  return true;
}

Result<std::uint32_t> Invocation::next_chunk(std::uint32_t input, std::uint32_t address, std::uint32_t size) {
  if (position_ != Position::in_partition) return trapped("next_chunk without a current partition");
  if (input >= stage_->inputs.size()) return trapped("next_chunk for an input that the stage does not have");
  const auto columns = static_cast<std::uint32_t>(stage_->inputs[input].columns.size());
  if (address % abi::kChunkAlignment != 0 || size < abi::chunk_buffer_bytes(columns)) {
    return trapped("next_chunk with a misaligned or short buffer");
  }
  const std::uint32_t count = TH_TRY(rows_->next_chunk(input, TH_TRY(writable_bytes(address, size))));
  TH_TRY(count_rows(count));
  return count;
}

Result<std::uint32_t> Invocation::owns(std::uint32_t input, std::variant<std::int64_t, std::string_view> key) const {
  if (position_ != Position::in_partition || input >= stage_->inputs.size()) {
    return trapped("a key was looked up without a current partition, or in an input that the stage does not have");
  }
  return rows_->owns(input, key) ? 1 : 0;
}

Result<std::uint32_t> Invocation::zone_offset(std::string_view name, std::uint32_t time_address) {
  // Hosts may have other rules than each other, or than when they made a partial.
  if (stage_ != nullptr) return trapped("a time zone was used outside a handler or reducer");
  constexpr std::size_t kLongestName = 255;
  std::int64_t time_s = 0;
  std::memcpy(&time_s, TH_TRY(guest_bytes(time_address, sizeof time_s)).data(), sizeof time_s);
  if (!zone_ || zone_->name() != name) zone_ = find_system_zone(std::string(name.substr(0, kLongestName)));
  const std::int32_t offset_s = zone_ ? zone_->At(absl::FromUnixSeconds(time_s)).offset : abi::kNoZone;
  zone_rules_ = checksum(encode(zone_rules_) + encode(offset_s));
  return offset_s;
}

std::unexpected<Error> Invocation::guest_failure(std::uint32_t failure, std::string_view message) const {
  const std::string text = printable_guest_text(message);
  switch (failure) {
    case std::to_underlying(abi::Failure::memory):
      return fail(Code::budget, "memory", "{}", text);
    case std::to_underlying(abi::Failure::overflow):
      return fail(Code::budget, "overflow", "{}", text);
    case std::to_underlying(abi::Failure::keys):
      return fail(Code::budget, "keys", "{}", text);
    default:
      return trapped(text);
  }
}

Result<std::span<std::byte>> Invocation::guest_bytes(std::uint32_t address, std::uint64_t size) const {
  if (address + size > instance_.size_bytes()) return trapped("a buffer outside the instance's memory");
  if (size != 0 && instance_.guards(address)) return instance_.broken() ? broken() : trapped(describe_access(address));
  return std::span(instance_.memory() + address, size);
}

Result<std::span<std::byte>> Invocation::writable_bytes(std::uint32_t address, std::uint64_t size) {
  const std::span<std::byte> bytes = TH_TRY(guest_bytes(address, size));
  const std::size_t guarded_bytes =
      instance_.guard().size_bytes - std::min<std::size_t>(instance_.guard().size_bytes, address);
  if (guarded_bytes < size) instance_.unlock(bytes.data() + guarded_bytes, size - guarded_bytes);
  if (instance_.broken()) return broken();
  return bytes;
}

Result<std::string_view> Invocation::guest_text(std::uint32_t address, std::uint32_t size) const {
  return std::string_view(reinterpret_cast<const char*>(TH_TRY(guest_bytes(address, size)).data()), size);
}

std::unexpected<Error> Invocation::stopped() const {
  if (instance_.broken()) return broken();
  if (watch_.stop() == Stop::trap) {
    if (turns_ != nullptr) return trapped_in_turn(watch_.trap());
    return trapped(watch_.trap() == TH_TRAP_OOB ? describe_access(watch_.fault_offset()) : describe(watch_.trap()));
  }
  if (watch_.stop() == Stop::cpu) {
    return fail(Code::budget, "cpu", "the function used more than its {} ms of CPU{}", budget_.cpu_ms, whereabouts());
  }
  if (watch_.stop() == Stop::withdrawn) return fail(Code::deadline, "withdrawn", "the call has ended");
  return fail(Code::deadline, "slow_function", "the deadline passed while the function ran{}", whereabouts());
}

std::unexpected<Error> Invocation::trapped_in_turn(ThTrap trap) const {
  const bool by_key = stage_->shape == abi::Shape::key;
  const std::string_view unit = by_key ? "key" : "row";
  const std::string function = fmt::format("{}::{}()", printable_guest_text(stage_->name), unit);
  switch (trap) {
    case TH_TRAP_FROZEN:
      // Only an SDK's module has a guard, and surely a stack pointer.
      if (instance_.guard().size_bytes != 0 && instance_.stack_pointer() < turns_->scratch - abi::kScratchStackBytes) {
        return trapped(kStackOverflow);
      }
      return trapped(
          fmt::format("{0} keeps no state from {1} to {1}, but wrote to a static, a global or its arguments: move a "
                      "static const to namespace scope, and use new in place of malloc; for state, use a local "
                      "variable, add to the Partial, or write {2}()",
                      function, unit, by_key ? "partition" : "key"));
    case TH_TRAP_OOB:
      if (watch_.fault_offset() < abi::kTurnAddresses) return trapped(describe_access(watch_.fault_offset()));
      return trapped(fmt::format("{}, as when {} reads, copies or assigns its Partial, but can only add to it",
                                 describe(trap), function));
    case TH_TRAP_MANY_EMITS:
      return fail(Code::budget, "keys", "{} added more than {} keys and values for one row", function,
                  abi::kMaxRowEmits);
    case TH_TRAP_LONG_KEY:
      return fail(Code::budget, "partial_bytes", "{} made a key or an item of more than {} bytes", function,
                  abi::kMaxEntryKeyBytes);
    case TH_TRAP_BAD_ROWS:
      return fail(Code::internal, "bad_rows", "the keys for {} were out of order or too long", function);
    default:
      return trapped(describe(trap));
  }
}

// Names the likely mistake behind an access to this offset of the memory.
std::string_view Invocation::describe_access(std::size_t offset) const {
  const NullGuard& guard = instance_.guard();
  const std::uint32_t stack = guard.size_bytes != 0 ? instance_.stack_pointer() : 0;
  // Below a shared guard the stack wraps around to the highest addresses.
  const bool overflowed = guard.shares_stack
                              ? stack > kSdkStackBytes
                              : offset < guard.size_bytes && offset >= guard.size_bytes - kLargestFrameBytes;
  if (overflowed) return kStackOverflow;
  if (offset < guard.size_bytes)
    return "a read or write through a null pointer, such as find() gives for an absent key";
  return describe(TH_TRAP_OOB);
}

std::unexpected<Error> Invocation::trapped(std::string_view cause) const {
  return fail(Code::failed, "function_trapped", "{}{}", cause, whereabouts());
}

// The innermost guest functions, from the chain of frame records on the guest's stack.
std::string Invocation::whereabouts() const {
  std::vector<std::string_view> names;
  const auto note = [&](std::uintptr_t address) {
    const std::string_view name = code_.function_at(address);
    if (!name.empty() && (names.empty() || names.back() != name)) names.push_back(name);
  };
  note(watch_.instruction());
  // A function that is just being entered or left has no record, and its return address is on top of the stack.
  if (watch_.instruction() != 0 && instance_.holds_frame(watch_.stack())) {
    const auto* top = reinterpret_cast<const std::uintptr_t*>(watch_.stack());  // NOLINT(performance-no-int-to-ptr)
    for (const std::uintptr_t word : std::span(top, 2)) {
      if (!names.empty() && code_.callee_before(word) == names.front()) note(word - 1);
    }
  }
  std::uintptr_t frame =
      watch_.instruction() != 0 ? watch_.frame() : instance_.control().guest_stack + kSavedRegisterBytes;
  for (std::size_t i = 0; i < kWalkedFrames && names.size() < kNamedFrames && instance_.holds_frame(frame); ++i) {
    const auto* record = reinterpret_cast<const std::uintptr_t*>(frame);  // NOLINT(performance-no-int-to-ptr)
    note(record[1] - 1);
    frame = record[0];
  }
  std::string text;
  for (const std::string_view name : names) text += fmt::format(", {} {}", text.empty() ? "in" : "called from", name);
  return text;
}

}  // namespace th
