#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <vector>

#include "tallyhost/abi/chunk.h"

namespace tallyhost::detail {

// Numbers a column of a chunk, and rises from chunk to chunk. The ids of the column's strings count up from it.
// As a type of its own it aliases no cell or measure, so a loop over rows need not load it again.
enum class ChunkId : std::uint64_t {};

template <class T>
const T* array_at(const char* chunk, std::size_t offset) {
  return reinterpret_cast<const T*>(chunk + offset);
}

// What one column of an input's buffer holds now. Each chunk overwrites the last, so a Slice or a Text looks here to
// learn whether its own is still there.
class ColumnState {
 public:
  const char* chunk = nullptr;
  const abi::ChunkColumn* layout = nullptr;
  bool is_partition = false;
  std::uint32_t rows = 0;
  ChunkId id{};

  // The same string of the current chunk, in a copy that lasts as long as this.
  std::string_view lasting(std::string_view text) {
    if (copied_ != id) [[unlikely]] {
      copy_strings();
    }
    return {copy_.data() + (text.data() - original_), text.size()};
  }

 private:
  // Copies all the chunk's strings at once. A column with few values has the same in every chunk.
  [[gnu::noinline]] void copy_strings() {
    const std::uint32_t* const bounds = array_at<std::uint32_t>(chunk, layout->bounds);
    const std::string_view strings(chunk + bounds[0], bounds[layout->codes] - bounds[0]);
    original_ = strings.data();
    copied_ = id;
    if (!copies_.empty() && strings == copy_) return;
    char* const copy = copies_.emplace_back(new char[strings.size()]).get();
    copy_ = {copy, strings.copy(copy, strings.size())};
  }

  ChunkId copied_{};
  const char* original_ = nullptr;
  std::string_view copy_;
  std::vector<std::unique_ptr<char[]>> copies_;
};

}  // namespace tallyhost::detail
