#include "rows/index/locator.h"

#include <map>
#include <numeric>

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/metrics.h"
#include "base/secret_hash.h"
#include "rows/block/block_cache.h"
#include "rows/index/derived_room.h"
#include "rows/index/file_head.h"
#include "rows/index/key_shelf.h"

namespace th::rows {
namespace {

constexpr std::uint32_t kGone = ~0U;
constexpr unsigned kHashBits = 32;
// A locator is written this many buckets at a time, which takes 2 MiB for each of its sources.
constexpr unsigned kStripeBits = 11;
// At most 64 KiB, which a write can afford to read on the way.
constexpr std::uint32_t kChunkBuckets = 128;
// Keys are looked up this many at a time, so that their cache misses overlap.
constexpr std::size_t kKeysAtOnce = 16;

prometheus::Gauge& disk_gauge(const BlockHome& home) {
  return home.env.metrics.gauge("locator_bytes", "Disk space taken by the indexes of unordered primary keys.");
}

std::string_view bytes_of(std::span<const std::uint32_t> words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

std::uint32_t sum_of(std::span<const std::uint32_t> words, std::uint32_t bucket) {
  return static_cast<std::uint32_t>(checksum(bytes_of(words), bucket));
}

Digest secret_check() { return sha256(encode(secret_seed()) + encode(secret_token("locator"))); }

void remove(const BlockHome& home, const std::string& name) {
  if (home.keys) home.keys->remove_file(home.folder + "/" + name);
}

// In memory, an entry is the top half of a hash above the number of a stretch.
Result<> add_entries(const Segment& segment, std::uint32_t first_stretch, std::vector<std::uint64_t>& entries) {
  const Shape& shape = segment.block->shape();
  std::vector<std::uint64_t> hashes(segment.rows, secret_seed());
  for (const std::uint32_t position : shape.primary_key) {
    const ColumnValues column = TH_TRY(segment.block->read_column(position, shape.type(position)));
    column.mix_into(hashes);
  }
  for (std::uint32_t row = 0; row < segment.rows; ++row)
    entries.push_back(hashes[row] >> kHashBits << kHashBits | (first_stretch + row / Locator::kStretchRows));
  return {};
}

// A radix sort, which keeps the stretches of one hash in their order.
void sort_by_hash(std::vector<std::uint64_t>& entries) {
  constexpr unsigned kDigitBits = 11;
  std::vector<std::uint64_t> sorted(entries.size());
  for (unsigned shift = kHashBits; shift < 64; shift += kDigitBits) {
    const auto digit = [shift](std::uint64_t entry) { return (entry >> shift) % (1U << kDigitBits); };
    std::vector<std::uint32_t> places(1U << kDigitBits);
    for (const std::uint64_t entry : entries) ++places[digit(entry)];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const std::uint64_t entry : entries) sorted[places[digit(entry)]++] = entry;
    entries.swap(sorted);
  }
}

}  // namespace

class Locator::Writer {
 public:
  void add(Source source) {
    Words& renumbered = renumbered_.emplace_back();
    for (std::size_t at = 0; at < source.kept.size(); ++at) {
      const Part& part = source.locator->parts_[at];
      renumbered.resize(renumbered.size() + part.stretches, kGone);
      if (source.kept[at]) std::iota(renumbered.end() - part.stretches, renumbered.end(), add_part(part));
    }
    sources_.push_back(std::move(source.locator));
  }

  Result<> add(const Segment& segment) {
    return add_entries(segment, add_part({segment.block, 0, stretches_of(segment.rows), segment.block->summary().sum}),
                       fresh_);
  }

