#include "shard/sums/series.h"

#include <absl/container/fixed_array.h>

#include <map>

#include "base/check.h"
#include "base/hash.h"
#include "rows/block/block_cache.h"

namespace th::sums {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kRecordHeadBytes = kChecksumBytes + sizeof(std::int64_t);
constexpr std::uint32_t kPeaksNumber = 0;  // A record's number is that of its members.
constexpr std::uint32_t kExtractNumber = UINT32_MAX;
constexpr std::uint64_t kMostFileBytes = 256_MiB;
constexpr std::uint32_t kMostPrefetchedBytes = 5_KiB;  // Of a record. The CPU then follows by itself.
constexpr std::int64_t kMostRows = std::int64_t{1} << 48;

template <class T>
T load(std::string_view bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

// Of the integers that hold every value whose bits are among these, and its complement.
std::uint8_t width_for(UInt128 bits) {
  if (bits > INT64_MAX) return sizeof(abi::Wide);
  return bits > INT32_MAX ? 8 : bits > INT16_MAX ? 4 : bits > INT8_MAX ? 2 : 1;
}
UInt128 bits_of(Int128 value) { return static_cast<UInt128>(value < 0 ? ~value : value); }
Int128 no_peak_of(std::uint8_t width) { return width > 8 ? kNoPeak : -(Int128{1} << (8 * width - 1)); }

// Whether no value is beyond what a partial may hold.
bool are_in_range(const abi::Ints& values) {
  constexpr std::int64_t kMostCarry = kLargestValue >> 64;
  for (std::size_t at = 0; values.width() == sizeof(abi::Wide) && at < values.size(); ++at) {
    if (values.wide(at).carry > kMostCarry || values.wide(at).carry < -kMostCarry) return false;
  }
  return true;
}

template <class Value>
void append_ints(Bytes& out, std::uint8_t width, std::span<const std::uint32_t> cells, Value value_of) {
  std::size_t end = out.size();
  out.resize(end + cells.size() * width + sizeof(abi::Wide));
  for (const std::uint32_t cell : cells) {
    const abi::Wide value = abi::Wide::of(value_of(cell));
    std::memcpy(&out[end], &value, sizeof value);  // The low bytes come first.
    end += width;
  }
  out.resize(end);
}

void seal(std::span<char> piece, std::uint64_t seed, std::uint32_t number) {
  const std::uint64_t sum = checksum(std::string_view(piece).substr(kChecksumBytes), seed + number);
  std::memcpy(piece.data(), &sum, sizeof sum);
}

// The offset and size of the record of so many members.
std::pair<std::uint64_t, std::uint32_t> extent_of(const SeriesPlace& place, std::uint32_t members) {
  if (members == place.members) return {place.last_offset, place.last_bytes};
  return {place.first_offset + std::uint64_t{members - 1} * place.stride_bytes, place.record_bytes};
}

// Nothing unless the row cache may keep it.
std::optional<rows::PartId> part_of_record(const Series& series, std::uint32_t members, const rows::Block* block) {
  const std::uint64_t offset = extent_of(series.place, members).first;
  if (block == nullptr || series.file->has_image() || offset > UINT32_MAX) return std::nullopt;
  return rows::PartId{rows::PartKind::record, series.file->id(), static_cast<std::uint32_t>(offset)};
}

void append_head(Bytes& out, std::int64_t rows) {
  out.append(kChecksumBytes, '\0').append(reinterpret_cast<const char*>(&rows), sizeof rows);
}

void append_record(Bytes& out, const Totals& prefix, const Legend& legend, std::uint8_t width, bool fine) {
  append_head(out, prefix.rows);
  append_ints(out, width, legend.sums, [&](std::uint32_t cell) { return static_cast<Int128>(prefix.sums[cell]); });
  if (prefix.tops) prefix.tops->write(out, fine);
}

// Returns their width.
std::uint8_t append_peaks(Bytes& out, std::span<const Totals> members, const Legend& legend, std::uint64_t seed) {
  if (legend.peaks.empty()) return 1;
  UInt128 bits = 0;
  for (const Totals& member : members) {
    for (const Int128 peak : member.peaks) bits |= peak == kNoPeak ? 0 : bits_of(peak) | bits_of(peak - 1);
  }
  const std::uint8_t width = width_for(bits);
  const std::size_t begin = out.size();
  out.append(kChecksumBytes, '\0');
  for (const Totals& member : members) {
    append_ints(out, width, legend.peaks, [&](std::uint32_t cell) {
      return cell < member.peaks.size() && member.peaks[cell] != kNoPeak ? member.peaks[cell] : no_peak_of(width);
    });
  }
  seal(std::span(out).subspan(begin), seed, kPeaksNumber);
  return width;
}

// Returns its size.
std::uint32_t append_extract(Bytes& out, std::span<const TopExtract* const> steps, std::uint64_t seed) {
  const Bytes extract = steps.empty() ? Bytes() : TopExtract::write(steps);
  if (extract.empty()) return 0;
  const std::size_t begin = out.size();
  seal(std::span(out.append(kChecksumBytes, '\0').append(extract)).subspan(begin), seed, kExtractNumber);
  return out.size() - begin;
}

}  // namespace

Result<> Totals::add(const Totals& more) {
  rows += more.rows;
  add_to(sums, more.sums);
  raise_to(peaks, more.peaks);
  if (extract) extract->add(more.extract ? &*more.extract : nullptr);
  return tops && more.tops ? tops->add(*more.tops) : Result<>();
}

Result<> SeriesWriter::add(std::uint64_t seed, const Cells& cells, std::span<const Totals> members,
                           const TopLayout* tops, bool fine) {
  total_.assign(cells.sums(), 0);
  any_.assign(cells.sums(), 0);
  peaks_.assign(cells.peaks(), kNoPeak);
  UInt128 bits = 0;
  for (const Totals& member : members) {
    for (std::size_t cell = 0; cell < member.sums.size(); ++cell) {
      bits |= bits_of(static_cast<Int128>(total_[cell] += member.sums[cell]));
      any_[cell] |= member.sums[cell];
    }
    raise_to(peaks_, member.peaks);
  }
  legend_bytes_.clear();
  const Legend& legend = cells.write_legend(any_, peaks_, legend_bytes_);
  if (legend.sums.size() + legend.peaks.size() > Cells::kMostStored)
    return fail(Code::budget, "keys", "the tallies are too large for stored sums");
  Added added{{.seed = seed,
               .legend_sum = checksum(legend_bytes_),
               .members = static_cast<std::uint32_t>(members.size()),
               .legend_bytes = static_cast<std::uint32_t>(legend_bytes_.size()),
               .sum_width = width_for(bits)}};
  SeriesPlace& place = added.place;
  Totals& prefix = prefix_;
  prefix.rows = 0;
  prefix.sums.assign(cells.sums(), 0);
  prefix.peaks.clear();
  tops != nullptr ? void(prefix.tops.emplace(*tops)) : prefix.tops.reset();
  const std::size_t sums_bytes = kRecordHeadBytes + legend.sums.size() * place.sum_width;
  added.ends.reserve(members.size() - 1);
  if (members.size() > 1) added.records.reserve((members.size() - 1) * sums_bytes + sizeof(abi::Wide));
  added.tail.reserve(sums_bytes + legend_bytes_.size() + 2 * sizeof(abi::Wide) +
                     members.size() * legend.peaks.size() * sizeof(std::int64_t));
  for (const Totals& member : members.first(members.size() - 1)) {
    TH_TRY(prefix.add(member));
    const std::size_t begin = added.records.size();
    append_record(added.records, prefix, legend, place.sum_width, fine);
    added.ends.push_back(added.records.size());
    place.record_bytes = std::max<std::uint32_t>(place.record_bytes, added.records.size() - begin);
  }
  TH_TRY(prefix.add(members.back()));
  append_record(added.tail, prefix, legend, place.sum_width, /*fine=*/true);
  seal(added.tail, seed, place.members);
  place.last_bytes = added.tail.size();
  place.peak_width = append_peaks(added.tail.append(legend_bytes_), members, legend, seed);
  place.peaks_bytes = added.tail.size() - place.last_bytes - place.legend_bytes;
  std::vector<const TopExtract*> extracts;
  for (const Totals& member : members[0].extract ? members : members.first(0)) extracts.push_back(&*member.extract);
  place.extract_bytes = append_extract(added.tail, extracts, seed);
  added_.push_back(std::move(added));
  return {};
}

void Records::add(std::int64_t rows, const TopCells& prefix, bool is_last) {
  append_head(bytes, rows);
  prefix.write(bytes, /*fine=*/is_last);
  ends.push_back(bytes.size());
}

void SeriesWriter::add_tops(std::uint64_t seed, Records records, std::span<const TopExtract> extracts) {
  Added& added = added_.emplace_back(
      SeriesPlace{.seed = seed, .legend_sum = checksum(""), .members = static_cast<std::uint32_t>(records.ends.size())},
      std::move(records.bytes), std::move(records.ends));
  SeriesPlace& place = added.place;
  added.ends.pop_back();
  std::uint32_t begin = 0;
  for (const std::uint32_t end : added.ends)
    place.record_bytes = std::max(place.record_bytes, end - std::exchange(begin, end));
  added.tail = added.records.substr(begin);
  seal(added.tail, seed, place.members);
  place.last_bytes = added.tail.size();
  std::vector<const TopExtract*> steps;
  for (const TopExtract& step : extracts) steps.push_back(&step);
  place.extract_bytes = append_extract(added.tail, steps, seed);
}

void SeriesWriter::add_large(std::uint64_t seed, std::string_view legend, std::span<const Bytes> records,
                             std::span<const std::int64_t> rows) {
  Added& added = added_.emplace_back(SeriesPlace{.seed = seed,
                                                 .legend_sum = checksum(legend),
                                                 .members = static_cast<std::uint32_t>(records.size()),
                                                 .legend_bytes = static_cast<std::uint32_t>(legend.size()),
                                                 .is_large = true});
  for (std::size_t number = 0; number < records.size(); ++number) {
    Bytes& out = number + 1 < records.size() ? added.records : added.tail;
    append_head(out, rows[number]);
    out += records[number];
    if (&out == &added.tail) break;
    added.ends.push_back(out.size());
    added.place.record_bytes =
        std::max<std::uint32_t>(added.place.record_bytes, kRecordHeadBytes + records[number].size());
  }
  seal(added.tail, seed, added.place.members);
  added.place.last_bytes = added.tail.size();
  added.tail += legend;
}

Result<Bytes> SeriesWriter::finish(std::vector<SeriesPlace>& places) && {
  std::map<std::uint32_t, std::vector<SeriesPlace*>> by_members;
  for (Added& added : added_) by_members[added.place.members].push_back(&added.place);
  std::uint64_t size_bytes = 0;
  for (const auto& [members, alike] : by_members) {
    std::uint64_t stride_bytes = 0;
    for (SeriesPlace* place : alike)
      place->first_offset = size_bytes + std::exchange(stride_bytes, stride_bytes + place->record_bytes);
    for (SeriesPlace* place : alike) place->stride_bytes = stride_bytes;
    size_bytes += stride_bytes * (members - 1);
  }
  for (Added& added : added_) added.place.last_offset = std::exchange(size_bytes, size_bytes + added.tail.size());
  if (size_bytes > kMostFileBytes) return fail(Code::budget, "memory", "the sums of one node are too large");
  Bytes bytes(size_bytes, '\0');
  for (const auto& [place, records, ends, tail] : added_) {
    for (std::uint32_t number = 0, begin = 0; number < ends.size(); begin = ends[number++]) {
      const std::span record(&bytes[place.first_offset + std::size_t{number} * place.stride_bytes], place.record_bytes);
      records.copy(record.data(), ends[number] - begin, begin);
      seal(record, place.seed, number + 1);
    }
    tail.copy(&bytes[place.last_offset], tail.size());
    places.push_back(place);
  }
  return bytes;
}

void PeakTable::raise(rows::Run members, PeakCells& peaks) const {
  if (members.size() == 0) return;
  values_.visit([&](auto value_at) {
    const auto none = static_cast<decltype(value_at(0))>(no_peak_of(values_.width()));
    absl::FixedArray<decltype(value_at(0))> best(cells_.size(), none);
    for (std::size_t member = members.begin; member < members.end; ++member) {
      for (std::size_t at = 0; at < best.size(); ++at)
        best[at] = std::max(best[at], value_at(member * best.size() + at));
    }
    for (std::size_t at = 0; at < best.size(); ++at) {
      if (best[at] != none) peaks[cells_[at]] = std::max<Int128>(peaks[cells_[at]], best[at]);
    }
  });
}

bool PeakTable::beats(std::uint32_t member, const PeakCells& peaks) const {
  const Int128 none = no_peak_of(values_.width());
  for (std::size_t at = 0; at < cells_.size(); ++at) {
    const Int128 value = values_.wide(member * cells_.size() + at).value();
    if (value > peaks[cells_[at]] && value != none) return true;
  }
  return false;
}

std::unexpected<Error> SeriesReader::damaged(const Series& series) {
  series.file->is_damaged_ = true;
  return fail(Code::corrupt, kDamagedSums, "the stored sums in {} are damaged or missing", series.file->path_);
}

Result<SeriesReader::Piece> SeriesReader::read(const Series& series, std::uint64_t offset, std::uint32_t size_bytes,
                                               Bytes& buffer) {
  const SumsFile& from = *series.file;
  if (offset + size_bytes > from.size_bytes_) return damaged(series);
  if (from.has_image() || size_bytes == 0)
    return std::string_view(from.image_).substr(size_bytes == 0 ? 0 : offset, size_bytes);
  std::shared_ptr<File> file = from.open_.get();
  if (!file) file = files_.open(*from.env_, from.path_, {series.file, &from.open_}).value_or(nullptr);
  if (!file) return damaged(series);
  if (buffer.size() < size_bytes) buffer.resize(size_bytes);
  const std::span out(buffer.data(), size_bytes);
  if (misses_ == nullptr) return file->read(offset, out) ? Result<Piece>(std::string_view(out)) : damaged(series);
  const Result<bool> found = misses_->read(file, offset, out);
  if (!found) return damaged(series);
  return *found ? Piece(std::string_view(out)) : std::nullopt;
}

// Without its checksum.
Result<SeriesReader::Piece> SeriesReader::read_sealed(const Series& series, std::uint64_t offset,
                                                      std::uint32_t size_bytes, std::uint32_t number, Bytes& buffer) {
  if (size_bytes < kChecksumBytes) return damaged(series);
  const Piece piece = TH_TRY(read(series, offset, size_bytes, buffer));
  if (!piece) return piece;
  const std::string_view content = piece->substr(kChecksumBytes);
  if (checksum(content, series.place.seed + number) != load<std::uint64_t>(*piece)) return damaged(series);
  return content;
}

void SeriesReader::foresee(const Series& series, rows::Run members, const rows::Block* block, rows::PartHints& hints) {
  for (const std::uint32_t number : {members.begin, members.end}) {
    if (const auto id = number > 0 ? part_of_record(series, number, block) : std::nullopt) hints.add(*block, {&*id, 1});
  }
}

void SeriesReader::prefetch(const Series& series, rows::Run members, const rows::Block* block) {
  const std::string_view image = series.file->image_;
  for (const std::uint32_t number : {members.begin, members.end}) {
    if (number == 0) continue;
    const auto [offset, size_bytes] = extent_of(series.place, number);
    if (offset < image.size()) {
      rows::prefetch(&image[offset], std::min(size_bytes, kMostPrefetchedBytes));
    } else if (const auto id = part_of_record(series, number, block)) {
      if (const auto kept = block->find<Bytes>(*id))
        rows::prefetch(kept->data(), std::min(size_bytes, kMostPrefetchedBytes));
    }
  }
}

Result<SeriesReader::Piece> SeriesReader::record_of(const Series& series, std::uint32_t members,
                                                    const rows::Block* block) {
  const auto [offset, size_bytes] = extent_of(series.place, members);
  const std::optional<rows::PartId> id = part_of_record(series, members, block);
  if (!id) return read_sealed(series, offset, size_bytes, members, buffer_);
  cached_ = block->find<Bytes>(*id);
  if (cached_) {
    TH_PROBE("sums.record_cached");
    return *cached_;
  }
  const Piece record = TH_TRY(read_sealed(series, offset, size_bytes, members, buffer_));
  if (record && (misses_ == nullptr || !misses_->is_retry()) &&
      block->cache().is_wanted_again(rows::mix_key(series.place.seed, members)))
    block->keep(*id, Bytes(*record), record->size() + rows::kPartBytes);
  return record;
}

Result<SeriesReader::Piece> SeriesReader::read_legend(const Series& series) {
  const SeriesPlace& place = series.place;
  const Piece bytes =
      TH_TRY(read(series, std::uint64_t{place.last_offset} + place.last_bytes, place.legend_bytes, buffer_));
  if (bytes && checksum(*bytes) != place.legend_sum) return damaged(series);
  return bytes;
}

// Null after a miss.
Result<const Legend*> SeriesReader::legend_of(const Series& series) {
  const SeriesPlace& place = series.place;
  if (const auto found = legends_.find(place.legend_sum); found != legends_.end()) return &found->second;
  const Piece bytes = TH_TRY(read_legend(series));
  if (!bytes) return nullptr;
  Result<Legend> legend = cells_.read_legend(*bytes);
  if (!legend) return legend.error().code == Code::corrupt ? damaged(series) : std::unexpected(legend.error());
  return &legends_.emplace(place.legend_sum, *std::move(legend)).first->second;
}

Result<std::int64_t> SeriesReader::add_prefix(const Series& series, std::uint32_t members, int sign, SumCells& sums,
                                              TopCells* tops, const rows::Block* block) {
  if (members == 0) return 0;
  const SeriesPlace& place = series.place;
  const Legend* const legend = TH_TRY(legend_of(series));
  const Piece record = TH_TRY(record_of(series, members, block));
  if (!record || legend == nullptr) return 0;
  const std::size_t sums_begin = kRecordHeadBytes - kChecksumBytes;
  const std::size_t sums_bytes = legend->sums.size() * place.sum_width;
  if (record->size() < sums_begin + sums_bytes) return damaged(series);
  sums.resize(cells_.sums());
  const abi::Ints values(place.sum_width, record->substr(sums_begin, sums_bytes));
  if (!are_in_range(values)) return damaged(series);
  values.visit([&](auto value_at) {
    for (std::size_t at = 0; const std::uint32_t cell : legend->sums) {
      const auto value = static_cast<UInt128>(Int128{value_at(at++)});
      sums[cell] += sign < 0 ? -value : value;
    }
  });
  if (tops != nullptr) TH_TRY(tops->add(record->substr(sums_begin + sums_bytes), sign));
  const auto rows = load<std::int64_t>(*record);
  if (rows < 0 || rows > kMostRows) return damaged(series);
  return sign * rows;
}

Result<std::int64_t> SeriesReader::add(const Series& series, rows::Run members, int sign, SumCells& sums,
                                       TopCells* tops, const rows::Block* block) {
  if (std::max(members.begin, members.end) > series.place.members) return damaged(series);
  const std::int64_t rows = TH_TRY(add_prefix(series, members.end, sign, sums, tops, block));
  return rows + TH_TRY(add_prefix(series, members.begin, -sign, sums, tops, block));
}

Result<std::int64_t> SeriesReader::add(const Series& series, rows::Run members, LargeSums& sums) {
  if (members.end > series.place.members) return damaged(series);
  const auto check = [&](const Result<>& added) -> Result<> {
    return !added && added.error().code == Code::corrupt ? damaged(series) : added;
  };
  // After a miss, the reads only start the disk.
  const auto goes_on = [this] { return misses_ == nullptr || misses_->empty(); };
  if (std::exchange(large_legend_, series.place.legend_sum) != series.place.legend_sum) {
    const Piece legend = TH_TRY(read_legend(series));
    if (legend && goes_on()) TH_TRY(check(sums.read_legend(*legend)));
  }
  std::int64_t all_rows = 0;
  for (const auto& [number, sign] : {std::pair(members.end, 1), {members.begin, -1}}) {
    const Piece record = number > 0 ? TH_TRY(record_of(series, number)) : std::nullopt;
    if (!record || !goes_on()) continue;
    const std::int64_t rows = record->size() < sizeof rows ? -1 : load<std::int64_t>(*record);
    if (rows < 0 || rows > kMostRows) return damaged(series);
    TH_TRY(check(sums.add_record(record->substr(sizeof rows), sign)));
    all_rows += sign * rows;
  }
  return all_rows;
}

Result<SeriesReader::Piece> SeriesReader::extract(const Series& series) {
  const SeriesPlace& place = series.place;
  const std::uint64_t offset =
      std::uint64_t{place.last_offset} + place.last_bytes + place.legend_bytes + place.peaks_bytes;
  return read_sealed(series, offset, place.extract_bytes, kExtractNumber, buffer_);
}

Result<PeakTable> SeriesReader::peaks(const Series& series, Bytes& buffer) {
  const SeriesPlace& place = series.place;
  const Legend* const legend = TH_TRY(legend_of(series));
  if (legend != nullptr && legend->peaks.empty()) return PeakTable({}, {});
  if (legend == nullptr && place.peaks_bytes == 0) return PeakTable({}, {});
  const std::uint64_t offset = std::uint64_t{place.last_offset} + place.last_bytes + place.legend_bytes;
  const Piece values = TH_TRY(read_sealed(series, offset, place.peaks_bytes, kPeaksNumber, buffer));
  if (!values || legend == nullptr) return PeakTable({}, {});
  if (values->size() != legend->peaks.size() * place.members * place.peak_width ||
      !are_in_range({place.peak_width, *values}))
    return damaged(series);
  return PeakTable({place.peak_width, *values}, legend->peaks);
}

}  // namespace th::sums
