#pragma once

#include <span>

#include "sandbox/instance.h"
#include "sandbox/native_code.h"
#include "sandbox/native_turns.h"
#include "sandbox/program.h"
#include "sandbox/time_zones.h"
#include "sandbox/watch.h"

namespace th {

// What a compiled loop asks for. `slots` are in use by the turn that is under way.
class TurnHost {
 public:
  virtual ~TurnHost() = default;
  virtual Result<> take_emitted(std::uint32_t slots, std::uint32_t key_bytes) = 0;
  virtual Result<> next_columns(std::uint32_t slots, std::uint32_t input) = 0;
};

// One use of an instance: calls the guest's exports, serves its imports and holds it to its allowance.
// Nothing that the guest passes is trusted. Lives on one thread, after Watch::prepare_thread().
class Invocation {
 public:
  Invocation(const NativeCode& code, Instance& instance, const Allowance& allowance);

  // Lets the guest pull rows.
  void feed(const abi::Stage& stage, RowSource& rows);
  // Runs an export to its end and returns its output. After an error, the instance must be reset.
  Result<Bytes> run(ThEntry entry);
  Result<Bytes> run(ThEntry entry, std::uint32_t index, std::string_view input);
  // Calls th_alloc.
  Result<std::uint32_t> allocate(std::uint32_t size_bytes) { return call(TH_ALLOC, size_bytes); }

  // Calls th_prepare unless the instance is prepared, freezes the memory and opens the scratch. Only loops may run
  // afterwards.
  Result<> prepare_turns(const abi::Stage& stage, std::uint32_t number, std::string_view args, ThTurns& turns);
  // After that. Nothing unless all these bytes lie in the frozen memory.
  std::optional<std::string_view> frozen_bytes(ThRead read) const;
  // `loop` is a place in tallyhost_loops.
  Result<> run_loop(std::uint32_t loop, TurnHost& host);
  // After the last loop, if none failed.
  void end_turns(std::string_view args);

  // A hash of the time zones' offsets that the guest has been told, which are all that it can know of this machine.
  std::uint64_t zone_rules() const { return zone_rules_; }

  // Restarts the caps on rows and CPU.
  void begin_partition();
  Result<> count_rows(std::uint32_t rows);

 private:
  Result<std::uint32_t> call_with(ThEntry entry, std::uint32_t index, std::string_view input);
  Result<std::uint32_t> call(ThEntry entry, std::uint32_t a = 0, std::uint32_t b = 0, std::uint32_t c = 0);
  Result<std::uint32_t> serve(const ThControl& request);
  Result<> grow(std::uint64_t size_bytes);
  Result<> append_output(std::string_view bytes);
  Result<bool> next_partition();
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::uint32_t address, std::uint32_t size);
  Result<std::uint32_t> owns(std::uint32_t input, std::variant<std::int64_t, std::string_view> key) const;
  Result<std::uint32_t> zone_offset(std::string_view name, std::uint32_t time_address);
  std::unexpected<Error> guest_failure(std::uint32_t failure, std::string_view message) const;

  Result<std::span<std::byte>> guest_bytes(std::uint32_t address, std::uint64_t size) const;
  Result<std::span<std::byte>> writable_bytes(std::uint32_t address, std::uint64_t size);
  Result<std::string_view> guest_text(std::uint32_t address, std::uint32_t size) const;
  std::unexpected<Error> stopped() const;
  std::unexpected<Error> trapped_in_turn(ThTrap trap) const;
  std::string_view describe_access(std::size_t offset) const;
  std::unexpected<Error> trapped(std::string_view cause) const;
  std::string whereabouts() const;

  const NativeCode& code_;
  Instance& instance_;
  const abi::Budget& budget_;
  bool logs_;
  Watch watch_;
  MemoryAccount::Lease output_lease_;
  Bytes output_;
  const abi::Stage* stage_ = nullptr;
  RowSource* rows_ = nullptr;
  ThTurns* turns_ = nullptr;
  TurnHost* turn_host_ = nullptr;
  enum class Position : std::uint8_t { before_partitions, in_partition, after_partitions };
  Position position_ = Position::before_partitions;
  std::uint64_t partition_rows_ = 0;
  std::optional<absl::TimeZone> zone_;  // The last that the guest named.
  std::uint64_t zone_rules_ = 0;
  bool awaits_initial_memory_ = false;  // The next growth is to the size that the module declares.
};

}  // namespace th
