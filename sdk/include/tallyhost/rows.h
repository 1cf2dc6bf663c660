#pragma once

// The inputs of partition(): the rows of one partition that passed the plan's filters. Each can be read once.

#include <array>
#include <deque>
#include <memory>
#include <tuple>

#include "tallyhost/abi/chunk.h"
#include "tallyhost/detail/input.h"
#include "tallyhost/detail/keyed_values.h"
#include "tallyhost/slice.h"

namespace tallyhost {
namespace detail {

inline std::uint64_t next_text_id = 0;

// Pulls the chunks of one input into one buffer.
template <auto... Columns>
class ChunkReader {
 public:
  using AllCells = std::tuple<Cells<TypeOf<Columns>>...>;
  using AllSlices = std::tuple<Slice<TypeOf<Columns>>...>;

  explicit ChunkReader(std::uint32_t input) : input_(input), buffer_(new Buffer) {
    for (std::size_t i = 0; i < sizeof...(Columns); ++i) {
      ColumnState& column = buffer_->columns[i];
      column.chunk = buffer_->bytes.data();
      column.layout = array_at<abi::ChunkColumn>(column.chunk, 0) + i;
      column.is_partition = std::array{Columns.kPartition...}[i];
    }
  }

  std::uint32_t input() const { return input_; }

  void start_reading() {
    if (std::exchange(started_, true)) fail("the rows of a partition can be read only once");
  }
  // For the ranges that start reading when they are made, and may be copied before a loop over them begins.
  // A look at the first element passes no rows, so a loop may follow it.
  void start_pass() const {
    if (passes_ != 0) fail("the rows of a partition can be read only once");
  }
  void note_passed() { ++passes_; }
  std::uint64_t passes() const { return passes_; }

  // The number of rows in the next chunk, or zero at the end. The last chunk then stays in the buffer.
  std::uint32_t next() {
    const std::uint32_t rows = host::next_chunk(input_, buffer_->bytes.data(), sizeof buffer_->bytes);
    if (rows == 0) return 0;
    for (ColumnState& column : buffer_->columns) {
      column.rows = rows;
      column.id = ChunkId{next_text_id += kIdsPerColumn};
    }
    return rows;
  }

  ChunkId chunk_id() const { return buffer_->columns[0].id; }

  template <class Views>
  Views chunk() const {
    return std::apply([](auto&... columns) { return Views(columns...); }, buffer_->columns);
  }

 private:
  static constexpr std::uint64_t kIdsPerColumn = 1 << 16;  // A code has 16 bits.
  struct alignas(abi::kChunkAlignment) Buffer {
    std::array<char, abi::chunk_buffer_bytes(sizeof...(Columns))> bytes;
    std::array<ColumnState, sizeof...(Columns)> columns;
  };

  std::uint32_t input_;
  std::unique_ptr<Buffer> buffer_;
  bool started_ = false;
  std::uint64_t passes_ = 0;
};

template <class Reader>
class RowCursor {
 public:
  explicit RowCursor(Reader& reader) : reader_(&reader) {
    reader.start_reading();
    refill();
  }

  auto operator*() const {
    return std::apply([this](const auto&... slices) { return std::tuple(slices[row_]...); }, chunk_);
  }
  RowCursor& operator++() {
    if (++row_ == rows_) [[unlikely]] {
      refill();
    }
    return *this;
  }
  bool operator==(std::default_sentinel_t /*end*/) const { return rows_ == 0; }

  void start_pass() const { reader_->start_pass(); }
  void note_passed() const { reader_->note_passed(); }
  // A copy of a cursor is left behind when the original moves to another chunk.
  void check_chunk() const {
    if (rows_ != 0 && id_ != reader_->chunk_id()) fail("a copy of Groups was kept past its chunk of rows");
  }

 private:
  [[gnu::always_inline]] void refill() {
    row_ = 0;
    rows_ = reader_->next();
    if (rows_ != 0) chunk_ = reader_->template chunk<typename Reader::AllCells>();
    id_ = reader_->chunk_id();
  }

  Reader* reader_;
  typename Reader::AllCells chunk_;
  ChunkId id_{};
  std::uint32_t row_ = 0;
  std::uint32_t rows_ = 0;
};

template <class Reader>
class RowIterator : public RowCursor<Reader> {
 public:
  explicit RowIterator(Reader& reader) : RowCursor<Reader>(reader) {}
  RowIterator(const RowIterator&)
      __attribute__((unavailable("a copy of an iterator over Rows could outlive its chunk: copy the row's values")));
  RowIterator& operator=(const RowIterator&) = delete;
};

template <class Reader>
class Chunks : public OnePass<Chunks<Reader>> {
 public:
  explicit Chunks(Reader& reader) : reader_(reader) {
    reader.start_reading();
    done_ = reader.next() == 0;
  }
  auto begin() {
    reader_.start_pass();
    return OnePass<Chunks>::begin();
  }
  bool done() const { return done_; }
  std::uint64_t position() const { return reader_.passes(); }
  auto current() const { return reader_.template chunk<typename Reader::AllSlices>(); }
  void advance() {
    reader_.note_passed();
    done_ = reader_.next() == 0;
  }

