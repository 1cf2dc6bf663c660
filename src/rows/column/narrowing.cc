#include "rows/column/narrowing.h"

#include "base/contains.h"
#include "rows/column/history.h"
#include "rows/column/kernels.h"

namespace th::rows {
namespace {

class Narrower {
 public:
  Narrower(const Packed& values, std::byte* out) : values_(values), out_(reinterpret_cast<std::int32_t*>(out)) {}

  void add(std::uint32_t row) {
    const std::int64_t value = values_[row];
    const std::int32_t narrow = *out_++ = static_cast<std::int32_t>(value);
    fits_ &= narrow == value;
  }
  bool fits() const { return fits_; }

 private:
  const Packed values_;
  std::int32_t* out_;
  bool fits_ = true;
};

}  // namespace

ColumnType type_for(const ScanSpec& input, const Column& column) {
  if (contains(*input.widened, column.id)) return ColumnType::int64;
  return is_widened(column) ? ColumnType::int32 : column.type;
}

bool copy_narrowed(const Packed& values, Run run, const std::uint64_t* mask, std::byte* out) {
  Narrower narrower(values, out);
  if (mask != nullptr) {
    for_each_set(run.size(), mask, [&](std::uint32_t at) { narrower.add(run.begin + at); });
  } else {
    for (std::uint32_t row = run.begin; row < run.end; ++row) narrower.add(row);
  }
  return narrower.fits();
}

bool copy_narrowed(const Packed& values, std::span<const std::uint32_t> rows, std::byte* out) {
  Narrower narrower(values, out);
  for (const std::uint32_t row : rows) narrower.add(row);
  return narrower.fits();
}

std::unexpected<Error> too_wide(const Column& column) {
  return fail(Code::budget, "overflow",
              "column '{}' has been widened, and a row has a value beyond the int32 as which this call reads it; "
              "declare it as an int64, and deploy the service again",
              column.name);
}

}  // namespace th::rows
