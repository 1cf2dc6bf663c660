// How a CheckedFile shows that it has the very text, and so the values, of an earlier load.

#include <zlib.h>

#include "cli/load/checked_file.h"

namespace th::load {

std::uint32_t extend_crc(std::uint32_t crc, std::string_view more) {
  if (more.empty()) return crc;
  return static_cast<std::uint32_t>(crc32_z(crc, reinterpret_cast<const Bytef*>(more.data()), more.size()));
}

Result<TextStarts> CheckedFile::text_starts(std::set<std::uint64_t> sizes_bytes) const {
  constexpr std::uint64_t kStepBytes = 256_KiB;
  const Result<TextStarts> found = [&]() -> Result<TextStarts> {
    const Input input = packed_ ? TH_TRY(snapshot_->open(schema_, {})) : TH_TRY(snapshot_->open_bytes());
    TextStarts starts;
    TextSum sum;
    for (bool ended = false; !ended;) {
      const auto next = sizes_bytes.upper_bound(sum.size_bytes);
      const Bytes more = TH_TRY(
          input.text->read(next == sizes_bytes.end() ? kStepBytes : std::min(kStepBytes, *next - sum.size_bytes)));
      ended = more.empty();
      if (ended || sizes_bytes.contains(sum.size_bytes))
        starts[sum] = ended || more.front() == '\n' || more.front() == '\r' ? LineThere::ends : LineThere::goes_on;
      sum = {sum.size_bytes + more.size(), extend_crc(sum.crc, more)};
    }
    // Another file may have taken the name.
    if ((packed_ ? TH_TRY(snapshot_->extend_crc(0, 0, bytes_.size_bytes)) : sum.crc) != bytes_.crc) return changed();
    return starts;
  }();
  return found ? found : explain(fault_of_rereading(found.error()));
}

Result<std::optional<RowRun>> CheckedFile::rows_of_text(TextSum text, bool ends_in_a_row) const {
  if (text == text_sum() && (parquet_ || packed_)) return run_;
  const TextStarts starts = parquet_ ? TextStarts() : TH_TRY(text_starts({text.size_bytes}));
  if (!starts.contains(text) || (ends_in_a_row && starts.at(text) == LineThere::goes_on)) return std::nullopt;
  RowRun run;
  const auto add = [&](Piece piece) -> Result<> {
    const Surveyed surveyed = survey_piece(std::move(piece), kMaxColumns, UINT64_MAX);
    run.append(surveyed.run);
    return surveyed.survey ? Result<>() : std::unexpected(surveyed.survey.error());
  };
  const Result<> read = [&]() -> Result<> {
    const Input input = TH_TRY(snapshot_->open(schema_, {}));
    Cutter cutter(*schema_, format_, options_, 0);
    std::uint64_t left_bytes = text.size_bytes;
    for (; left_bytes >= reading_.piece_bytes(); left_bytes -= reading_.piece_bytes()) {
      std::optional<Piece> piece = TH_TRY(cutter.add(TH_TRY(input.text->read(reading_.piece_bytes()))));
      if (piece) TH_TRY(add(*std::move(piece)));
    }
    Piece last = cutter.finish(TH_TRY(input.text->read(left_bytes)));
    if (!ends_in_a_row) last.body.resize(TH_TRY(finished_bytes(*schema_, format_, options_, last.body)));
    return add(std::move(last));
  }();
  if (read) return run;
  if (read.error().code == Code::bad_request) return std::nullopt;
  return explain(read.error());
}

bool CheckedFile::is_intact() const { return snapshot_->extend_crc(0, 0, bytes_.size_bytes) == bytes_.crc; }

}  // namespace th::load
