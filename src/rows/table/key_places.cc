#include "rows/table/key_places.h"

#include "rows/column/predicate.h"
#include "rows/index/key_files.h"

namespace th::rows {
namespace {

void add_places(const KeyCover::Entry& entry, const KeyFile::Found& found, const abi::Values& keys,
                std::span<std::vector<std::uint32_t>> by_segment) {
  auto part = entry.parts.begin();
  Mask mask;
  for (Run rest = found.places; rest.size() > 0;) {
    const Run run = rest.first(kMaskRows);
    rest.begin = run.end;
    fill_mask(run.size(), mask.data());
    found.page->keep_keys(run, keys, mask.data());
    found.page->clear_dead(run, *entry.dead, mask.data());
    for_each_set(run.size(), mask.data(), [&](std::uint32_t at) {
      const auto row = static_cast<std::uint32_t>(found.page->rows()[run.begin + at]);
      while (part != entry.parts.end() && part->rows.end <= row) ++part;
      if (part != entry.parts.end() && part->rows.begin <= row)
        by_segment[part->segment].push_back(row - part->rows.begin);
    });
  }
}

}  // namespace

KeyPlaces find_in_key_files(const TableVersion& version, abi::Values keys) {
  KeyPlaces result{.searched = std::vector<bool>(version.layout->segments.size())};
  if (!version.key_files) return result;
  // So that the next delete finds files, if this one does not.
  version.key_files->demand({}, INT64_MAX);
  const auto cover = version.key_files->cover_of(version.layout);
  if (!cover) return result;
  if (auto* texts = std::get_if<std::vector<std::string>>(&keys)) std::ranges::sort(*texts);
  std::vector<std::int64_t> tokens;
  sorted_tokens(keys, tokens);
  std::vector<std::vector<std::uint32_t>> by_segment(result.searched.size());
  for (const KeyCover::Entry& entry : cover->entries) {
    std::vector<KeyFile::Found> found;
    const Result<bool> read = entry.file->find(tokens, {0, entry.file->rows()}, found);
    if (!read) version.key_files->give_up(entry.file, read.error());
    if (!read.value_or(false)) continue;
    for (const KeyFile::Found& each : found) add_places(entry, each, keys, by_segment);
    for (const KeyCover::Part& part : entry.parts) result.searched[part.segment] = true;
  }
  for (std::uint32_t segment = 0; segment < by_segment.size(); ++segment) {
    if (tokens.size() > 1) std::ranges::sort(by_segment[segment]);
    for (const std::uint32_t row : std::exchange(by_segment[segment], {})) result.places.push_back({segment, row});
  }
  return result;
}

}  // namespace th::rows