  Result<std::shared_ptr<Locator>> finish(const std::shared_ptr<const BlockHome>& home, const std::string& name,
                                          const Shape& shape) && {
    TH_CHECK(stretches_ > 0);
    auto file = TH_TRY(home->env.disk.open(home->folder + "/" + name, FileSystem::Mode::create));
    sort_by_hash(fresh_);
    const auto bits = static_cast<unsigned>(std::bit_width(stretches_ - 1));
    const std::uint32_t stripe_buckets = 1U << std::min(bits, kStripeBits);
    const std::int64_t stripe_hashes = std::int64_t{stripe_buckets} << (kHashBits - bits);
    for (std::int64_t first = 0; first >> kHashBits == 0; first += stripe_hashes) {
      TH_TRY(gather({first, first + stripe_hashes - 1}));
      const std::uint64_t offset = std::uint64_t{starts_.back()} * sizeof(std::uint32_t);
      TH_TRY(file->write(offset, bytes_of(pack(stripe_buckets, bits))));
    }
    Head head{.secret_check = secret_check(), .table = shape.table, .primary_key = shape.primary_key};
    for (const Part& part : parts_) head.blocks.emplace_back(part.sum, part.stretches);
    std::adjacent_difference(starts_.begin() + 1, starts_.end(), std::back_inserter(head.bucket_words));
    TH_TRY(file->write(std::uint64_t{starts_.back()} * sizeof(std::uint32_t), ending_for(encode(head))));
    return std::make_shared<Locator>(home, name, std::move(file), std::move(parts_), std::move(starts_));
  }

 private:
  std::uint32_t add_part(const Part& part) {
    parts_.emplace_back(part).first_stretch = stretches_;
    return std::exchange(stretches_, stretches_ + part.stretches);
  }

  Result<> gather(Range hashes) {
    stripe_.clear();
    while (next_fresh_ < fresh_.size() && hashes.contains(static_cast<std::int64_t>(fresh_[next_fresh_] >> kHashBits)))
      stripe_.push_back(fresh_[next_fresh_++]);
    for (std::size_t at = 0; at < sources_.size(); ++at) {
      listed_.clear();
      TH_TRY(sources_[at]->list(hashes, renumbered_[at], listed_));
      merged_.resize(stripe_.size() + listed_.size());
      std::ranges::merge(stripe_, listed_, merged_.begin());
      stripe_.swap(merged_);
    }
    return {};
  }

  Words pack(std::uint32_t buckets, unsigned bits) {
    Words words;
    words.reserve(stripe_.size() + buckets);
    for (auto entry = stripe_.begin(); buckets > 0; --buckets) {
      const auto bucket = static_cast<std::uint32_t>(starts_.size() - 1);
      const std::size_t start = words.size();
      for (; entry != stripe_.end() && *entry >> kHashBits >> (kHashBits - bits) == bucket; ++entry)
        words.push_back(static_cast<std::uint32_t>(*entry >> kHashBits << bits | *entry));
      words.push_back(sum_of(std::span(words).subspan(start), bucket));
      starts_.push_back(starts_.back() + static_cast<std::uint32_t>(words.size() - start));
    }
    return words;
  }

