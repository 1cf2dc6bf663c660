#include "rows/index/key_file.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/contains.h"
#include "base/hash.h"
#include "rows/block/block_cache.h"
#include "rows/index/file_head.h"
#include "rows/index/key_shelf.h"

namespace th::rows {
namespace {

constexpr std::string_view kSuffix = ".keys.derived";  // The replica spares names that end in kDerivedSuffix.
constexpr std::size_t kWriteBytes = 1_MiB;
// To add up that many takes 0.2 ms, or as long as looking up 500 sums.
constexpr std::size_t kPagesOfABusyToken = 32;
constexpr std::uint32_t kPagesOfASample = 48;
// A larger page takes far longer to copy than to ask for.
constexpr std::size_t kMostKeptBytes = 16_KiB;

SpanStore::Key name_of(std::uint64_t file, std::uint32_t page) { return {.span = {.source = file, .token = page}}; }

std::string path_of(const BlockHome& home, const std::string& name) { return home.folder + "/" + name; }

std::unexpected<Error> damaged() { return fail(Code::corrupt, "checksum", "it is damaged"); }

}  // namespace

bool KeyFile::has_name_of_one(std::string_view name) { return name.ends_with(kSuffix); }

std::string KeyFile::new_name(const BlockHome& home) { return home.keys->unique_name().append(kSuffix); }

Result<> KeyFile::write(const BlockHome& home, const std::string& name, Head& head, std::span<const Bytes> pages) {
  const auto file = TH_TRY(home.env.disk.open(path_of(home, name), FileSystem::Mode::create));
  std::uint64_t written = 0;
  Bytes pending;
  for (std::size_t at = 0; at < pages.size(); ++at) {
    pending += pages[at];
    head.pages[at].end = written + pending.size();
    head.pages[at].sum = checksum(pages[at]);
    if (pending.size() < kWriteBytes) continue;
    TH_TRY(file->write(std::exchange(written, written + pending.size()), pending));
    pending.clear();
  }
  TH_TRY(file->write(written, pending.append(ending_for(encode(head)))));
  // Not for durability: unwritten pages would pile up in front of the log's next sync.
  return file->sync();
}

Result<KeyFile::Head> KeyFile::read_head(const BlockHome& home, const std::string& name) {
  const auto file = TH_TRY(home.env.disk.open(path_of(home, name), FileSystem::Mode::read));
  const auto [bytes, pages_end] = TH_TRY(read_file_head(*file));
  Head head = TH_TRY(decode<Head>(bytes));
  if (head.format != kFormat || head.pages.empty() || head.pages.back().end != pages_end ||
      !std::ranges::is_sorted(head.pages, {}, &PageEntry::end)) {
    return damaged();
  }
  return head;
}

void KeyFile::remove(const BlockHome& home, const std::string& name) { home.keys->remove_file(path_of(home, name)); }

void KeyFile::forget_pages() const {
  if (const auto file = home_->env.disk.open(path_of(*home_, name_), FileSystem::Mode::read)) (*file)->forget_pages();
}

bool KeyFile::fits(const Head& head, const Shape& shape, std::uint32_t key_position) {
  std::uint64_t rows = 0;
  for (const Part& part : head.parts) rows += part.rows;
  return head.table == shape.table && head.key_position == key_position && rows <= UINT32_MAX &&
         std::ranges::is_sorted(head.positions) &&
         (head.positions.empty() || head.positions.back() < shape.columns()) &&
         (tokens_tell(shape, key_position) || contains(head.positions, key_position)) &&
         head.texts.size() == head.positions.size() &&
         std::ranges::all_of(head.texts, [](const auto& texts) { return texts.size() <= kMostTexts; });
}

KeyFile::KeyFile(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, std::string name, Head head)
    : head_(std::move(head)),
      id_(home->cache->new_id()),
      was_kept_(head_.pages.size()),
      home_(std::move(home)),
      shape_(std::move(shape)),
      name_(std::move(name)) {
  for (const Part& part : head_.parts) rows_ += part.rows;
  first_tokens_.reserve(head_.pages.size());
  for (const PageEntry& page : head_.pages) first_tokens_.push_back(page.first_token);
  for (std::size_t page = kPagesOfASample; page < first_tokens_.size(); page += kPagesOfASample)
    sampled_tokens_.push_back(first_tokens_[page]);
  for (std::size_t page = kPagesOfABusyToken; page < first_tokens_.size(); page += kPagesOfABusyToken) {
    if (first_tokens_[page] == first_tokens_[page - kPagesOfABusyToken]) busy_tokens_.push_back(first_tokens_[page]);
  }
  for (const std::uint32_t position : head_.positions) {
    if (position == head_.key_position && shape_->type(position) == ColumnType::string) text_keys_ = columns_.size();
    columns_.push_back(KeyColumn::of(*shape_, position, head_.texts[columns_.size()]));
  }
  home_->keys->add_file(head_.pages.back().end, directory_bytes());
}

KeyFile::~KeyFile() {
  for (std::uint32_t page = 0; page < was_kept_.size(); ++page) {
    if (was_kept_[page]) home_->keys->pages().forget(name_of(id_, page));
  }
  home_->keys->forget_file(head_.pages.back().end, directory_bytes());
}

std::size_t KeyFile::directory_bytes() const {
  std::size_t total = head_.pages.size() * (sizeof(PageEntry) + sizeof first_tokens_[0] + sizeof was_kept_[0]);
  // The head has the texts too.
  for (const KeyColumn& column : columns_) total += column.texts ? 2 * column.texts->size_bytes() : 0;
  return total;
}

// The first page that starts at or after the token is among these, or follows them.
Run KeyFile::pages_near(std::int64_t token) const {
  const std::uint32_t lower =
      first_reaching(sampled_tokens_, {0, static_cast<std::uint32_t>(sampled_tokens_.size())}, token);
  return Run{lower * kPagesOfASample, static_cast<std::uint32_t>(first_tokens_.size())}.first(kPagesOfASample);
}

void KeyFile::prefetch(std::int64_t token) const {
  const Run near = pages_near(token);
  rows::prefetch(first_tokens_.data() + near.begin, near.size() * sizeof token);
}

// A token that does not start a page lies wholly in one. Those of a busy token follow each other by row.
Run KeyFile::pages_of(std::int64_t token, Run rows) const {
  const auto count = static_cast<std::uint32_t>(first_tokens_.size());
  const std::uint32_t first = first_reaching(first_tokens_, pages_near(token), token);
  if (first == count || first_tokens_[first] != token) return {std::max(first, 1U) - 1, first};
  std::uint32_t more = 1;
  while (first + more < count && first_tokens_[first + more] == token) more *= 2;
  const auto later = std::span(head_.pages).first(std::min(first + more, count)).subspan(first + 1);
  const auto starting_before = [&](std::uint32_t row) {
    const auto does = [&](const PageEntry& page) { return page.first_token == token && page.first_row < row; };
    return static_cast<std::uint32_t>(std::ranges::partition_point(later, does) - later.begin());
  };
  return {first + starting_before(rows.begin + 1), first + 1 + starting_before(rows.end)};
}

Result<> KeyFile::read(std::uint32_t page, KeyPage& into) const {
  std::ignore = TH_TRY(read_bytes(page, into));
  return into.open(columns_);
}

Result<> KeyFile::read_or_recall(std::uint32_t page, KeyPage& into) const {
  SpanStore& kept = home_->keys->pages();
  const auto copy = [&](std::string_view bytes) {
    TH_PROBE("rows_key_page_recalled");
    std::ranges::copy(bytes, into.room(bytes.size()).begin());
  };
  if (const SpanStore::Found found = kept.find(name_of(id_, page), copy); found != SpanStore::Found::kept) {
    const std::string_view bytes = TH_TRY(read_bytes(page, into));
    if (found == SpanStore::Found::asked_before && bytes.size() <= kMostKeptBytes) {
      was_kept_[page] = true;
      kept.keep(name_of(id_, page), bytes);
    }
  }
  return into.open(columns_);
}

Result<std::string_view> KeyFile::read_bytes(std::uint32_t page, KeyPage& into) const {
  const PageEntry& entry = head_.pages[page];
  const std::uint64_t begin = page == 0 ? 0 : head_.pages[page - 1].end;
  const std::span<char> bytes = into.room(entry.end - begin);
  std::shared_ptr<File> file = file_.get();
  if (!file)
    file = TH_TRY(home_->cache->open_files().open(home_->env, path_of(*home_, name_), {shared_from_this(), &file_}));
  // The first try has a cold disk fetch the neighbouring pages too, such as the next of a busy key.
  if (!file->read_cached(begin, bytes)) TH_TRY(file->read(begin, bytes));
  if (checksum({bytes.data(), bytes.size()}) != entry.sum) return damaged();
  return std::string_view(bytes.data(), bytes.size());
}

}  // namespace th::rows
