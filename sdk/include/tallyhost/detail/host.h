#pragma once

// The runtime's side of abi/messages.h. A native build, such as a unit test, defines these functions itself.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "tallyhost/abi/chunk.h"
#include "tallyhost/abi/messages.h"

#ifdef __wasm__
#define TH_IMPORT(name) __attribute__((import_module("tallyhost"), import_name(name)))
#else
#define TH_IMPORT(name)
#endif

namespace tallyhost::host {

TH_IMPORT("output") void output(const char* data, std::uint32_t size);
TH_IMPORT("next_partition") std::uint32_t next_partition();
TH_IMPORT("next_chunk") std::uint32_t next_chunk(std::uint32_t input, void* buffer, std::uint32_t size);
TH_IMPORT("owns_int_key") std::uint32_t owns_int_key(std::uint32_t input, std::int64_t key);
TH_IMPORT("owns_text_key") std::uint32_t owns_text_key(std::uint32_t input, const char* key, std::uint32_t size);
TH_IMPORT("zone_offset") std::int32_t zone_offset(const char* name, std::uint32_t size, const std::int64_t* time_s);
TH_IMPORT("log") void log(const char* data, std::uint32_t size);
[[noreturn]] TH_IMPORT("fail") void fail(std::uint32_t failure, const char* data, std::uint32_t size);

}  // namespace tallyhost::host

namespace tallyhost {

// Ends the call without a result. The caller sees the message.
[[noreturn]] inline void fail(std::string_view message, abi::Failure failure = abi::Failure::trap) {
  host::fail(static_cast<std::uint32_t>(failure), message.data(), static_cast<std::uint32_t>(message.size()));
}

namespace detail {

inline void output(std::string_view bytes) { host::output(bytes.data(), static_cast<std::uint32_t>(bytes.size())); }

// Such as "Summary" and "::row()".
struct FunctionName {
  std::string_view stage;
  std::string_view function;
};
inline FunctionName running_function;

// Until the runtime calls one of the service's functions. Only a module is told so.
#ifdef __wasm__
constinit inline bool is_making_globals = true;
#else
constinit inline bool is_making_globals = false;
#endif

// `mistake` continues a sentence that begins with the name of the function that reads the rows.
[[noreturn, gnu::noinline, gnu::cold]] inline void fail_in_function(const char* mistake,
                                                                    abi::Failure failure = abi::Failure::trap) {
  fail(std::string(running_function.stage).append(running_function.function).append(" ").append(mistake), failure);
}

// Gathers short pieces of output, since each call of the runtime is a switch of stacks.
class Output {
 public:
  Output() = default;
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;
  ~Output() { flush(); }

  [[gnu::noinline]] void operator()(std::string_view bytes) {
    if (bytes.size() > held_.size() - size_) flush();
    if (bytes.size() > held_.size()) return output(bytes);
    size_ += bytes.copy(held_.data() + size_, bytes.size());
  }

  void flush() {
    if (size_ != 0) output({held_.data(), std::exchange(size_, 0)});
  }

 private:
  std::size_t size_ = 0;
  std::array<char, 1024> held_;
};

}  // namespace detail
}  // namespace tallyhost
