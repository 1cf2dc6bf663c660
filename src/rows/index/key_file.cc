#include "rows/index/key_file.h"

#include "base/codec.h"
#include "base/contains.h"
#include "base/hash.h"
#include "base/limits.h"
#include "rows/index/key_shelf.h"

namespace th::rows {
namespace {

constexpr std::string_view kSuffix = ".keys.derived";  // The replica spares names that end in kDerivedSuffix.
constexpr std::size_t kWriteBytes = 1_MiB;
// The pages that one search holds cannot be evicted, and several searches run at once.
constexpr std::uint64_t kShareOfTheCache = 8;
constexpr std::uint64_t kLeastFoundBytes = 4_MiB;

// Ends the file.
struct Tail {
  std::uint64_t head_bytes = 0;
  std::uint64_t head_sum = 0;
};

std::string path_of(const BlockHome& home, const std::string& name) { return home.folder + "/" + name; }

std::unexpected<Error> damaged() { return fail(Code::corrupt, "checksum", "it is damaged"); }

Result<Bytes> read_checked(const File& file, std::uint64_t begin, std::uint64_t end, std::uint64_t sum) {
  Bytes bytes(end - begin, '\0');
  TH_TRY(file.read(begin, bytes));
  if (checksum(bytes) != sum) return damaged();
  return bytes;
}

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
  const Bytes encoded = encode(head);
  const auto tail = std::bit_cast<std::array<char, sizeof(Tail)>>(Tail{encoded.size(), checksum(encoded)});
  TH_TRY(file->write(written, pending.append(encoded).append(tail.data(), tail.size())));
  // Not for durability: unwritten pages would pile up in front of the log's next sync.
  return file->sync();
}

Result<KeyFile::Head> KeyFile::read_head(const BlockHome& home, const std::string& name) {
  const auto file = TH_TRY(home.env.disk.open(path_of(home, name), FileSystem::Mode::read));
  std::array<char, sizeof(Tail)> last{};
  const std::uint64_t size_bytes = TH_TRY(file->size());
  if (size_bytes < last.size()) return damaged();
  const std::uint64_t head_end = size_bytes - last.size();
  TH_TRY(file->read(head_end, last));
  const auto tail = std::bit_cast<Tail>(last);
  if (tail.head_bytes > head_end) return damaged();
  const std::uint64_t pages_end = head_end - tail.head_bytes;
  Head head = TH_TRY(decode<Head>(TH_TRY(read_checked(*file, pages_end, head_end, tail.head_sum))));
  if (head.format != kFormat || head.pages.empty() || head.pages.back().end != pages_end ||
      !std::ranges::is_sorted(head.pages, {}, &PageEntry::end)) {
    return damaged();
  }
  return head;
}

void KeyFile::remove(const BlockHome& home, const std::string& name) { home.keys->remove_file(path_of(home, name)); }

bool KeyFile::fits(const Head& head, const Shape& shape) {
  std::uint64_t rows = 0;
  for (const Part& part : head.parts) rows += part.rows;
  return head.table == shape.table && head.key_position == shape.partition && rows <= UINT32_MAX &&
         std::ranges::is_sorted(head.positions) &&
         (head.positions.empty() || head.positions.back() < shape.columns()) &&
         (!stored_in_key_page(shape, shape.partition) || contains(head.positions, shape.partition));
}

KeyFile::KeyFile(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, std::string name, Head head)
    : head_(std::move(head)),
      cached_(head_.pages.size()),
      home_(std::move(home)),
      shape_(std::move(shape)),
      name_(std::move(name)) {
  for (const Part& part : head_.parts) rows_ += part.rows;
  first_tokens_.reserve(head_.pages.size());
  for (const PageEntry& page : head_.pages) first_tokens_.push_back(page.first_token);
  home_->keys->add_file(head_.pages.back().end, directory_bytes());
}

KeyFile::~KeyFile() {
  for (const auto& page : cached_) {
    if (page) home_->keys->refund(page->size_bytes());
  }
  home_->keys->forget_file(head_.pages.back().end, directory_bytes());
}

std::size_t KeyFile::directory_bytes() const {
  return head_.pages.size() * (sizeof(PageEntry) + sizeof first_tokens_[0] + sizeof cached_[0]);
}

Result<bool> KeyFile::find(std::span<const std::int64_t> tokens, Run rows, std::vector<Found>& found) const {
  const std::uint64_t most_bytes = std::max(home_->env.limits.row_cache_bytes / kShareOfTheCache, kLeastFoundBytes);
  std::uint64_t held_bytes = 0;
  std::optional<std::size_t> last_page;
  std::shared_ptr<File> file;
  for (const std::int64_t token : tokens) {
    // A token that does not start a page lies wholly in one. Those of a busy token follow each other by row.
    std::size_t end = std::ranges::upper_bound(first_tokens_, token) - first_tokens_.begin();
    if (end == 0) continue;
    std::size_t begin = end - 1;
    while (begin > 0 && first_tokens_[begin - 1] == token && head_.pages[begin].first_row > rows.begin) --begin;
    while (end > begin + 1 && head_.pages[end - 1].first_row >= rows.end) --end;
    for (; begin < end; ++begin) {
      auto page = TH_TRY(page_at(begin, file));
      const Run places = page->places_of(token);
      if (places.size() == 0) continue;
      // Tokens ascend, so those of one page follow each other. They share it even if the cache has not kept it.
      if (std::exchange(last_page, begin) == begin) {
        page = found.back().page;
      } else if ((held_bytes += page->size_bytes()) > most_bytes) {
        return false;
      }
      found.push_back({std::move(page), places});
    }
  }
  return true;
}

Result<std::shared_ptr<const KeyPage>> KeyFile::page_at(std::size_t index, std::shared_ptr<File>& file) const {
  std::unique_lock lock(mutex_);
  auto page = cached_[index];
  lock.unlock();
  if (page) {
    page->mark_used();
    return page;
  }
  if (!file) file = TH_TRY(home_->env.disk.open(path_of(*home_, name_), FileSystem::Mode::read));
  const PageEntry& entry = head_.pages[index];
  const Bytes bytes = TH_TRY(read_checked(*file, index == 0 ? 0 : head_.pages[index - 1].end, entry.end, entry.sum));
  page = TH_TRY(KeyPage::decode(bytes, *shape_, head_.positions, rows_));
  lock.lock();
  if (cached_[index]) return page;
  cached_[index] = page;
  lock.unlock();
  home_->keys->admit(weak_from_this(), static_cast<std::uint32_t>(index), page->size_bytes());
  return page;
}

bool KeyFile::evict_if_unused(std::uint32_t page) const {
  std::unique_lock lock(mutex_);
  if (cached_[page]->clear_used()) return false;
  const auto evicted = std::exchange(cached_[page], nullptr);
  lock.unlock();
  home_->keys->refund(evicted->size_bytes());
  return true;
}

}  // namespace th::rows
