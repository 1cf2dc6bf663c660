#include "partial/splice.h"

#include <algorithm>

namespace th {
namespace {

// Some rows of one tally. It is not empty.
struct Run {
  const abi::TallyView* tally;
  std::size_t begin;
  std::size_t end;
};

std::vector<Run> runs_of(const abi::TallyView& base, std::span<const std::uint32_t> dropped,
                         const abi::TallyView& more) {
  std::vector<Run> runs;
  std::size_t begin = 0;
  for (const std::uint32_t row : dropped) runs.push_back({&base, std::exchange(begin, row + 1), row});
  runs.push_back({&base, begin, base.size()});
  runs.push_back({&more, 0, more.size()});
  std::erase_if(runs, [](const Run& run) { return run.begin == run.end; });
  return runs;
}

// The integers that `of` gives for each run's tally, in the widest of their widths. They point into `room`.
template <class Of>
abi::Ints joined(std::span<const Run> runs, Of of, Bytes& room) {
  std::uint8_t width = 1;
  for (const Run& run : runs) width = std::max(width, of(*run.tally).width());
  room.clear();
  for (const auto& [tally, begin, end] : runs) {
    const abi::Ints& ints = of(*tally);
    if (ints.width() == width) {
      room.append(ints.bytes().substr(begin * width, (end - begin) * width));
      continue;
    }
    for (std::size_t row = begin; row < end; ++row) {
      const abi::Wide value = ints.wide(row);
      room.append(reinterpret_cast<const char*>(&value), width);  // The low bytes come first.
    }
  }
  return {width, room};
}

void write_text_keys(TallyWriter& out, const abi::TallyView& like, std::span<const Run> runs, std::size_t count) {
  Bytes bytes;
  bytes.reserve(like.key_bytes.size() + (runs.empty() ? 0 : runs.back().tally->key_bytes.size()));
  // A cap on the bytes of a partial keeps every end within 31 bits.
  std::vector<std::int32_t> ends(count);
  std::int32_t* next = ends.data();
  for (const auto& [tally, begin, end] : runs) {
    const std::size_t from = tally->keys.extent(begin).first;
    const auto shift = static_cast<std::int32_t>(bytes.size() - from);
    bytes.append(tally->key_bytes.substr(from, tally->keys.extent(end - 1).second - from));
    tally->keys.visit([=](auto end_at) {
      for (std::size_t row = begin; row < end; ++row)
        next[row - begin] = static_cast<std::int32_t>(end_at(row)) + shift;
    });
    next += end - begin;
  }
  const abi::Ints packed(sizeof ends[0], {reinterpret_cast<const char*>(ends.data()), count * sizeof ends[0]});
  out.tally(like.header, like.columns.size(), count, packed, bytes);
}

void write_sparse(TallyWriter& out, abi::Merge merge, std::size_t column, std::span<const Run> runs,
                  std::size_t count) {
  std::size_t passed = 0;  // The rows of the runs that were taken off.
  out.sparse_column(merge, count, [&](std::size_t at, auto emit) {
    if (at - passed == runs.front().end - runs.front().begin) {
      passed = at;
      runs = runs.subspan(1);
    }
    const abi::ColumnView& from = runs.front().tally->columns[column];
    for (auto [entry, end] = from.ends.extent(runs.front().begin + at - passed); entry < end; ++entry) {
      emit(from.indexes.narrow(entry), from.values.wide(entry));
    }
  });
}

}  // namespace

void write_spliced(TallyWriter& out, const abi::TallyView& base, std::span<const std::uint32_t> dropped,
                   const abi::TallyView& more) {
  const std::vector<Run> runs = runs_of(base, dropped, more);
  const std::size_t count = base.size() - dropped.size() + more.size();
  Bytes room;
  room.reserve(count * sizeof(std::int64_t));
  if (base.header.key_kind == abi::KeyKind::bytes) {
    write_text_keys(out, base, runs, count);
  } else {
    out.tally(base.header, base.columns.size(), count, joined(runs, std::mem_fn(&abi::TallyView::keys), room), {});
  }
  for (std::size_t column = 0; column < base.columns.size(); ++column) {
    const auto [merge, sparse] = base.columns[column].header;
    const auto values = [column](const abi::TallyView& tally) -> auto& { return tally.columns[column].values; };
    sparse ? write_sparse(out, merge, column, runs, count) : out.column(merge, count, joined(runs, values, room));
  }
}

}  // namespace th
