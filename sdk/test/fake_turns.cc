#include "fake_turns.h"

#include <map>
#include <span>

namespace tallyhost {
namespace {

using Column = std::map<std::int32_t, Int128>;  // By index, which is 0 if it is dense.
using Entries = std::map<test::Cell, std::map<std::size_t, Column>>;

struct Slot {
  std::uint32_t tally;
  test::Cell key;
};

struct Run {
  abi::Stage stage;
  std::vector<Entries> tallies;
  std::size_t most_reserved_bytes = 0;

  // Of the current turn.
  bool in_turn = false;
  std::vector<Slot> slots;
  std::map<std::uint32_t, const test::Row*> current;
  std::vector<std::span<const test::Row>> unread;
  std::size_t reserved_bytes = 0;
};
Run run;
alignas(4096) std::array<char, 32 << 20> scratch_bytes;

const test::Cell& cell(std::uint32_t input, std::uint32_t column) { return run.current.at(input)->at(column); }

template <class T>
T typed_cell(std::uint32_t input, std::uint32_t column, std::initializer_list<abi::ColumnType> types) {
  if (input != abi::kKeyInput && std::ranges::count(types, run.stage.inputs.at(input).columns.at(column).type) == 0) {
    fail("a cell was read as another type");
  }
  return cell(input, column).index() == 0 ? T() : std::get<T>(cell(input, column));
}

std::string text(std::uint32_t input, std::uint32_t column) {
  return typed_cell<std::string>(input, column, {abi::ColumnType::string});
}

std::uint32_t enter(std::uint32_t tally, abi::KeyKind kind, const test::Cell& key) {
  const abi::TallyLayout& layout = run.stage.tallies.at(tally);
  if (layout.scalar || layout.key_kind != kind) fail("a tally got another kind of key");
  run.tallies[tally][key];
  run.slots.resize(std::min<std::size_t>(run.slots.size(), abi::kLatestSlot));
  run.slots.push_back({tally, key});
  return static_cast<std::uint32_t>(run.slots.size() - 1);
}

void merge(std::size_t measure, std::uint32_t slot, std::optional<std::int32_t> index, Int128 value) {
  std::uint32_t tally = 0;
  while (measure >= run.stage.tallies.at(tally).columns.size()) measure -= run.stage.tallies[tally++].columns.size();
  const abi::TallyLayout& layout = run.stage.tallies[tally];
  if (layout.scalar ? slot != abi::kNoSlot : run.slots.at(slot).tally != tally) fail("the slot is of another tally");
  const auto [how, sparse] = layout.columns[measure];
  if (sparse != index.has_value()) fail("a measure got another kind of value");
  Column& column = run.tallies[tally].at(layout.scalar ? test::Cell(0) : run.slots[slot].key)[measure];
  const auto [place, is_new] = column.emplace(index.value_or(0), value);
  if (is_new) return;
  Int128& held = place->second;
  held = how == abi::Merge::sum ? held + value : how == abi::Merge::min ? std::min(held, value) : std::max(held, value);
}

class TurnScope {
 public:
  TurnScope() { run.in_turn = true; }
  TurnScope(const TurnScope&) = delete;
  TurnScope& operator=(const TurnScope&) = delete;
  ~TurnScope() {
    delete detail::TurnHeap::current()->late_keys;  // Here, `new` does not draw on the scratch.
    std::fill_n(scratch_bytes.begin(), std::max(std::exchange(run.reserved_bytes, 0), sizeof(detail::TurnHeap)), 0);
    run.slots.clear();
    run.current.clear();
    run.in_turn = false;
  }
};

void run_rows(const std::vector<detail::Turn>& turns, const test::Partition& partition) {
  const std::vector<abi::Input> inputs = run.stage.inputs;
  for (std::size_t input = 0; input < turns.size(); ++input) {
    run.stage.inputs[0] = inputs[input];
    for (const test::Row& row : partition[input]) {
      const TurnScope scope;
      run.current[0] = &row;
      turns[input]();
    }
  }
}

void run_keys(detail::Turn turn, const test::Partition& partition) {
  std::map<test::Cell, test::Partition> groups;
  for (std::size_t input = 0; input < run.stage.inputs.size(); ++input) {
    for (const test::Row& row : partition[input]) {
      groups.try_emplace(row[0], partition.size()).first->second[input].push_back(row);
    }
  }
  for (const auto& [key, tables] : groups) {
    const TurnScope scope;
    const test::Row key_row{key};
    run.current[abi::kKeyInput] = &key_row;
    run.unread.assign(tables.begin(), tables.end());
    turn();
  }
}

template <class Writer>
void write_column(Writer& out, abi::ColumnHeader header, const std::vector<Column>& cells) {
  if (header.sparse) {
    return out.sparse_column(header.merge, cells.size(), [&](std::size_t row, auto emit) {
      for (const auto& [index, value] : cells[row]) {
        if (value != 0) emit(index, abi::Wide::of(value));
      }
    });
  }
  const abi::Wide none = header.merge == abi::Merge::sum   ? abi::Wide{}
                         : header.merge == abi::Merge::min ? abi::kNoMinimum
                                                           : abi::kNoMaximum;
  out.column(header.merge, cells.size(),
             [&](std::size_t row) { return cells[row].empty() ? none : abi::Wide::of(cells[row].at(0)); });
}

template <class Writer>
void write_tally(Writer& out, const abi::TallyLayout& layout, std::uint32_t keep, Entries& entries) {
  std::vector<std::int64_t> keys;
  std::string bytes;
  for (const auto& [key, columns] : entries) {
    const auto* const text = std::get_if<std::string>(&key);
    keys.push_back(text != nullptr ? std::ssize(bytes.append(*text)) : std::get<std::int64_t>(key));
  }
  const abi::Ranking ranking = keep == abi::kKeepAll ? abi::Ranking::none : layout.ranking;
  out.tally(
      {layout.name, layout.key_kind, ranking, keep}, layout.columns.size(), keys.size(),
      [&](std::size_t row) { return keys[row]; }, bytes);
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    std::vector<Column> cells;
    for (auto& [key, columns] : entries) cells.push_back(columns[column]);
    write_column(out, layout.columns[column], cells);
  }
}

}  // namespace

