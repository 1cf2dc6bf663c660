#pragma once

// The module's exports (abi/messages.h), and what the C++ library needs so that it imports nothing from WASI.

#include <cerrno>
#include <new>

#include "tallyhost/abi/codec.h"
#include "tallyhost/detail/heap.h"
#include "tallyhost/route.h"

namespace tallyhost::detail {

inline abi::Manifest manifest() {
  abi::Manifest manifest;
  for (std::uint32_t i = 0; i < Registered<RouteEntry>::count; ++i) {
    const RouteEntry& route = Registered<RouteEntry>::at(i);
    manifest.routes.push_back(
        {std::string(route.method), std::string(route.path), route.budget, std::string(route.stage)});
  }
  for (std::uint32_t i = 0; i < Registered<StageEntry>::count; ++i) {
    Description described = Registered<StageEntry>::at(i).description();
    abi::Stage& stage = manifest.stages.emplace_back(std::move(described.stage));
    // In WebAssembly, a pointer to a function is its index in the table.
    for (const Turn turn : described.turns) {
      stage.functions.push_back(static_cast<std::uint32_t>(reinterpret_cast<std::uintptr_t>(turn)));
    }
  }
  for (std::uint32_t i = 0; i < Registered<ColumnEntry>::count; ++i) {
    const ColumnEntry& column = Registered<ColumnEntry>::at(i);
    auto table = std::ranges::find(manifest.tables, column.table, &abi::TableUse::name);
    if (table == manifest.tables.end()) table = manifest.tables.insert(table, {std::string(column.table), {}});
    table->columns.push_back(column.use());
  }
  for (std::uint32_t i = 0; i < Registered<PartitionEntry>::count; ++i) {
    manifest.partition_columns.push_back(Registered<PartitionEntry>::at(i).as_key());
  }
  manifest.sdk_revision = abi::kSdkRevision;
  return manifest;
}

inline void output_decision(Decision decision) {
  Plan* const plan = std::get_if<Plan>(&decision);
  output(abi::encode(plan != nullptr ? abi::Decision(std::move(*plan).finish())
                                     : abi::Decision(std::get<Response>(std::move(decision)))));
}

template <class T>
T decode_input(const char* data, std::uint32_t size) {
  std::optional<T> value = abi::decode<T>({data, size});
  if (!value) fail("this service was built with an SDK that the runtime does not match");
  return *std::move(value);
}

// An abi::Reduction that points into the input.
struct ReductionView {
  std::string_view state;
  std::string_view partial;
};

}  // namespace tallyhost::detail

#ifdef __wasm__

#define TH_EXPORT(name) extern "C" __attribute__((export_name(name), used, noinline)) inline

TH_EXPORT("th_alloc") void* th_alloc(std::uint32_t size) { return ::operator new(size); }

TH_EXPORT("th_manifest") void th_manifest() {
  tallyhost::detail::output(tallyhost::abi::encode(tallyhost::detail::manifest()));
}

TH_EXPORT("th_handle") void th_handle(std::uint32_t index, const char* data, std::uint32_t size) {
  using namespace tallyhost::detail;
  is_making_globals = false;
  const RouteEntry& route = Registered<RouteEntry>::at(index);
  output_decision(route.handle(decode_input<tallyhost::Request>(data, size), route.path));
}

TH_EXPORT("th_partition") void th_partition(std::uint32_t stage, const char* data, std::uint32_t size) {
  using namespace tallyhost::detail;
  is_making_globals = false;
  Registered<StageEntry>::at(stage).start({data, size});
}

TH_EXPORT("th_prepare") int* th_prepare(std::uint32_t stage, const char* data, std::uint32_t size) {
  using namespace tallyhost::detail;
  is_making_globals = false;
  Registered<StageEntry>::at(stage).start({data, size});
  return &errno;
}

TH_EXPORT("th_reduce") void th_reduce(std::uint32_t stage, const char* data, std::uint32_t size) {
  using namespace tallyhost::detail;
  is_making_globals = false;
  const auto input = decode_input<ReductionView>(data, size);
  output_decision(Registered<StageEntry>::at(stage).reduce(input.state, input.partial));
}

// Weak, so that each source file of a service may define them.
// NOLINTBEGIN(misc-definitions-in-headers)
__attribute__((weak)) void* operator new(std::size_t size) {
  return tallyhost::detail::allocate(size, __STDCPP_DEFAULT_NEW_ALIGNMENT__);
}
__attribute__((weak)) void* operator new(std::size_t size, std::align_val_t alignment) {
  return tallyhost::detail::allocate(size, static_cast<std::size_t>(alignment));
}
// The library's own would call malloc(), which row() and key() cannot. std::stable_sort() uses these.
__attribute__((weak)) void* operator new(std::size_t size, const std::nothrow_t&) noexcept {
  return operator new(size);
}
__attribute__((weak)) void* operator new[](std::size_t size, const std::nothrow_t&) noexcept {
  return operator new(size);
}
__attribute__((weak)) void* operator new(std::size_t size, std::align_val_t alignment, const std::nothrow_t&) noexcept {
  return operator new(size, alignment);
}
__attribute__((weak)) void operator delete(void* memory) noexcept { tallyhost::detail::release(memory); }
__attribute__((weak)) void operator delete(void* memory, std::align_val_t) noexcept {
  tallyhost::detail::release(memory);
}
__attribute__((weak)) void std::__libcpp_verbose_abort(const char* format, ...) {
  const std::string_view message = format;
  tallyhost::fail(message.substr(0, message.find(" with message")));  // The rest is a placeholder.
}
extern "C" __attribute__((weak)) void abort_message(const char* format, ...) { tallyhost::fail(format); }
extern "C" __attribute__((weak)) void __assert_fail(const char* condition, const char* file, int line, const char*) {
  tallyhost::fail(std::string(file) + ':' + std::to_string(line) + ": assertion failed: " + condition);
}
// Debian builds the compiler's runtime with a stack protector, so `%` on an Int128 needs these.
extern "C" {
__attribute__((weak)) std::uintptr_t __stack_chk_guard = 0xff0a0d00;
__attribute__((weak)) void __stack_chk_fail() { __builtin_trap(); }
}
// NOLINTEND(misc-definitions-in-headers)

#endif
