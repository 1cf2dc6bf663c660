#include "rows/index/key_page.h"

#include <numeric>

#include "base/codec.h"
#include "rows/block/block_format.h"
#include "rows/column/column_codec.h"
#include "rows/column/predicate.h"
#include "rows/column/search.h"

namespace th::rows {
namespace {

// Searching a page for one dead row takes as long as testing this many of its rows.
constexpr std::size_t kTestsLikeASearch = 16;
// More would outnumber that share of the rows of nearly any key.
constexpr std::size_t kMostListedDead = 4096;

std::unexpected<Error> bad_page() { return fail(Code::corrupt, "bad_key_page", "a page cannot be decoded"); }

void add_numbers(std::span<const std::int64_t> numbers, Bytes& page) {
  add_to_key_page({.numbers = {numbers.begin(), numbers.end()}}, ColumnType::int64, page);
}

Result<std::string_view> take_column(std::string_view& bytes) {
  abi::Reader reader(bytes);
  const auto column = reader.get<std::string_view>();
  if (!reader.ok()) return bad_page();
  bytes = reader.rest();
  return column;
}

Result<std::vector<std::int64_t>> take_numbers(std::string_view& bytes, std::uint32_t count) {
  return TH_TRY(decode_column(TH_TRY(take_column(bytes)), count, ColumnType::int64)).numbers;
}

}  // namespace

void sorted_tokens(const abi::Values& keys, std::vector<std::int64_t>& tokens) {
  tokens.clear();
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&keys)) tokens = *integers;
  if (const auto* texts = std::get_if<std::vector<std::string>>(&keys)) {
    for (const std::string& text : *texts) tokens.push_back(token_of(text));
  }
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
}

Bytes begin_key_page(std::span<const std::int64_t> tokens, std::span<const std::int64_t> counts,
                     std::span<const std::int64_t> rows) {
  Bytes page;
  abi::Writer(page).put(tokens.size());
  abi::Writer(page).put(rows.size());
  add_numbers(tokens, page);
  add_numbers(counts, page);
  std::vector<std::int64_t> firsts;
  std::vector<std::int64_t> gaps;
  gaps.reserve(rows.size());
  for (const std::int64_t count : counts) {
    firsts.push_back(rows[0]);
    for (std::int64_t at = 1; at < count; ++at) gaps.push_back(rows[at] - rows[at - 1]);
    rows = rows.subspan(count);
  }
  add_numbers(firsts, page);
  add_numbers(gaps, page);
  return page;
}

bool stored_in_key_page(const Shape& shape, std::uint32_t position) {
  return position != shape.partition || shape.type(position) == ColumnType::string;
}

void add_to_key_page(const ColumnValues& column, ColumnType type, Bytes& page) {
  Bytes encoded;
  encode_column(column, type, encoded);
  abi::Writer(page).put(encoded);
}

DeadInFile::DeadInFile(std::vector<Part> parts, const DeadInFile* earlier) : parts_(std::move(parts)) {
  std::size_t count = 0;
  for (const Part& part : parts_) count += count_dead(part.dead);
  if (count > kMostListedDead) return;
  std::vector<std::uint32_t>& listed = listed_.emplace();
  listed.reserve(count);
  for (std::size_t at = 0; at < parts_.size(); ++at) {
    const auto& [rows, dead] = parts_[at];
    if (earlier != nullptr && earlier->listed_ && earlier->parts_[at] == parts_[at]) {
      listed.insert(listed.end(), std::ranges::lower_bound(*earlier->listed_, rows.begin),
                    std::ranges::lower_bound(*earlier->listed_, rows.end));
    } else if (dead) {
      dead->list(rows.begin, listed);
    }
  }
}