void host::each_row() {}
void host::each_key() {}
char* host::scratch() { return run.in_turn ? scratch_bytes.data() : nullptr; }

void host::reserve(std::uint32_t heap_bytes) {
  if (heap_bytes > scratch_bytes.size()) tallyhost::fail("out of memory");
  run.reserved_bytes = std::max<std::size_t>(run.reserved_bytes, heap_bytes);
  run.most_reserved_bytes = std::max(run.most_reserved_bytes, run.reserved_bytes);
}

std::uint32_t host::next_row(std::uint32_t input) {
  std::span<const test::Row>& unread = run.unread.at(input);
  run.current.erase(input);
  if (unread.empty()) return 0;
  run.current[input] = &unread.front();
  unread = unread.subspan(1);
  return 1;
}

std::uint32_t host::cell_is_null(std::uint32_t input, std::uint32_t column) {
  return cell(input, column).index() == 0 ? 1 : 0;
}
std::uint32_t host::cell_bool(std::uint32_t input, std::uint32_t column) {
  return static_cast<std::uint32_t>(typed_cell<std::int64_t>(input, column, {abi::ColumnType::boolean}));
}
std::int32_t host::cell_i32(std::uint32_t input, std::uint32_t column) {
  return static_cast<std::int32_t>(typed_cell<std::int64_t>(input, column, {abi::ColumnType::int32}));
}
std::int64_t host::cell_i64(std::uint32_t input, std::uint32_t column) {
  using enum abi::ColumnType;
  if (const auto* const number = std::get_if<double>(&cell(input, column))) return std::bit_cast<std::int64_t>(*number);
  return typed_cell<std::int64_t>(input, column, {int64, timestamp, decimal, float64});
}

std::uint32_t host::text_size(std::uint32_t input, std::uint32_t column) {
  return static_cast<std::uint32_t>(text(input, column).size());
}
void host::text_copy(std::uint32_t input, std::uint32_t column, char* to) {
  std::ranges::copy(text(input, column), to);
}
std::uint32_t host::text_equals(std::uint32_t input, std::uint32_t column, const char* text, std::uint32_t size) {
  return tallyhost::text(input, column) == std::string_view(text, size) ? 1 : 0;
}

std::uint32_t host::entry_int(std::uint32_t tally, std::int64_t key) {
  return enter(tally, abi::KeyKind::integer, key);
}
std::uint32_t host::entry_bytes(std::uint32_t tally, const char* key, std::uint32_t size) {
  return enter(tally, abi::KeyKind::bytes, std::string(key, size));
}
std::uint32_t host::entry_cell(std::uint32_t tally, std::uint32_t input, std::uint32_t column) {
  return enter(tally, abi::KeyKind::bytes, text(input, column));
}
std::uint32_t host::entry_pair(std::uint32_t tally, std::uint32_t cells, std::int64_t first, std::int64_t second) {
  std::string key;
  for (const std::int64_t part : {first, second}) {
    (cells & 1) != 0 ? detail::put_text(key, text(part >> 32, static_cast<std::uint32_t>(part)))
                     : detail::put_sortable<std::int64_t>(key, part);
    cells >>= 1;
  }
  return enter(tally, abi::KeyKind::bytes, key);
}

void host::add(std::uint32_t measure, std::uint32_t slot, std::int64_t value) { merge(measure, slot, {}, value); }
void host::add_sparse(std::uint32_t measure, std::uint32_t slot, std::int32_t index, std::int64_t value) {
  merge(measure, slot, index, value);
}

std::string test::run_turns(const detail::StageEntry& stage, const detail::StageCall& call,
                            const Partition& partition) {
  const auto [described, turns] = stage.description();
  run = {.stage = described};
  for (const abi::TallyLayout& layout : run.stage.tallies) {
    run.tallies.push_back(layout.scalar ? Entries{{Cell(0), {}}} : Entries());
  }
  run.stage.shape == abi::Shape::row ? run_rows(turns, partition) : run_keys(turns.at(0), partition);

  std::string bytes;
  abi::PartialWriter out(run.tallies.size(), [&bytes](std::string_view piece) { bytes += piece; });
  for (std::size_t i = 0; i < run.tallies.size(); ++i) {
    write_tally(out, run.stage.tallies[i], call.ranks.empty() ? abi::kKeepAll : call.ranks.at(i).keep, run.tallies[i]);
  }
  return bytes;
}

std::size_t test::most_reserved_bytes() { return run.most_reserved_bytes; }

}  // namespace tallyhost
