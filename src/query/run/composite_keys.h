#pragma once

#include <absl/functional/function_ref.h>

#include "query/run/evaluator.h"

namespace th::query {

// Spells the composite keys of a batch, as keys.h has them. Rows that repeat a key mostly share its code, so it is made
// and looked up once in a batch.
class CompositeKeys {
 public:
  using Places = std::span<const std::uint16_t>;

  struct Part {
    const Term* term = nullptr;
    Cells<std::int64_t> cells;
    bool is_descending = false;
  };

  // With `wraps_group`, the parts before the last are one abi::KeyPart::text. All outlives it.
  CompositeKeys(std::span<const Part> parts, bool wraps_group, EmittedTexts texts)
      : parts_(parts), wraps_group_(wraps_group), texts_(texts) {}

  // Appends keys to `made`, whose codes follow those of the texts, and sets each row's. The rows ascend. `grown` is
  // called with the bytes that `made` takes, whenever those have grown.
  Result<> spell(Places rows, TextList& made, std::int64_t* codes, absl::FunctionRef<Result<>(std::size_t)> grown);

 private:
  std::size_t number_densely(std::span<std::uint16_t> slots) const;
  void find_repeats(Places rows, std::span<std::uint16_t> slots) const;
  Result<> append_key(std::uint16_t row, std::string& bytes);

  const std::span<const Part> parts_;
  const bool wraps_group_;
  const EmittedTexts texts_;
  std::string group_;
};

}  // namespace th::query