  std::vector<Part> parts_;
  std::uint32_t stretches_ = 0;
  std::vector<std::shared_ptr<const Locator>> sources_;
  std::vector<Words> renumbered_;  // By source.
  std::vector<std::uint64_t> fresh_;
  std::size_t next_fresh_ = 0;
  std::vector<std::uint64_t> stripe_, listed_, merged_;
  Words starts_{0};
};

Result<std::shared_ptr<Locator>> Locator::make(const std::shared_ptr<const BlockHome>& home, const std::string& name,
                                               const Shape& shape, std::span<const Source> sources,
                                               std::span<const Segment> segments) {
  std::uint64_t size_bytes = 0;
  for (const Source& source : sources) size_bytes += static_cast<std::uint64_t>(source.locator->file_bytes());
  for (const Segment& segment : segments) size_bytes += segment.rows * sizeof(std::uint32_t);
  TH_TRY(check_room_for_derived(home->env, size_bytes));
  Writer writer;
  for (const Source& source : sources) writer.add(source);
  for (const Segment& segment : segments) TH_TRY(writer.add(segment));
  TH_TRY(home->env.disk.make_folder(home->folder));
  auto made = std::move(writer).finish(home, name, shape);
  if (!made) remove(*home, name);
  return made;
}

Result<Locator::Head> Locator::read_head(const File& file) {
  const auto [bytes, offset] = TH_TRY(read_file_head(file));
  Head head = TH_TRY(decode<Head>(bytes));
  std::uint64_t stretches = 0;
  for (const auto& [sum, its_stretches] : head.blocks) stretches += its_stretches;
  const Words& buckets = head.bucket_words;
  const std::uint64_t words = std::accumulate(buckets.begin(), buckets.end(), std::uint64_t{0});
  if (head.format != Head().format || head.secret_check != secret_check() ||
      std::bit_ceil(stretches) != buckets.size() || std::ranges::count(buckets, 0) > 0 || words > UINT32_MAX ||
      words * sizeof(std::uint32_t) != offset) {
    return fail(Code::corrupt, "bad_locator", "it is not of this node");
  }
  return head;
}

std::shared_ptr<Locator> Locator::reopen(const std::shared_ptr<const BlockHome>& home, const std::string& name,
                                         const std::shared_ptr<File>& file, const Head& head, const Layout& layout) {
  if (head.table != layout.shape->table || head.primary_key != layout.shape->primary_key) return nullptr;
  std::multimap<std::pair<std::uint64_t, std::uint32_t>, std::shared_ptr<const Block>> free;
  for (const Segment& one : layout.segments)
    free.insert({{one.block->summary().sum, stretches_of(one.rows)}, one.block});
  std::vector<Part> parts;
  for (std::uint32_t first = 0; const auto& [sum, stretches] : head.blocks) {
    const auto same = free.extract({sum, stretches});
    parts.push_back({same ? same.mapped() : nullptr, std::exchange(first, first + stretches), stretches, sum});
  }
  if (free.size() == layout.segments.size()) return nullptr;
  Words starts{0};
  std::partial_sum(head.bucket_words.begin(), head.bucket_words.end(), std::back_inserter(starts));
  return std::make_shared<Locator>(home, name, file, std::move(parts), std::move(starts));
}

Locator::Locator(std::shared_ptr<const BlockHome> home, std::string name, std::shared_ptr<File> file,
                 std::vector<Part> parts, std::vector<std::uint32_t> starts)
    : home_(std::move(home)),
      name_(std::move(name)),
      file_(std::move(file)),
      parts_(std::move(parts)),
      starts_(std::move(starts)),
      bits_(std::countr_zero(starts_.size() - 1)),
      charge_(home_->cache, bytes_of(starts_).size()),
      chunks_((starts_.size() - 2) / kChunkBuckets + 1) {
  disk_gauge(*home_).Increment(file_bytes());
}

Locator::~Locator() { disk_gauge(*home_).Decrement(file_bytes()); }

void Locator::remove_file() const { remove(*home_, name_); }

std::uint32_t Locator::bucket_of(std::uint64_t hash) const {
  return static_cast<std::uint32_t>(hash >> kHashBits >> (kHashBits - bits_));
}

Result<> Locator::read(Run buckets, Words& words) const {
  const std::uint32_t first = starts_[buckets.begin];
  words.resize(starts_[buckets.end] - first);
  TH_TRY(file_->read(std::uint64_t{first} * sizeof first,
                     {reinterpret_cast<char*>(words.data()), bytes_of(words).size()}));
  for (std::uint32_t bucket = buckets.begin; bucket < buckets.end; ++bucket) {
    const auto all = std::span(words).subspan(starts_[bucket] - first, starts_[bucket + 1] - starts_[bucket]);
    if (all.back() != sum_of(all.first(all.size() - 1), bucket))
      return fail(Code::corrupt, "checksum", "a bucket is damaged");
  }
  return {};
}

// The cache cannot take a chunk back, so chunks come in only while it is nearly empty.
Result<const std::uint32_t*> Locator::cached(std::uint32_t bucket) {
  Words& chunk = chunks_[bucket / kChunkBuckets];
  const std::uint32_t first = bucket - bucket % kChunkBuckets;
  if (chunk.empty()) {
    if (home_->cache->used_bytes() >= home_->cache->capacity_bytes() / 4) return nullptr;
    Words words;
    TH_TRY(read(Run{first, 1U << bits_}.first(kChunkBuckets), words));
    chunk = std::move(words);
    chunk_charges_.emplace_back(home_->cache, bytes_of(chunk).size());
  }
  return &chunk[starts_[bucket] - starts_[first]];
}

Result<> Locator::find(std::span<const std::uint64_t> hashes, std::vector<Hit>& hits) {
  struct Probe {
    const std::uint32_t* words;
    std::uint32_t size;
    std::uint32_t lowest;  // Of the words that it is after.
    std::uint32_t guess;
  };
  std::array<Probe, kKeysAtOnce> probes{};
  for (std::uint32_t first = 0; first < hashes.size(); first += kKeysAtOnce) {
    const auto some = hashes.subspan(first, std::min(kKeysAtOnce, hashes.size() - first));
    for (const std::uint64_t hash : some) __builtin_prefetch(&starts_[bucket_of(hash)]);
    for (std::size_t at = 0; at < some.size(); ++at) {
      const std::uint32_t bucket = bucket_of(some[at]);
      const std::uint32_t size = starts_[bucket + 1] - starts_[bucket] - 1;
      const auto lowest = static_cast<std::uint32_t>(some[at] >> kHashBits << bits_);
      const auto guess = static_cast<std::uint32_t>(std::uint64_t{lowest} * size >> kHashBits);
      probes[at] = {TH_TRY(cached(bucket)), size, lowest, guess};
      if (probes[at].words != nullptr) __builtin_prefetch(probes[at].words + guess);
    }
    for (std::uint32_t at = 0; at < some.size(); ++at) {
      auto [words, size, lowest, place] = probes[at];
      if (words == nullptr) {
        const std::uint32_t bucket = bucket_of(some[at]);
        TH_TRY(read({bucket, bucket + 1}, lone_bucket_));
        words = lone_bucket_.data();
      }
      while (place > 0 && words[place - 1] >= lowest) --place;
      while (place < size && words[place] < lowest) ++place;
      for (; place < size && (words[place] - lowest) >> bits_ == 0; ++place) {
        const std::uint32_t stretch = words[place] - lowest;
        const auto part = std::ranges::upper_bound(parts_, stretch, {}, &Part::first_stretch) - 1;
        hits.push_back({first + at, static_cast<std::uint32_t>(part - parts_.begin()),
                        (stretch - part->first_stretch) * kStretchRows});
      }
    }
  }
  return {};
}

Result<> Locator::list(Range hashes, std::span<const std::uint32_t> renumbered,
                       std::vector<std::uint64_t>& entries) const {
  const auto bucket_at = [this](std::int64_t hash) { return bucket_of(static_cast<std::uint64_t>(hash) << kHashBits); };
  const Run buckets{bucket_at(hashes.min), bucket_at(hashes.max) + 1};
  Words words;
  TH_TRY(read(buckets, words));
  auto word = words.begin();
  for (std::uint32_t bucket = buckets.begin; bucket < buckets.end; ++bucket, ++word) {
    for (const auto end = word + (starts_[bucket + 1] - starts_[bucket] - 1); word != end; ++word) {
      const std::uint64_t hash = (std::uint64_t{bucket} << kHashBits | *word) >> bits_;
      const std::uint32_t stretch = renumbered[*word & ((1U << bits_) - 1)];
      if (stretch != kGone && hashes.contains(static_cast<std::int64_t>(hash)))
        entries.push_back(hash << kHashBits | stretch);
    }
  }
  return {};
}

}  // namespace th::rows
