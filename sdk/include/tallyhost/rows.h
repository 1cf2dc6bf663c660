#pragma once

// The inputs of a partition function: the rows of one partition that passed the plan's filters. Each can be read once.

#include <array>
#include <memory>
#include <tuple>

#include "tallyhost/abi/chunk.h"
#include "tallyhost/column.h"
#include "tallyhost/map.h"
#include "tallyhost/slice.h"

namespace tallyhost {
namespace detail {

template <auto Column>
using TypeOf = typename decltype(Column)::Type;

// Pulls the chunks of one input into one buffer, which serves every partition of the instance.
template <auto... Columns>
class ChunkReader {
 public:
  using Chunk = std::tuple<Slice<TypeOf<Columns>>...>;

  explicit ChunkReader(std::uint32_t input) : input_(input), buffer_(new Buffer) {}

  static std::string_view table() {
    static_assert(sizeof...(Columns) > 0, "read at least one column");
    constexpr std::array kTables{Columns.kTable...};
    static_assert(((Columns.kTable == kTables[0]) && ...), "the columns of one input belong to one table");
    return kTables[0];
  }

  static abi::Input describe(bool grouped) {
    abi::Input input{std::string(table()), {Columns.entry().use()...}, grouped, {}};
    ((Columns.kPartition ? void(input.assumed_partition_columns.emplace_back(Columns.entry().name)) : void()), ...);
    return input;
  }

  void start_partition() { started_ = false; }
  void start_reading() {
    if (std::exchange(started_, true)) fail("the rows of a partition can be read only once");
  }

  // The number of rows in the next chunk, or zero at the end.
  std::uint32_t next() {
    rows_ = host::next_chunk(input_, buffer_->bytes.data(), sizeof buffer_->bytes);
    first_text_id_ = next_text_id;
    next_text_id += sizeof...(Columns) * kIdsPerColumn;
    return rows_;
  }

  Chunk chunk() const {
    return [this]<std::size_t... I>(std::index_sequence<I...>) {
      return Chunk{{buffer_->bytes.data(), I, rows_, first_text_id_ + I * kIdsPerColumn}...};
    }(std::make_index_sequence<sizeof...(Columns)>{});
  }

 private:
  static constexpr std::uint64_t kIdsPerColumn = 1 << 16;
  struct alignas(abi::kChunkAlignment) Buffer {
    std::array<char, abi::chunk_buffer_bytes(sizeof...(Columns))> bytes;
  };

  std::uint32_t input_;
  std::unique_ptr<Buffer> buffer_;
  std::uint32_t rows_ = 0;
  std::uint64_t first_text_id_ = 0;
  bool started_ = false;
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

 private:
  [[gnu::always_inline]] void refill() {
    row_ = 0;
    rows_ = reader_->next();
    if (rows_ != 0) chunk_ = reader_->chunk();
  }

  Reader* reader_;
  typename Reader::Chunk chunk_;
  std::uint32_t row_ = 0;
  std::uint32_t rows_ = 0;
};

// A range whose iterator is the range itself. `Self` has done(), current() and advance().
template <class Self>
class OnePass {
 public:
  struct Iterator {
    Self* self;
    auto operator*() const { return self->current(); }
    void operator++() const { self->advance(); }
    bool operator==(std::default_sentinel_t /*end*/) const { return self->done(); }
  };
  Iterator begin() { return {static_cast<Self*>(this)}; }
  std::default_sentinel_t end() const { return {}; }
};

template <class Reader>
class Chunks : public OnePass<Chunks<Reader>> {
 public:
  explicit Chunks(Reader& reader) : reader_(reader) {
    reader.start_reading();
    advance();
  }
  bool done() const { return done_; }
  auto current() const { return reader_.chunk(); }
  void advance() { done_ = reader_.next() == 0; }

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
class Rows {
 public:
  using Reader = detail::ChunkReader<Columns...>;
  static constexpr bool kGrouped = false;
  explicit Rows(Reader& reader) : reader_(reader) {}

  detail::RowCursor<Reader> begin() const { return detail::RowCursor<Reader>(reader_); }
  std::default_sentinel_t end() const { return {}; }

  // The same rows as one Slice a column, up to 2,048 rows at a time. Measures and tallies take slices whole, faster.
  detail::Chunks<Reader> chunks() const { return detail::Chunks<Reader>(reader_); }

 private:
  Reader& reader_;
};

// Each partition key with its rows, in the order of the table's order column:
// `for (auto [account, rows] : groups) for (auto [ts, amount] : rows)`.
template <auto Key, auto... Columns>
class Groups : public detail::OnePass<Groups<Key, Columns...>> {
  static_assert(Key.kPartition, "the first column of Groups must be a PartitionColumn");

 public:
  using Reader = detail::ChunkReader<Key, Columns...>;
  static constexpr bool kGrouped = true;
  explicit Groups(Reader& reader) : cursor_(reader) { take_key(); }

  class Group : public detail::OnePass<Group> {
   public:
    explicit Group(Groups& groups) : groups_(groups) {}
    bool done() const { return groups_.done() || !(std::get<0>(*groups_.cursor_) == groups_.key_); }
    auto current() const { return detail::without_first(*groups_.cursor_); }
    void advance() { ++groups_.cursor_; }

   private:
    Groups& groups_;
  };

  bool done() const { return cursor_ == std::default_sentinel; }
  std::pair<detail::TypeOf<Key>, Group> current() { return {key_, Group(*this)}; }
  void advance() {
    for (Group unread(*this); !unread.done();) unread.advance();
    take_key();
  }

 private:
  void take_key() {
    if (!done()) key_ = detail::own<detail::TypeOf<Key>>(std::get<0>(*cursor_));
  }

  detail::RowCursor<Reader> cursor_;
  detail::TypeOf<Key> key_{};
};

// The other side of a join: a table with at most one row for each partition key, held in memory.
template <auto Key, auto... Columns>
class Lookup {
  static_assert(Key.kPartition, "the first column of Lookup must be a PartitionColumn");

 public:
  using Reader = detail::ChunkReader<Key, Columns...>;
  using Row = std::tuple<detail::TypeOf<Columns>...>;
  static constexpr bool kGrouped = false;

  explicit Lookup(Reader& reader) {
    for (const auto& row : Rows<Key, Columns...>(reader)) {
      std::apply([this](const auto& key, const auto&... cells) { this->keep(key, cells...); }, row);
    }
  }

  // Null if there is no such row. `key` must come from the PartitionColumn of another input.
  template <class Given>
  const Row* find(const Given& key) const {
    return rows_.find(key);
  }

 private:
  template <class Given, class... Cells>
  void keep(const Given& key, const Cells&... cells) {
    const std::size_t before = rows_.size();
    rows_[key] = Row(detail::own<detail::TypeOf<Columns>>(cells)...);
    if (rows_.size() == before) fail("a Lookup met two rows with one key: read such a table as Rows or Groups");
  }

  Map<detail::TypeOf<Key>, Row> rows_;
};

}  // namespace tallyhost