 private:
  Reader& reader_;
  bool done_ = false;
};

template <class First, class... Rest>
std::tuple<Rest...> without_first(const std::tuple<First, Rest...>& row) {
  return std::apply([](const First& /*first*/, const Rest&... rest) { return std::tuple<Rest...>(rest...); }, row);
}

}  // namespace detail

// Rows in no particular order: `for (auto [merchant, amount] : rows)`.
template <auto... Columns>
class Rows : public detail::InputOf<detail::InputKind::rows, Columns...> {
 public:
  using Reader = detail::ChunkReader<Columns...>;
  explicit Rows(Reader& reader) : reader_(reader) {}

  detail::RowIterator<Reader> begin() const { return detail::RowIterator<Reader>(reader_); }
  std::default_sentinel_t end() const { return {}; }

  // The same rows as one Slice a column, up to 2,048 rows at a time. Measures and tallies take slices whole.
  detail::Chunks<Reader> chunks() const { return detail::Chunks<Reader>(reader_); }

 private:
  Reader& reader_;
};

// Each partition key with its rows, in the order of the table's order column:
// `for (auto [account, rows] : groups) for (auto [ts, amount] : rows)`.
template <auto Key, auto... Columns>
class Groups : public detail::OnePass<Groups<Key, Columns...>>,
               public detail::InputOf<detail::InputKind::groups, Key, Columns...> {
  static_assert(Key.kPartition, "the first column of Groups must be a PartitionColumn");

 public:
  using Reader = detail::ChunkReader<Key, Columns...>;
  explicit Groups(Reader& reader) : cursor_(reader) { take_key(); }

  class Group : public detail::OnePass<Group> {
   public:
    explicit Group(Groups& groups) : groups_(groups), number_(groups.number_) {}

    auto begin() {
      if (number_ != groups_.number_) fail("the rows of a group were kept past their group: copy their values instead");
      if (groups_.group_begun_) fail("the rows of a group can be read only once");
      groups_.cursor_.note_passed();
      return detail::OnePass<Group>::begin();
    }
    bool done() const { return groups_.done() || !(std::get<0>(*groups_.cursor_) == groups_.key_); }
    std::uint64_t position() const { return groups_.rows_passed_; }
    auto current() const { return detail::without_first(*groups_.cursor_); }
    void advance() {
      groups_.group_begun_ = true;
      ++groups_.rows_passed_;
      ++groups_.cursor_;
    }

   private:
    Groups& groups_;
    std::uint64_t number_;
  };

  auto begin() {
    cursor_.start_pass();
    return detail::OnePass<Groups>::begin();
  }
  bool done() const { return cursor_ == std::default_sentinel; }
  std::uint64_t position() const { return number_; }
  auto current() {
    cursor_.check_chunk();
    if constexpr (kStringKey) {
      return std::pair<detail::TypeOf<Key>&, Group>(given_keys_.emplace_back(key_), Group(*this));
    } else {
      return std::pair(key_, Group(*this));
    }
  }
  void advance() {
    cursor_.check_chunk();
    cursor_.note_passed();
    for (Group unread(*this); !unread.done();) unread.advance();
    take_key();
  }

 private:
  static constexpr bool kStringKey = std::is_same_v<typename decltype(Key)::Value, std::string>;

  void take_key() {
    ++number_;
    group_begun_ = false;
    if (done()) return;
    key_ = detail::own<detail::TypeOf<Key>>(std::get<0>(*cursor_));
  }

  detail::RowCursor<Reader> cursor_;
  detail::TypeOf<Key> key_{};
  std::uint64_t number_ = 0;  // Of the current group.
  std::uint64_t rows_passed_ = 0;
  bool group_begun_ = false;
  std::deque<detail::TypeOf<Key>> given_keys_;  // So that a view of a string key lasts as long as that of a Text.
};

// The other side of a join: a table with at most one row for each partition key, held in memory.
template <auto Key, auto... Columns>
class Lookup : public detail::InputOf<detail::InputKind::lookup, Key, Columns...> {
  static_assert(Key.kPartition, "the first column of Lookup must be a PartitionColumn");

 public:
  using Reader = detail::ChunkReader<Key, Columns...>;
  using Row = std::tuple<detail::TypeOf<Columns>...>;

  explicit Lookup(Reader& reader) : input_(reader.input()) {
    for (const auto& row : Rows<Key, Columns...>(reader)) {
      std::apply([this](const auto& key, const auto&... cells) { this->keep(key, cells...); }, row);
    }
  }

  // Null if there is no such row. A key that belongs to another partition ends the call.
  template <class Given>
  const Row* find(const Given& key) const {
    const Row* const row = rows_.find(key);
    if (row == nullptr && !is_own(key)) {
      detail::fail_in_function(
          "is wrong: Lookup::find() got a key that belongs to another partition. A Lookup joins only by the "
          "PartitionColumn. For any other key, write a row() for each table, and join them in reduce()");
    }
    return row;
  }

 private:
  template <class Given>
  bool is_own(const Given& key) const {
    if constexpr (detail::Stringy<Given>) {
      return detail::owns_key(input_, detail::borrow(key));
    } else {
      return detail::owns_key(input_, detail::to_int(detail::widen<detail::TypeOf<Key>>(key)));
    }
  }

  template <class Given, class... Cells>
  void keep(const Given& key, const Cells&... cells) {
    const std::size_t before = rows_.size();
    rows_[key] = Row(detail::own<detail::TypeOf<Columns>>(cells)...);
    if (rows_.size() == before) fail("a Lookup met two rows with one key: join such a table in key()");
  }

  std::uint32_t input_;
  detail::KeyedValues<detail::TypeOf<Key>, Row> rows_;
};

}  // namespace tallyhost
