#include "rows/index/file_head.h"

#include <bit>

#include "base/hash.h"

namespace th::rows {
namespace {

struct Tail {
  std::uint64_t head_bytes = 0;
  std::uint64_t head_sum = 0;
};
using TailBytes = std::array<char, sizeof(Tail)>;

}  // namespace

Bytes ending_for(std::string_view head) {
  const auto tail = std::bit_cast<TailBytes>(Tail{head.size(), checksum(head)});
  return Bytes(head).append(tail.data(), tail.size());
}

Result<FileHead> read_file_head(const File& file) {
  const auto damaged = fail(Code::corrupt, "checksum", "its head is damaged");
  TailBytes last{};
  const std::uint64_t size_bytes = TH_TRY(file.size());
  if (size_bytes < last.size()) return damaged;
  const std::uint64_t head_end = size_bytes - last.size();
  TH_TRY(file.read(head_end, last));
  const auto tail = std::bit_cast<Tail>(last);
  if (tail.head_bytes > head_end) return damaged;
  FileHead head{Bytes(tail.head_bytes, '\0'), head_end - tail.head_bytes};
  TH_TRY(file.read(head.offset, head.bytes));
  if (checksum(head.bytes) != tail.head_sum) return damaged;
  return head;
}

}  // namespace th::rows
