#include "shard/tree/ladder.h"

#include <absl/container/fixed_array.h>

#include "base/check.h"
#include "base/ensure.h"
#include "partial/column_loops.h"
#include "rows/column/kernels.h"
#include "shard/tree/outline.h"

namespace th::slices {
namespace {

// The slice of a top of 32 takes about 5 KiB, and its ladder a dozen times as much.
constexpr std::size_t kMostSliceBytes = 12_KiB;

void write_differences(TallyWriter& out, const rows::Packed& sums, rows::Run before, rows::Run after) {
  const std::size_t room = after.size() + rows::kVectorSlackBytes / sizeof(std::int64_t);
  absl::FixedArray<std::int64_t, 1024> values(2 * room);
  rows::copy_values(sums, after, nullptr, sizeof values[0], reinterpret_cast<std::byte*>(values.data()));
  rows::copy_values(sums, before, nullptr, sizeof values[0], reinterpret_cast<std::byte*>(&values[room]));
  abi::Magnitudes magnitudes;
  for (std::size_t key = 0; key < after.size(); ++key) magnitudes.note({values[key] -= values[room + key]});
  out.column(abi::Merge::sum, after.size(), [all = values.data()](std::size_t key) { return all[key]; }, magnitudes);
}

}  // namespace

// Adds up all steps in one total, in which the listed keys have the first numbers.
class Ladder::Maker final : public EmitSink {
 public:
  Maker(const Form& form, const abi::Budget& budget)
      : form_(form), total_(form, budget), tallies_(form.tallies.size()) {}

  Result<> list_keys(const Slice& of_block) {
    std::vector<abi::TallyView> views;
    TH_TRY(read_slice(of_block, form_, views));
    TallyWriter out(views.size(), {&ladder_->keys_.tallies});
    for (std::size_t at = 0; at < views.size(); ++at) {
      out.tally(views[at].header, 0, views[at].size(), views[at].keys, views[at].key_bytes);
      if (form_.tallies[at].scalar) continue;
      tallies_[at].listed = total_.flat(at).locate(views[at]).size();
      tallies_[at].is_abridged = of_block.floor(at) != 0;
      tallies_[at].sums.assign(form_.tallies[at].columns.size(), std::vector<std::int64_t>(tallies_[at].listed));
    }
    ladder_->passed_ = {0};
    return {};
  }

  Result<> add(const Emitted& emitted) override {
    TH_TRY(total_.add(emitted));
    for (std::size_t at = 0, measure = 0; at < tallies_.size(); ++at) {
      if (tallies_[at].is_abridged) add_gains(emitted.measures[measure], at);
      measure += form_.tallies[at].columns.size() - (form_.tallies[at].scalar ? 0 : 1);
    }
    return {};
  }

  void end_step(std::uint64_t passed) {
    ladder_->passed_.push_back(ladder_->passed_.back() + passed);
    for (std::size_t at = 0; at < tallies_.size(); ++at) {
      const abi::TallyLayout& layout = form_.tallies[at];
      FlatTally& flat = total_.flat(at);
      for (std::size_t column = 0; column < layout.columns.size(); ++column) {
        flat.add(column, {}, {}, {});  // It gives every key its cell.
        const FlatColumn& cells = flat.cells(column);
        if (layout.scalar) {
          ladder_->scalars_.push_back(cells[0]);
        } else {
          is_too_wide_ |= cells.has_carries();
          std::ranges::copy(cells.lows().first(tallies_[at].listed), std::back_inserter(tallies_[at].sums[column]));
        }
      }
      if (layout.scalar) flat = FlatTally(layout);
    }
  }

  Result<std::unique_ptr<Ladder>> finish() {
    for (std::size_t at = 0; at < tallies_.size(); ++at) {
      Tally& tally = tallies_[at];
      for (const std::vector<std::int64_t>& sums : tally.sums) {
        is_too_wide_ |= !sums.empty() && rows::Range::of(sums).spread() > INT64_MAX;
        Sums& packed = ladder_->sums_.emplace_back();
        packed.values = rows::pack(sums, packed.storage);
      }
      TH_ENSURE(tally.is_abridged || form_.tallies[at].scalar || total_.flat(at).size() == tally.listed,
                "a whole slice has all the keys of its rows");
      if (!tally.is_abridged) continue;
      tally.gains.resize(total_.flat(at).size());
      tally.gains.push_back(1);
      ladder_->keys_.floors.resize(tallies_.size());
      ladder_->keys_.floors[at] = extremes_of(std::span(tally.gains).subspan(tally.listed)).highest;
      is_too_wide_ |= ladder_->keys_.floors[at] == kHighestFloor;
    }
    return is_too_wide_ ? nullptr : std::move(ladder_);
  }

 private:
  struct Tally {
    std::size_t listed = 0;
    bool is_abridged = false;
    std::vector<std::vector<std::int64_t>> sums;  // By column.
    std::vector<std::int64_t> gains;              // By key, up to kHighestFloor.
  };

