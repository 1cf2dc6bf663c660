#include "rows/index/key_file_maker.h"

#include <numeric>
#include <ranges>

#include "base/background.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/memory_account.h"
#include "rows/block/block_reader.h"
#include "rows/column/numbering.h"

namespace th::rows {
namespace {

// With the default block_rows, a page has 256 to 1,024 rows. To copy and check those takes about as long as the system
// call that reads them.
constexpr std::uint32_t kLeastPagesInABlock = 128;
constexpr std::uint32_t kMostPagesInABlock = 512;

constexpr std::size_t kPagesAtOnce = 1024;  // One column of them takes a few milliseconds.

// A row's place, and its value in the column in hand.
constexpr std::uint64_t kScratchBytesForARow = sizeof(std::uint32_t) + sizeof(std::int64_t);

// A block stores a text once, and a key file once in each page that has it. So texts that repeat, but seldom within a
// page, would make a file hundreds of times its blocks. A column of texts is left out if the file would pass the sum of
// these.
constexpr std::uint64_t kBytesOfAnyFile = 1_MiB;
constexpr std::uint64_t kMostTimesBlocks = 2;
constexpr std::uint64_t kMostBytesForARow = 16;

// Those stay in memory for as long as their file exists.
bool are_few(std::span<const std::string_view> texts) {
  return texts.size() <= KeyFile::kMostTexts && std::transform_reduce(texts.begin(), texts.end(), 0UZ, std::plus(),
                                                                      std::ranges::size) <= SharedDictionary::kMaxBytes;
}

// Each column that scans name later has all files made again. Those are mostly narrow ones, by which they filter, so a
// file takes the narrowest at once: so many of them, with up to so many bytes a row in all.
constexpr std::size_t kMostLikelyFilters = 4;
constexpr std::uint64_t kMostBytesOfLikelyFilters = 3;

Result<> add_likely_filters(const Block& block, const Shape& shape, std::uint32_t key_position,
                            std::vector<std::uint32_t>& positions) {
  std::vector<std::pair<std::uint64_t, std::uint32_t>> by_size;
  BlockReader reader(block);
  for (std::uint32_t position = 0; position < block.summary().columns; ++position) {
    if (position != key_position && position != shape.order && !contains(shape.primary_key, position))
      by_size.emplace_back(TH_TRY(reader.read_column(position)).size(), position);
  }
  std::ranges::sort(by_size);
  std::uint64_t all_bytes = 0;
  for (const auto& [size_bytes, position] : by_size | std::views::take(kMostLikelyFilters)) {
    if ((all_bytes += size_bytes) > kMostBytesOfLikelyFilters * block.summary().rows) break;
    const ColumnType type = shape.type(position);
    if (type == ColumnType::string && !are_few(TH_TRY(block.read_column(position, type)).texts)) continue;
    if (!contains(positions, position)) positions.insert(std::ranges::lower_bound(positions, position), position);
  }
  return {};
}

// `places` has the place of each of a block's rows.
template <class ValueOf>
void scatter(std::span<const std::uint32_t> places, std::vector<std::int64_t>& by_place, ValueOf value_of) {
  constexpr std::size_t kRowsAhead = 48;
  std::int64_t* const out = by_place.data();
  for (std::uint32_t row = 0; row < places.size(); ++row) {
    if (row + kRowsAhead < places.size()) __builtin_prefetch(out + places[row + kRowsAhead], 1);
    out[places[row]] = value_of(row);
  }
}

// Sorts the blocks' rows by token, and encodes them into pages, one column at a time.
class Maker {
 public:
  Maker(const Shape& shape, std::uint32_t key_position, std::span<const std::shared_ptr<const Block>> blocks,
        std::uint32_t block_rows)
      : shape_(shape),
        key_position_(key_position),
        blocks_(blocks),
        least_page_rows_(std::max(block_rows / kMostPagesInABlock, 2U)),
        most_page_rows_(std::max(block_rows / kLeastPagesInABlock, 4U)) {}

  Result<> place_rows();
  void begin_pages(std::vector<KeyFile::PageEntry>& entries);
  // Returns false, and adds nothing, if the column would take more than `most_bytes`. It lists the column's
  // strings in `few_texts` if the pages have only their codes.
  Result<bool> add_column(std::uint32_t position, std::uint64_t most_bytes, std::vector<std::string>& few_texts);
  std::uint64_t size_bytes() const;
  std::span<const Bytes> pages() const { return pages_; }

 private:
  ColumnValues slice(Run places, std::span<const std::string_view> texts) const;

  const Shape& shape_;
  std::uint32_t key_position_;
  std::span<const std::shared_ptr<const Block>> blocks_;
  std::uint32_t least_page_rows_;
  std::uint32_t most_page_rows_;

