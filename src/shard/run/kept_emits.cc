#include "shard/run/kept_emits.h"

#include "base/check.h"
#include "base/codec.h"

namespace th {
namespace {

// About 250 keys with a measure or two. A tally of more keys grows nearly as fast as its rows, and so saves little.
constexpr std::uint64_t kMostRecordedBytes = 16_KiB;
// The first texts of a batch keep their codes, which lets the sink look each up once.
constexpr std::size_t kComparedTexts = 8;

}  // namespace

void EmitRecorder::add(const Emitted& emitted) {
  if (too_large_) return;
  if (tallies_.empty()) tallies_ = {layouts_.begin(), layouts_.end()};
  const auto fits = [&] {
    std::uint64_t size_bytes = 0;
    for (const FlatTally& tally : tallies_) size_bytes += tally.size_bytes();
    too_large_ = size_bytes > kMostRecordedBytes;
    return !too_large_;
  };
  const auto text_of = [&](std::int64_t code) { return emitted.texts[code]; };
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    layouts_[at].key_kind == abi::KeyKind::integer
        ? tallies_[at].enter(emitted.keys[at])
        : tallies_[at].enter(CodedTexts{emitted.keys[at], emitted.texts.size(), text_of});
  }
  if (!fits()) return;
  const EmittedValues* measure = emitted.measures.data();
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    for (std::size_t column = 0; column < layouts_[at].columns.size(); ++column, ++measure)
      tallies_[at].add(column, measure->values, measure->entries, measure->indexes);
  }
  fits();
}

// The length of the longest list, and for each tally its keys and then the cells of each measure.
bool EmitRecorder::write(Bytes& out) const {
  if (too_large_ || tallies_.empty()) return !too_large_;
  Bytes lists;
  abi::Writer writer(lists);
  std::size_t longest = 0;
  std::vector<FlatTally::Cell> cells;
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    const abi::TallyLayout& layout = layouts_[at];
    const KeySet& keys = tallies_[at].keys();
    writer.put(keys.size());
    longest = std::max<std::size_t>(longest, keys.size());
    if (layout.key_kind == abi::KeyKind::integer) {
      for (const std::int64_t key : keys.integers()) writer.put(key);
    } else {
      for (std::uint32_t number = 0; number < keys.size(); ++number) writer.put(keys.text(number));
    }
    for (std::size_t column = 0; column < layout.columns.size(); ++column) {
      if (!tallies_[at].list_cells(column, cells)) return false;
      writer.put(cells.size());
      longest = std::max(longest, cells.size());
      for (const FlatTally::Cell& cell : cells) {
        writer.put(cell.value);
        if (!layout.scalar) writer.put(cell.number);
        if (layout.columns[column].sparse) writer.put(cell.index);
      }
    }
  }
  out.append(encode(longest)).append(lists);
  return longest <= Emitted::kMostRows;
}

EmitPlayer::EmitPlayer(std::span<const abi::TallyLayout> layouts) : layouts_(layouts), keys_(layouts.size()) {
  std::size_t measures = 0;
  for (const abi::TallyLayout& layout : layouts) measures += layout.columns.size();
  measures_.resize(measures);
}

std::int64_t EmitPlayer::code_of(std::string_view text) {
  const std::size_t codes = bounds_.size() - 1;
  for (std::size_t code = 0; code < std::min(codes, kComparedTexts); ++code) {
    if (std::string_view(text_.data() + bounds_[code], bounds_[code + 1] - bounds_[code]) == text)
      return static_cast<std::int64_t>(code);
  }
  text_.insert(text_.end(), text.begin(), text.end());
  bounds_.push_back(static_cast<std::uint32_t>(text_.size()));
  return static_cast<std::int64_t>(codes);
}

Result<> EmitPlayer::add(std::string_view recorded, EmitSink& sink) {
  if (recorded.empty()) return {};
  abi::Reader in(recorded);
  const auto longest = in.get<std::size_t>();
  if (longest_ + longest > Emitted::kMostRows) TH_TRY(flush(sink));
  longest_ += longest;
  Measure* measure = measures_.data();
  for (std::size_t at = 0; at < layouts_.size(); ++at) {
    const abi::TallyLayout& layout = layouts_[at];
    const std::size_t first_entry = keys_[at].size();
    const bool integer = layout.key_kind == abi::KeyKind::integer;
    for (auto left = in.get<std::uint32_t>(); left > 0; --left)
      keys_[at].push_back(integer ? in.get<std::int64_t>() : code_of(in.get<std::string_view>()));
    for (const abi::ColumnHeader& column : layout.columns) {
      for (auto left = in.get<std::size_t>(); left > 0; --left) {
        measure->values.push_back(in.get<std::int64_t>());
        if (!layout.scalar)
          measure->entries.push_back(static_cast<std::uint16_t>(first_entry + in.get<std::uint32_t>()));
        if (column.sparse) measure->indexes.push_back(in.get<std::int32_t>());
      }
      ++measure;
    }
  }
  TH_CHECK(in.ok() && in.rest().empty());
  return {};
}

Result<> EmitPlayer::flush(EmitSink& sink) {
  if (std::exchange(longest_, 0) == 0) return {};
  const absl::InlinedVector<std::span<const std::int64_t>, 4> keys(keys_.begin(), keys_.end());
  absl::InlinedVector<EmittedValues, 8> values;
  for (const Measure& measure : measures_) values.push_back({measure.values, measure.entries, measure.indexes});
  const EmittedTexts::Dictionary dictionary{0, bounds_.data(), text_.data()};
  TH_TRY(sink.add({keys, values, EmittedTexts({&dictionary, 1}, static_cast<std::uint32_t>(bounds_.size() - 1))}));
  for (auto& column : keys_) column.resize(0);
  for (Measure& measure : measures_) {
    measure.values.resize(0);
    measure.entries.resize(0);
    measure.indexes.clear();
  }
  bounds_.resize(1);
  text_.resize(0);
  return {};
}

}  // namespace th
