#include "cli/load/text_ends.h"

#include <filesystem>

namespace th::load {

void TextEnds::keep(const CheckedFile& file) {
  constexpr std::size_t kMostTexts = 16;
  if (file.last_bytes().empty()) return;
  End end{sum_of(file.bytes())};
  if (const auto shorter = std::ranges::find(ends_, file.passed_bytes(), &End::text); shorter != ends_.end()) {
    if (shorter->text.size_bytes + file.last_bytes().size() == end.text.size_bytes)
      end.bytes = std::move(shorter->bytes);
    ends_.erase(shorter);
  }
  end.bytes += file.last_bytes();
  if (end.bytes.size() > 2 * kKeptEndBytes) end.bytes.erase(0, end.bytes.size() - kKeptEndBytes);
  ends_.push_back(std::move(end));
  if (ends_.size() > kMostTexts) ends_.pop_front();
}

bool TextEnds::is_start_of(TextSum start, const SourceRecord& source) const {
  const TextSum whole = sum_of(source.bytes);
  if (start.size_bytes >= whole.size_bytes) return false;
  const std::uint64_t missing_bytes = whole.size_bytes - start.size_bytes;
  if (const auto end = std::ranges::find(ends_, whole, &End::text);
      end != ends_.end() && missing_bytes <= end->bytes.size())
    return extend_crc(start.crc, std::string_view(end->bytes).substr(end->bytes.size() - missing_bytes)) == whole.crc;
  if (std::error_code ignored; !std::filesystem::is_regular_file(source.name, ignored)) return false;
  const Result<Snapshot> original = Snapshot::take(source.name);
  return original && original->extend_crc(start.crc, start.size_bytes, whole.size_bytes) == whole.crc;
}

}  // namespace th::load
