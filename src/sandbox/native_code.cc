#include "sandbox/native_code.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "sandbox/program.h"

namespace th {
namespace {

std::uintptr_t address_of(const void* pointer) { return reinterpret_cast<std::uintptr_t>(pointer); }
std::uintptr_t start_of(const ThFunction& function) { return address_of(function.address); }

bool write_all(int file, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(file, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) bytes.remove_prefix(static_cast<std::size_t>(written));
  }
  return true;
}

}  // namespace

Result<std::unique_ptr<NativeCode>> NativeCode::open(std::string_view library) {
  if (!__builtin_cpu_supports("x86-64-v3")) {
    return fail(Code::failed, "unsupported_cpu", "services need an x86-64-v3 processor (AVX2), and this is not one");
  }
  std::unique_ptr<NativeCode> code(new NativeCode);
  code->file_ = memfd_create("tallyhost-guest", MFD_CLOEXEC);
  if (code->file_ < 0 || !write_all(code->file_, library)) {
    return fail(Code::unavailable, "no_memory", "cannot hold a service's code: {}",
                std::system_category().message(errno));
  }
  code->library_ = dlopen(fmt::format("/proc/self/fd/{}", code->file_).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (code->library_ == nullptr) return fail(Code::failed, "bad_native_code", "cannot load a service: {}", dlerror());
  code->module_ = static_cast<const ThModule*>(dlsym(code->library_, "tallyhost_module"));
  if (code->module_ == nullptr) return fail(Code::failed, "bad_native_code", "the service's code describes no module");
  if (code->module_->format != TH_NATIVE_FORMAT) {
    return fail(Code::failed, kOtherNativeFormat, "the service was compiled by another release");
  }
  code->loops_ = static_cast<const ThLoop*>(dlsym(code->library_, "tallyhost_loops"));
  code->traces_ = static_cast<const ThTrace*>(dlsym(code->library_, "tallyhost_traces"));
  code->by_address_.assign(code->module_->functions, code->module_->functions + code->module_->function_count);
  std::ranges::sort(code->by_address_, {}, start_of);
  return code;
}

NativeCode::~NativeCode() {
  if (library_ != nullptr) dlclose(library_);
  if (file_ >= 0) close(file_);
}

std::optional<std::uint32_t> NativeCode::loop_of(std::uint32_t function, bool by_key) const {
  for (std::uint32_t place = 0; loops_ != nullptr && loops_[place].run != nullptr; ++place) {
    if (loops_[place].function == function && (loops_[place].by_key != 0) == by_key) return place;
  }
  return std::nullopt;
}

const ThTrace* NativeCode::trace_of(std::uint32_t function) const {
  for (const ThTrace* trace = traces_; trace != nullptr && trace->reads != nullptr; ++trace) {
    if (trace->function == function) return trace;
  }
  return nullptr;
}

std::string_view NativeCode::function_at(std::uintptr_t address) const {
  if (address < address_of(module_->functions_begin) || address >= address_of(module_->functions_end)) return {};
  const auto after = std::ranges::upper_bound(by_address_, address, {}, start_of);
  return after == by_address_.begin() ? "" : std::prev(after)->name;
}

std::string_view NativeCode::callee_before(std::uintptr_t address) const {
  constexpr unsigned char kCall = 0xE8;  // Followed by the distance from its end.
  std::int32_t distance = 0;
  const std::uintptr_t start = address - 1 - sizeof(distance);
  if (function_at(start).empty() || function_at(address - 1).empty()) return {};
  const auto* code = reinterpret_cast<const unsigned char*>(start);  // NOLINT(performance-no-int-to-ptr)
  std::memcpy(&distance, code + 1, sizeof(distance));
  return *code == kCall ? function_at(address + distance) : "";
}

}  // namespace th
