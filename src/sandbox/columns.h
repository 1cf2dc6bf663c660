#pragma once

// The flat columns that go into a `row` or `key` function, and those that come out. See tallyhost/abi/shapes.h.

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/key_pairs.h"
#include "base/result.h"

namespace th {

class Lexicon;

// One column of up to abi::kChunkRows rows, with the types of abi::ChunkColumn. The guest cannot see this memory.
struct CellColumn {
  // Of 32 bits. Only strings with an edition may have so many.
  bool has_wide_codes() const { return codes > UINT16_MAX; }

  const void* values = nullptr;
  const std::uint8_t* nulls = nullptr;  // Null if no row is. The value of a null is zero.
  // Strings only: code c is the bytes from text + bounds[c] up to text + bounds[c + 1].
  std::uint32_t codes = 0;
  const std::uint32_t* bounds = nullptr;
  const char* text = nullptr;
  std::uint64_t edition = 0;  // Set if the strings are LentTexts.
  const Lexicon* lexicon = nullptr;
};

// Feeds a `row` or `key` stage. An error ends the run and is returned from it unchanged.
class ColumnSource {
 public:
  virtual ~ColumnSource() = default;
  // Called before the first chunk too. For `row`, a partition is only what the caps on rows and CPU apply to.
  virtual Result<bool> next_partition() = 0;
  // Sets each column of the input and returns the number of rows, or 0 at the partition's end. They stay valid until
  // the next call for that input. `row` reads each input to its end in turn, and `key` reads them side by side.
  virtual Result<std::uint32_t> next_columns(std::uint32_t input, std::span<CellColumn> columns) = 0;
};

// The values that were added to one measure.
struct EmittedValues {
  std::span<const std::int64_t> values;
  std::span<const std::uint16_t> entries;  // For each value, its place in its tally's keys. Empty in a scalar tally.
  std::span<const std::int32_t> indexes;   // For each value of a sparse measure. They are the guest's, and may be any.
};

// The byte keys of one Emitted, by code. A cell's code comes from its chunk's dictionary, so that a string is looked up
// once however many rows have it. Two codes may have the same bytes, and no entry may have a given code.
class EmittedTexts {
 public:
  struct Dictionary {
    std::uint32_t first_code = 0;
    const std::uint32_t* bounds = nullptr;
    const char* text = nullptr;
    std::uint64_t edition = 0;  // As in CellColumn. Those that have one come first.
    const Lexicon* lexicon = nullptr;
  };

  // In ascending order of code, from 0.
  EmittedTexts(std::span<const Dictionary> dictionaries, std::uint32_t size)
      : dictionaries_(dictionaries), size_(size) {}

  // The first codes, which mean the same wherever the edition is the same.
  std::uint64_t edition() const { return dictionaries_.empty() ? 0 : dictionaries_[0].edition; }
  std::uint32_t lasting_codes() const {
    const auto passing = std::ranges::find(dictionaries_, 0U, &Dictionary::edition);
    return passing == dictionaries_.end() ? size_ : passing->first_code;
  }

  std::uint32_t size() const { return size_; }
  const Dictionary* holder_of(std::int64_t code) const {
    const Dictionary* holder = &dictionaries_.back();
    while (holder->first_code > code) --holder;
    return holder;
  }
  std::string_view operator[](std::int64_t code) const {
    const Dictionary* holder = holder_of(code);
    const std::uint32_t* bounds = holder->bounds + (code - holder->first_code);
    return {holder->text + bounds[0], bounds[1] - bounds[0]};
  }

 private:
  std::span<const Dictionary> dictionaries_;
  std::uint32_t size_;
};

// What some turns have emitted. Every place and code in it is in bounds.
struct Emitted {
  static constexpr std::uint32_t kMostRows = 2048 + 128;  // Of any one column.

  // For each tally, the key of each entry: the integer, or a code of `texts`. Keys repeat, and one that no value refers
  // to still belongs to the tally. Empty for a scalar tally.
  std::span<const std::span<const std::int64_t>> keys;
  std::span<const EmittedValues> measures;  // The columns of all tallies, in order.
  EmittedTexts texts;
  // For each tally, how many of its first entries the last Emitted had too, as their turn was under way. May be empty.
  std::span<const std::uint32_t> repeated;
  // Empty, or for each tally. Where it has any, they are the entries' keys, and `keys` only says how many there are.
  std::span<const KeyPairs> pairs;
  // It is of a whole chunk, and each column that is not empty has one item for each row, in their order.
  bool is_by_row = false;
};

class EmitSink {
 public:
  virtual ~EmitSink() = default;
  // Called at the end of a chunk, and whenever a column is full, even in the middle of a turn. The views last for the
  // call. An error, such as that of a cap, ends the run and is returned from it unchanged.
  virtual Result<> add(const Emitted& emitted) = 0;
  // Otherwise all pairs are spelled out for it.
  virtual bool takes_pairs() const { return false; }
};

}  // namespace th
