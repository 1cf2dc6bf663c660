#include "pgwire/portal.h"

namespace th::pgwire {
namespace {

std::size_t size_bytes_of(std::span<const Field> fields) {
  std::size_t size_bytes = fields.size_bytes();
  for (const Field& field : fields) size_bytes += field.name.capacity();
  return size_bytes;
}

}  // namespace

Result<> Statement::keep_fields(std::vector<Field> told, Holdings& holdings) {
  if (fields == told) return {};
  told.shrink_to_fit();
  memory_of_fields = TH_TRY(holdings.take(size_bytes_of(told)));
  fields = std::move(told);
  return {};
}

Result<Rows> Rows::keep(Reply reply, Holdings& holdings) {
  Rows rows;
  rows.memory_ = TH_TRY(holdings.take(reply.messages.size()));
  rows.memory_of_fields_ = TH_TRY(holdings.take(size_bytes_of(reply.description.fields)));
  rows.reply_ = std::move(reply);
  return rows;
}

std::size_t Rows::after_rows(std::size_t start, std::uint64_t count) const {
  for (const std::string_view all = reply_.messages; count > 0; --count)
    start += 1 + Reader(all.substr(start + 1)).number<std::uint32_t>();
  return start;
}

Bytes Rows::take(std::uint64_t count) {
  taken_ += count;
  if (left() == 0) {
    memory_ = {};
    Bytes all = std::exchange(reply_.messages, {});
    all.erase(0, std::exchange(taken_bytes_, 0));
    return all;
  }
  const std::size_t start = std::exchange(taken_bytes_, after_rows(taken_bytes_, count));
  return reply_.messages.substr(start, taken_bytes_ - start);
}

Result<Rows> Rows::split(std::uint64_t skipped, std::uint64_t count, Holdings& holdings) {
  Rows part;
  part.memory_of_fields_ = TH_TRY(holdings.take(size_bytes_of(fields())));
  const std::size_t start = after_rows(taken_bytes_, skipped);
  // The last rows are not copied.
  part.memory_ =
      skipped + count == left() ? std::move(memory_) : TH_TRY(holdings.take(after_rows(start, count) - start));
  taken_ += skipped;
  taken_bytes_ = start;
  part.reply_ = {{.fields = fields(), .rows = count}, take(count)};
  return part;
}

Result<std::uint64_t> Portal::next_rows(std::uint64_t wanted) const {
  const std::uint64_t left = rows ? rows->left() : 0;
  if (too_large && wanted > left) return std::unexpected(*too_large);
  return std::min(wanted, left);
}

}  // namespace th::pgwire
