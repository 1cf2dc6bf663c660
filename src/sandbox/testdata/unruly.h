#pragma once

#include <cstring>
#include <fstream>
#include <iterator>

#include "base/check.h"
#include "sandbox/program.h"

// The host's side of unruly.c.
namespace th::unruly {

inline constexpr Allowance kAllowance{
    .budget = {.rows = 1'000'000, .cpu_ms = 60'000, .memory_bytes = 64_MiB, .partial_bytes = 1000}, .time_left = 1h};

inline Bytes native_code() {
  std::ifstream file(TH_UNRULY_NATIVE, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

inline std::shared_ptr<const Program> load() {
  auto program = Program::load(native_code());
  TH_CHECK(program.has_value());
  return *program;
}

inline Bytes order(char letter, std::uint32_t number = 0) {
  return letter + Bytes(reinterpret_cast<const char*>(&number), sizeof(number));
}

// Partitions of `chunks` chunks, each with the values 1 to 10.
class Rows : public RowSource {
 public:
  explicit Rows(unsigned partitions = 1, unsigned chunks = 1) : partitions_left_(partitions), chunks_(chunks) {}

  Result<bool> next_partition() override {
    if (partitions_left_ == 0) return false;
    --partitions_left_;
    chunks_left_ = chunks_;
    return true;
  }

  Result<std::uint32_t> next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) override {
    if (chunks_left_ == 0) return 0;
    --chunks_left_;
    for (std::uint64_t value = 1; value <= 10; ++value) std::memcpy(&buffer[(value - 1) * 8], &value, 8);
    return 10;
  }

 private:
  unsigned partitions_left_;
  unsigned chunks_;
  unsigned chunks_left_ = 0;
};

}  // namespace th::unruly