  std::vector<std::int64_t> tokens_;                // Ascending.
  std::vector<std::int64_t> counts_;                // Of their rows.
  std::vector<std::vector<std::uint32_t>> places_;  // By block and row.
  std::vector<std::int64_t> numbers_;               // By place, like the next: the column in hand.
  std::vector<std::int64_t> nulls_;
  std::vector<Run> page_places_;
  std::vector<Bytes> pages_;
};

Result<> Maker::place_rows() {
  Numbering<std::int64_t> keys;
  std::vector<std::uint32_t> next_place;  // By the number of a key. Until they are placed, the count of its rows.
  for (const auto& block : blocks_) {
    BackgroundWork::give_way();
    const CodedTokens coded = TH_TRY(block->read_keys(key_position_, shape_.type(key_position_)));
    std::vector<std::uint32_t> by_code(coded.tokens.size());  // First its rows, and then its key's number.
    for (const std::int64_t code : coded.codes) ++by_code[code];
    for (std::size_t code = 0; code < by_code.size(); ++code) {
      if (by_code[code] == 0) continue;
      const std::uint32_t key = keys.number_of(coded.tokens[code]);
      if (key == next_place.size()) next_place.push_back(0);
      next_place[key] += std::exchange(by_code[code], key);
    }
    // They have the keys' numbers for now.
    std::ranges::transform(coded.codes, places_.emplace_back(coded.codes.size()).begin(),
                           [&](std::int64_t code) { return by_code[code]; });
  }

  tokens_.assign(keys.keys().begin(), keys.keys().end());
  std::ranges::sort(tokens_);
  std::uint32_t rows = 0;
  for (const std::int64_t token : tokens_) {
    std::uint32_t& place = next_place[keys.number_of(token)];
    counts_.push_back(place);
    rows += std::exchange(place, rows);
  }
  numbers_.resize(rows);
  for (std::int64_t first = 0; std::vector<std::uint32_t> & places : places_) {
    BackgroundWork::give_way();
    for (std::uint32_t& place : places) place = next_place[place]++;
    scatter(places, numbers_, [first](std::uint32_t row) { return first + row; });
    first += std::ssize(places);
  }
  return {};
}

void Maker::begin_pages(std::vector<KeyFile::PageEntry>& entries) {
  std::uint32_t place = 0;
  const auto add = [&](std::size_t first_key, std::span<const std::int64_t> counts) {
    const auto rows = static_cast<std::uint32_t>(std::reduce(counts.begin(), counts.end()));
    entries.push_back({tokens_[first_key], static_cast<std::uint32_t>(numbers_[place])});
    pages_.push_back(begin_key_page(std::span(tokens_).subspan(first_key, counts.size()), counts,
                                    std::span(numbers_).subspan(place, rows)));
    page_places_.push_back({place, place + rows});
    place += rows;
  };
  for (std::size_t key = 0, end = 0; key < tokens_.size(); key = end) {
    std::int64_t rows = 0;
    for (; end < tokens_.size() && rows < least_page_rows_ && counts_[end] < least_page_rows_; ++end)
      rows += counts_[end];
    if (end > key) {
      add(key, std::span(counts_).subspan(key, end - key));
      continue;
    }
    for (rows = counts_[end++]; rows > 0; rows -= most_page_rows_)
      add(key, std::array{std::min<std::int64_t>(rows, most_page_rows_)});
  }
}

std::uint64_t Maker::size_bytes() const {
  return std::transform_reduce(pages_.begin(), pages_.end(), std::uint64_t{0}, std::plus(), std::ranges::size);
}

Result<bool> Maker::add_column(std::uint32_t position, std::uint64_t most_bytes, std::vector<std::string>& few_texts) {
  const ColumnType type = shape_.type(position);
  Numbering<std::string_view> texts;
  std::vector<std::shared_ptr<const void>> text_owners;
  nulls_.clear();
  for (std::size_t at = 0; at < blocks_.size(); ++at) {
    BackgroundWork::give_way();
    const ColumnValues column = TH_TRY(blocks_[at]->read_column(position, type));
    if (type == ColumnType::string) {
      std::vector<std::uint32_t> codes;
      for (const std::string_view text : column.texts) codes.push_back(texts.number_of(text));
      scatter(places_[at], numbers_, [&](std::uint32_t row) { return codes[column.numbers[row]]; });
      text_owners.insert(text_owners.end(), column.text_owners.begin(), column.text_owners.end());
    } else {
      scatter(places_[at], numbers_, [&](std::uint32_t row) { return column.numbers[row]; });
    }
    if (column.nulls.empty()) continue;
    nulls_.resize(numbers_.size());
    scatter(places_[at], nulls_, [&](std::uint32_t row) { return column.nulls[row]; });
  }
  if (are_few(texts.keys())) few_texts.assign(texts.keys().begin(), texts.keys().end());
  std::vector<std::size_t> sizes_before;
  std::uint64_t added_bytes = 0;
  for (std::size_t page = 0; page < pages_.size() && added_bytes <= most_bytes; ++page) {
    if (page % kPagesAtOnce == 0) BackgroundWork::give_way();
    sizes_before.push_back(pages_[page].size());
    const Run places = page_places_[page];
    const auto nulls = nulls_.empty() ? std::span(nulls_) : std::span(nulls_).subspan(places.begin, places.size());
    // One value would widen all the nulls of its page.
    const bool sparse = std::ranges::count(nulls, 1) > places.size() / 4 * 3;
    if (type == ColumnType::string ? few_texts.empty() : sparse) {
      add_whole_to_key_page(slice(places, texts.keys()), type, pages_[page]);
    } else {
      add_to_key_page(std::span(numbers_).subspan(places.begin, places.size()), nulls, pages_[page]);
    }
    added_bytes += pages_[page].size() - sizes_before.back();
  }
  if (added_bytes <= most_bytes) return true;
  for (std::size_t page = 0; page < sizes_before.size(); ++page) {
    pages_[page].resize(sizes_before[page]);
    pages_[page].shrink_to_fit();
  }
  return false;
}

ColumnValues Maker::slice(Run places, std::span<const std::string_view> texts) const {
  ColumnValues column{.numbers = {numbers_.begin() + places.begin, numbers_.begin() + places.end}};
  if (!nulls_.empty()) column.nulls.assign(nulls_.begin() + places.begin, nulls_.begin() + places.end);
  if (texts.size() <= places.size()) {
    column.texts.assign(texts.begin(), texts.end());
    return column;
  }
  for (std::int64_t& code : column.numbers) {
    if (column.texts.empty() || column.texts.back() != texts[code]) column.texts.push_back(texts[code]);
    code = std::ssize(column.texts) - 1;
  }
  return column;
}

}  // namespace

Result<std::shared_ptr<const KeyFile>> make_key_file(const std::shared_ptr<const BlockHome>& home,
                                                     const std::shared_ptr<const Shape>& shape,
                                                     std::uint32_t key_position,
                                                     std::span<const std::shared_ptr<const Block>> blocks,
                                                     std::vector<std::uint32_t> positions) {
  if (!positions.empty()) TH_TRY(add_likely_filters(*blocks.back(), *shape, key_position, positions));
  if (!tokens_tell(*shape, key_position) && !contains(positions, key_position))
    positions.insert(std::ranges::lower_bound(positions, key_position), key_position);
  KeyFile::Head head{.positions = std::move(positions), .table = shape->table, .key_position = key_position};
  for (const auto& block : blocks) head.parts.push_back(KeyFile::Part::of(*block));

  // The pages are guessed at their columns' share of the blocks, with the row numbers as one more column.
  std::uint64_t scratch_bytes = 0;
  std::uint64_t guessed_bytes = 0;
  std::uint64_t most_bytes = kBytesOfAnyFile;
  for (const auto& block : blocks) {
    const BlockSummary& summary = block->summary();
    scratch_bytes += summary.rows * kScratchBytesForARow;
    guessed_bytes += (summary.size_bytes + summary.text_bytes) * (head.positions.size() + 1) / shape->columns();
    most_bytes += kMostTimesBlocks * summary.size_bytes + summary.rows * kMostBytesForARow;
  }
  MemoryAccount::Lease lease;
  TH_TRY(lease.grow_to(scratch_bytes + guessed_bytes));

  Maker maker(*shape, key_position, blocks, std::min(home->env.limits.block_rows, kMaxBlockRows));
  TH_TRY(maker.place_rows());
  maker.begin_pages(head.pages);
  for (const std::uint32_t position : std::exchange(head.positions, {})) {
    const bool bounded = shape->type(position) == ColumnType::string && position != key_position;
    const std::uint64_t room_bytes = most_bytes - std::min(most_bytes, maker.size_bytes());
    std::vector<std::string> few_texts;
    if (!TH_TRY(maker.add_column(position, bounded ? room_bytes : UINT64_MAX, few_texts))) continue;
    TH_TRY(lease.grow_to(scratch_bytes + maker.size_bytes()));
    head.texts.push_back(std::move(few_texts));
    head.positions.push_back(position);
  }
  std::string name = KeyFile::new_name(*home);
  if (const Result<> written = KeyFile::write(*home, name, head, maker.pages()); !written) {
    KeyFile::remove(*home, name);
    return std::unexpected(written.error());
  }
  return std::make_shared<const KeyFile>(home, shape, std::move(name), std::move(head));
}

}  // namespace th::rows
