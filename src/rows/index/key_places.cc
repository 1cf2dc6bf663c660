#include "rows/index/key_places.h"

#include "rows/column/predicate.h"
#include "rows/index/table_keys.h"

namespace th::rows {

Result<std::vector<SegmentRows>> find_in_key_file(const Layout& layout, const KeyCover::Entry& entry,
                                                  const abi::Values& keys, std::span<const std::int64_t> tokens,
                                                  Range window) {
  std::vector<KeyedPart> parts;
  std::ranges::copy_if(entry.parts, std::back_inserter(parts),
                       [&](const KeyedPart& part) { return part.order.overlaps(window); });
  std::vector<SegmentRows> found;
  if (parts.empty()) return found;
  for (const KeyedPart& part : parts) found.push_back({part.segment});
  const Run rows{parts.front().rows.begin, parts.back().rows.end};
  const KeyFile& file = *entry.file;
  const auto text_column = file.text_keys();
  KeyPage page;
  std::optional<std::uint32_t> last_read;
  for (const std::int64_t token : tokens) {
    PartWalk walk(layout, parts);
    for (Run pages = file.pages_of(token, rows); pages.size() > 0; ++pages.begin) {
      if (std::exchange(last_read, pages.begin) != pages.begin) TH_TRY(file.read(pages.begin, page));
      const Run places = page.places_of(token, rows);
      const ColumnView* texts = text_column && places.size() > 0 ? TH_TRY(page.view(*text_column, places)) : nullptr;
      const std::uint32_t skipped = places.begin - KeyPage::first_viewed(places);
      const auto keep_keys = [&](Run run, std::uint64_t* mask) {
        if (texts != nullptr) keep_listed(*texts, {skipped + run.begin, skipped + run.end}, keys, mask);
      };
      for (const std::uint32_t at : select_rows(places.size(), nullptr, keep_keys)) {
        if (const auto live = walk.find_live(page.rows()[places.begin + at]))
          found[live->part].rows.push_back(live->row);
      }
    }
  }
  std::erase_if(found, [](const SegmentRows& block) { return block.rows.empty(); });
  for (SegmentRows& block : found) {
    if (tokens.size() > 1) std::ranges::sort(block.rows);
  }
  return found;
}

KeyPlaces find_in_key_files(const TableVersion& version, abi::Values keys, std::size_t enough) {
  const Layout& layout = *version.layout;
  KeyPlaces result{.searched = std::vector<bool>(layout.segments.size())};
  if (!version.keys) return result;
  KeyFiles& files = *version.keys->by(layout.shape->partition);
  // So that the next delete finds files, if this one does not.
  files.cover_all();
  const auto cover = files.cover_of(layout);
  if (!cover) return result;
  if (auto* texts = std::get_if<std::vector<std::string>>(&keys)) std::ranges::sort(*texts);
  std::vector<std::int64_t> tokens;
  sorted_tokens(keys, tokens);
  for (std::size_t rows = 0; const KeyCover::Entry& entry : cover->entries) {
    if (rows >= enough) break;
    auto found = find_in_key_file(layout, entry, keys, tokens, Range::all());
    if (!found) {
      files.give_up(entry.file, found.error());
      continue;
    }
    for (const SegmentRows& block : *found) rows += block.rows.size();
    std::ranges::move(*found, std::back_inserter(result.found));
    for (const KeyedPart& part : entry.parts) result.searched[part.segment] = true;
  }
  std::ranges::sort(result.found, {}, &SegmentRows::segment);
  return result;
}

}  // namespace th::rows