  void add_gains(const EmittedValues& scores, std::size_t at) {
    FlatTally& flat = total_.flat(at);
    tallies_[at].gains.resize(flat.size());
    std::int64_t* const gains = tallies_[at].gains.data();
    for (const std::int64_t* score = scores.values.data();
         const std::uint32_t key : flat.numbers_of(scores.entries, false))
      gains[key] = std::min(gains[key] + std::clamp<std::int64_t>(*score++, 0, kHighestFloor), +kHighestFloor);
  }

  const Form& form_;
  Total total_;
  std::vector<Tally> tallies_;
  bool is_too_wide_ = false;
  std::unique_ptr<Ladder> ladder_ = std::make_unique<Ladder>();
};

bool Ladder::suits(const Form& form) {
  return std::ranges::all_of(form.tallies, [](const abi::TallyLayout& tally) {
    return std::ranges::all_of(tally.columns, [&](abi::ColumnHeader column) {
      return !column.sparse && (tally.scalar || column.merge == abi::Merge::sum);
    });
  });
}

Result<std::unique_ptr<const Ladder>> Ladder::make(const Form& form, const abi::Budget& budget, const Slice& of_block,
                                                   std::uint32_t block_rows, std::uint32_t step_rows, Read read) {
  TH_CHECK(suits(form) && step_rows > 0);
  if (of_block.tallies.size() > kMostSliceBytes) return nullptr;
  Maker maker(form, budget);
  TH_TRY(maker.list_keys(of_block));
  for (std::uint32_t begin = 0; begin < block_rows; begin += step_rows)
    maker.end_step(TH_TRY(read(rows::Run{begin, block_rows}.first(step_rows), maker)));
  std::unique_ptr<Ladder> ladder = TH_TRY(maker.finish());
  if (ladder) std::tie(ladder->block_rows_, ladder->step_rows_) = std::pair(block_rows, step_rows);
  return ladder;
}

rows::Run Ladder::steps_near(rows::Run run) const {
  const std::uint32_t half = step_rows_ / 2;
  return steps_within({run.begin - std::min(run.begin, half), std::min(run.end + half, block_rows_)});
}

rows::Run Ladder::steps_within(rows::Run run) const { return Steps(run, step_rows_, block_rows_).whole; }

Slice Ladder::slice_of(rows::Run steps, const Form& form) const {
  TH_CHECK(steps.size() > 0 && steps_within(steps) == steps);
  const std::uint32_t first = steps.begin / step_rows_;
  const std::uint32_t end = (steps.end + step_rows_ - 1) / step_rows_;
  const std::size_t scalars = scalars_.size() / (passed_.size() - 1);
  rows::prefetch(keys_.tallies.data(), keys_.tallies.size());
  rows::prefetch(scalars_.data() + first * scalars, (end - first) * scalars * sizeof(abi::Wide));
  thread_local std::vector<abi::TallyView> views;
  TH_CHECK(read_tallies(keys_.tallies, views) && views.size() == form.tallies.size());

  Slice slice{.floors = keys_.floors, .rows = passed_[end] - passed_[first]};
  slice.tallies.reserve(3 * keys_.tallies.size() + kUsualPartialBytes);
  TallyWriter out(views.size(), {&slice.tallies});
  const Sums* sums = sums_.data();
  const abi::Wide* scalar = scalars_.data();
  for (std::size_t at = 0; at < views.size(); ++at) {
    const abi::TallyLayout& layout = form.tallies[at];
    const auto keys = static_cast<std::uint32_t>(views[at].size());
    const bool is_abridged = slice.floor(at) != 0;
    out.tally(views[at].header, layout.columns.size() + (is_abridged ? 1 : 0), keys, views[at].keys,
              views[at].key_bytes);
    const std::array<rows::Run, 2> ends{{{first * keys, first * keys + keys}, {end * keys, end * keys + keys}}};
    for (const Sums& each : std::span(sums, layout.scalar ? 0 : layout.columns.size()))
      each.values.prefetch(ends[0]), each.values.prefetch(ends[1]);
    for (const abi::ColumnHeader column : layout.columns) {
      if (!layout.scalar) {
        write_differences(out, sums++->values, ends[0], ends[1]);
        continue;
      }
      Int128 value = scalar[first * scalars].value();
      for (std::uint32_t step = first + 1; step < end; ++step)
        value = combine(column.merge, value, scalar[step * scalars].value());
      out.column(column.merge, 1, [value](std::size_t /*row*/) { return abi::Wide::of(value); });
      ++scalar;
    }
    if (is_abridged) out.column(abi::Merge::sum, keys, abi::Ints(1, Bytes(keys, '\0')));
  }
  return slice;
}

std::uint64_t Ladder::size_bytes() const {
  std::uint64_t size = sizeof *this + keys_.tallies.capacity() + scalars_.capacity() * sizeof(abi::Wide) +
                       passed_.capacity() * sizeof(std::uint32_t);
  for (const Sums& sums : sums_) size += sums.storage.size_bytes();
  return size;
}

}  // namespace th::slices
