#include "rows/version/memory_table.h"

#include "base/check.h"

namespace th::rows {
namespace {

Packed allocate(Buffer& buffer, std::uint32_t rows, std::uint8_t width, std::int64_t base = 0) {
  buffer = Buffer(std::size_t{rows} * width);
  return {buffer.data(), base, width};
}

std::string_view text_of(const Value& value) {
  const auto* text = std::get_if<std::string_view>(&value);
  return text != nullptr ? *text : std::string_view();
}

std::int64_t stored_number(const Value& value) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) return *integer;
  const auto* real = std::get_if<double>(&value);
  return real != nullptr ? number_of(*real) : 0;
}

struct KeyBits {
  KeyBits(std::int64_t key, std::size_t words) {
    const std::uint64_t hash = mix_key(0, key);
    word = (hash >> 12) % words;
    bits = std::uint64_t{1} << (hash % 64) | std::uint64_t{1} << ((hash >> 6) % 64);
  }

  std::size_t word;
  std::uint64_t bits;
};

}  // namespace

MemoryTable::MemoryTable(std::shared_ptr<const Shape> shape, std::uint32_t capacity_rows)
    : views_(shape->columns()),
      shape_(std::move(shape)),
      capacity_rows_(capacity_rows),
      storage_(shape_->columns()),
      primary_index_(capacity_rows) {
  for (std::uint32_t position = 0; position < shape_->columns(); ++position) {
    const Column& column = shape_->schema.columns[position];
    ColumnView& view = views_[position];
    Storage& storage = storage_[position];
    if (column.nullable) view.nulls = allocate(storage.nulls, capacity_rows, 1);
    if (column.type == ColumnType::int32) {
      view.values = allocate(storage.values, capacity_rows, 4, std::numeric_limits<std::int32_t>::min());
    } else {
      const bool small = column.type == ColumnType::boolean || column.type == ColumnType::string;
      view.values = allocate(storage.values, capacity_rows, small ? 1 : 8);
    }
    if (column.type == ColumnType::string) {
      view.bounds = shape_->dictionaries[position]->bounds();
      view.text = shape_->dictionaries[position]->bytes();
    }
  }
}

bool MemoryTable::may_hold_any(std::span<const std::int64_t> keys) const {
  return std::ranges::any_of(keys, [this](std::int64_t key) {
    const auto [word, bits] = KeyBits(key, kKeyWords);
    return (key_bits_[word].load(std::memory_order_relaxed) & bits) == bits;
  });
}

void MemoryTable::prefetch_keys(std::span<const std::int64_t> keys) const {
  if (keys.size() > 4) return prefetch(key_bits_.data(), sizeof key_bits_);
  for (const std::int64_t key : keys) prefetch(&key_bits_[KeyBits(key, kKeyWords).word], 1);
}

void MemoryTable::own_texts(std::uint32_t position, std::size_t capacity_bytes) {
  Storage& storage = storage_[position];
  storage.bounds.resize(capacity_rows_ + 1);
  storage.text.resize(capacity_bytes);
  ColumnView& view = views_[position];
  view.values = allocate(storage.values, capacity_rows_, 4);
  view.bounds = storage.bounds.data();
  view.text = storage.text.data();
  view.own_codes = true;
}

std::optional<std::int64_t> MemoryTable::place_text(std::uint32_t position, std::string_view text) {
  if (!views_[position].own_codes) return shape_->dictionaries[position]->code_of(text);
  Storage& storage = storage_[position];
  const std::uint32_t start = storage.bounds[rows_];
  if (text.size() > storage.text.size() - start) return std::nullopt;
  std::ranges::copy(text, storage.text.begin() + start);
  storage.bounds[rows_ + 1] = start + static_cast<std::uint32_t>(text.size());
  return rows_;
}

bool MemoryTable::append(std::span<const Value> row, std::uint64_t hash) {
  if (rows_ == capacity_rows_) return false;
  std::size_t text_bytes = 0;
  for (std::uint32_t position = 0; position < views_.size(); ++position) {
    const ColumnView& view = views_[position];
    const Value& value = row[position];
    const auto number = view.bounds != nullptr ? place_text(position, text_of(value)) : stored_number(value);
    if (!number) return false;
    if (view.own_codes) text_bytes += text_of(value).size();
    store(view.values, storage_[position].values, rows_, *number);
    if (view.has_nulls()) store(view.nulls, storage_[position].nulls, rows_, value.index() == 0 ? 1 : 0);
  }
  text_bytes_ += text_bytes;
  if (const auto* key = std::get_if<std::int64_t>(&row[shape_->partition])) {
    const auto [word, bits] = KeyBits(*key, kKeyWords);
    key_bits_[word].store(key_bits_[word].load(std::memory_order_relaxed) | bits, std::memory_order_relaxed);
  }
  primary_index_.add(hash, rows_++);
  return true;
}

std::shared_ptr<MemoryTable> MemoryTable::grown(std::span<const Value> row, std::uint32_t capacity_rows) const {
  auto copy = std::make_shared<MemoryTable>(shape_, capacity_rows);
  for (std::uint32_t position = 0; position < views_.size(); ++position) {
    const ColumnView& view = views_[position];
    const std::string_view text = text_of(row[position]);
    if (view.bounds == nullptr || (!view.own_codes && shape_->dictionaries[position]->code_of(text))) continue;
    std::size_t needed_bytes = text.size();
    for (std::uint32_t at = 0; at < rows_; ++at) needed_bytes += view.text_at(at).size();
    copy->own_texts(position, needed_bytes * 4 + std::size_t{capacity_rows} * 8);
  }
  std::vector<Value> old(views_.size());
  for (std::uint32_t at = 0; at < rows_; ++at) {
    for (std::uint32_t position = 0; position < views_.size(); ++position) {
      old[position] = views_[position].value_at(at, shape_->type(position));
    }
    TH_CHECK(copy->append(old, hash_key(*shape_, old)));
  }
  return copy;
}

std::size_t MemoryTable::size_bytes() const {
  std::size_t total = primary_index_.size_bytes();
  for (const Storage& storage : storage_) {
    total += storage.values.size_bytes() + storage.nulls.size_bytes() + storage.bounds.size() * sizeof(std::uint32_t) +
             storage.text.size();
  }
  return total;
}

}  // namespace th::rows