Result<> KeyPage::read_keys(std::string_view& bytes, std::uint32_t file_rows) {
  abi::Reader reader(bytes);
  const auto keys = reader.get<std::uint32_t>();
  const auto places = reader.get<std::uint32_t>();
  if (!reader.ok() || keys == 0 || keys > places || places > std::min(file_rows, kMaxBlockRows)) return bad_page();
  bytes = reader.rest();
  const auto tokens = TH_TRY(take_numbers(bytes, keys));
  const auto counts = TH_TRY(take_numbers(bytes, keys));
  const auto firsts = TH_TRY(take_numbers(bytes, keys));
  const auto gaps = TH_TRY(take_numbers(bytes, places - keys));
  if (!Range{1, places}.contains(Range::of(counts)) || !Range{0, file_rows}.contains(Range::of(firsts)) ||
      (!gaps.empty() && !Range{1, file_rows}.contains(Range::of(gaps))) ||
      std::reduce(counts.begin(), counts.end()) != places) {
    return bad_page();
  }

  std::vector<std::int64_t> rows(places);
  keys_.reserve(keys);
  for (std::uint32_t key = 0, place = 0; key < keys; ++key) {
    const Run run{place, place + static_cast<std::uint32_t>(counts[key])};
    keys_.push_back({tokens[key], run});
    std::int64_t row = rows[place] = firsts[key];
    for (++place; place < run.end; ++place) rows[place] = row += gaps[place - key - 1];
    if (row >= file_rows) return bad_page();
  }
  rows_ = pack(rows, row_storage_);
  return {};
}

ColumnValues KeyPage::integer_keys() const {
  ColumnValues column;
  for (const Key& key : keys_) column.numbers.resize(key.places.end, key.token);
  return column;
}

Result<std::shared_ptr<const KeyPage>> KeyPage::decode(std::string_view bytes, const Shape& shape,
                                                       std::span<const std::uint32_t> positions,
                                                       std::uint32_t file_rows) {
  auto page = std::make_shared<KeyPage>();
  TH_TRY(page->read_keys(bytes, file_rows));
  page->columns_.reserve(positions.size());
  for (const std::uint32_t position : positions) {
    if (!stored_in_key_page(shape, position)) {
      page->columns_.emplace_back(page->integer_keys(), nullptr);
      continue;
    }
    page->columns_.push_back(TH_TRY(decode_whole(TH_TRY(take_column(bytes)), page->keys_.back().places.end,
                                                 shape.type(position), shape.dictionaries[position].get())));
    if (position == shape.partition) page->text_keys_ = &page->columns_.back().view();
  }
  if (!bytes.empty()) return bad_page();
  return page;
}

Run KeyPage::places_of(std::int64_t token) const {
  const auto key = std::ranges::lower_bound(keys_, token, {}, &Key::token);
  return key != keys_.end() && key->token == token ? key->places : Run();
}

void KeyPage::keep_keys(Run places, const abi::Values& keys, std::uint64_t* mask) const {
  if (text_keys_ != nullptr) keep_listed(*text_keys_, places, keys, mask);
}

void KeyPage::clear_dead(Run places, const DeadInFile& dead, std::uint64_t* mask) const {
  const Range rows{rows_[places.begin], rows_[places.end - 1]};
  std::span<const std::uint32_t> near;
  if (dead.listed_)
    near = {std::ranges::lower_bound(*dead.listed_, rows.min), std::ranges::upper_bound(*dead.listed_, rows.max)};
  if (!dead.listed_ || near.size() * kTestsLikeASearch > places.size()) {
    auto part = dead.parts_.begin();
    for (std::uint32_t at = 0; at < places.size(); ++at) {
      const auto row = static_cast<std::uint32_t>(rows_[places.begin + at]);
      while (row >= part->rows.end) ++part;
      mask[at / 64] &= ~(std::uint64_t{is_dead(part->dead, row - part->rows.begin)} << (at % 64));
    }
    return;
  }
  for (const std::uint32_t row : near) {
    const std::uint32_t place = row == rows.min ? places.begin : Search{places, rows, row}.finish(rows_);
    if (rows_[place] == row) mask[(place - places.begin) / 64] &= ~(std::uint64_t{1} << ((place - places.begin) % 64));
  }
}

std::size_t KeyPage::size_bytes() const {
  std::size_t total = sizeof *this + keys_.size() * sizeof(Key) + row_storage_.size_bytes();
  for (const OwnedColumn& column : columns_) total += column.size_bytes();
  return total;
}

}  // namespace th::rows
