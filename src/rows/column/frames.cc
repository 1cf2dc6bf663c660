#include "rows/column/frames.h"

#include <absl/container/fixed_array.h>

#include "rows/column/kernels.h"

namespace th::rows {
namespace {

constexpr unsigned kWidestShiftedBits = 56;  // Any wider, and a value could straddle nine bytes.
constexpr std::size_t kMostFrameBytes = kFrameRows * sizeof(std::int64_t);

// Writes up to 8 bytes past the packed values. Each step waits for the one before, so it takes
// kTogether values, which fit kWidestShiftedBits unless there is just one.
template <std::size_t kTogether>
void pack_bits(std::span<const std::int64_t> values, std::int64_t base, unsigned bits, char* out) {
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  const auto put = [&](const std::int64_t* some, std::size_t count) {
    std::uint64_t joined = 0;
    for (std::size_t at = 0; at < count; ++at) joined |= Range{base, some[at]}.spread() << (at * bits);
    pending |= joined << pending_bits;
    pending_bits += count * bits;
    std::memcpy(out, &pending, sizeof pending);
    out += pending_bits / 8;
    pending = bits == 64 ? 0 : pending >> (pending_bits & ~7U);
    pending_bits %= 8;
  };
  std::size_t done = 0;
  for (; done + kTogether <= values.size(); done += kTogether) put(&values[done], kTogether);
  for (; done < values.size(); ++done) put(&values[done], 1);
}

// `base` is that of the frame before, here and in the next. It is left as this one's.
void write_frame(std::span<const std::int64_t> values, std::int64_t& base, Bytes& out) {
  const Range range = Range::of(values);
  auto bits = static_cast<unsigned>(std::bit_width(range.spread()));
  if (bits > kWidestShiftedBits) bits = 64;
  abi::Writer writer(out);
  writer.put(static_cast<std::int64_t>(Range{base, range.min}.spread()));
  writer.put(bits);
  base = range.min;
  const auto pack = bits * 4 <= kWidestShiftedBits   ? pack_bits<4>
                    : bits * 2 <= kWidestShiftedBits ? pack_bits<2>
                                                     : pack_bits<1>;
  const std::size_t start = out.size();
  const std::size_t end = start + (values.size() * bits + 7) / 8;
  out.resize_and_overwrite(end + sizeof(std::int64_t), [&](char* bytes, std::size_t /*size*/) {
    pack(values, base, bits, bytes + start);
    return end;
  });
}

// A head of up to eight bytes, from one word. The length of its first number is hard to predict, so nothing branches
// on it. Returns that of the head, or 0 for any other.
inline std::size_t read_short_head(std::uint64_t word, std::int64_t& rise, unsigned& bits) {
  constexpr std::uint64_t kLastBits = 0x0080808080808080;
  const std::uint64_t ends = ~word & kLastBits;
  if (ends == 0) return 0;
  const int rise_bits = std::countr_zero(ends) + 1;
  bits = static_cast<std::uint8_t>(word >> rise_bits);
  word &= ends ^ (ends - 1);
  word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
  word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
  word = (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
  rise = static_cast<std::int64_t>(word >> 1 ^ -(word & 1));
  return bits <= kWidestShiftedBits ? rise_bits / 8 + 1 : 0;
}

inline bool read_frame(abi::Reader& reader, std::uint32_t count, std::int64_t& base, Frame& frame) {
  base = static_cast<std::int64_t>(static_cast<std::uint64_t>(base) + reader.get<std::int64_t>());
  const auto bits = reader.get<unsigned>();
  if (bits > kWidestShiftedBits && bits != 64) return false;
  frame = {reader.bytes((std::size_t{count} * bits + 7) / 8).data(), base, bits, count};
  return reader.ok();
}

// Calls `visit` with each frame. The last ones may not be read as they are, since no slack follows them.
template <class Visit>
bool walk(abi::Reader& reader, std::uint32_t count, std::int64_t& base, Visit visit) {
  for (std::uint32_t start = 0; start < count; start += kFrameRows) {
    Frame frame;
    if (!read_frame(reader, std::min(kFrameRows, count - start), base, frame)) return false;
    visit(frame);
  }
  return true;
}

// Frames that vector code may read: those near the end of the bytes point into a copy with slack.
class FrameList {
 public:
  // No frame is shorter than two bytes.
  FrameList(const abi::Reader& reader, std::uint32_t count)
      : frames_(std::min<std::size_t>((std::size_t{count} + kFrameRows - 1) / kFrameRows, reader.rest().size() / 2)) {}

  bool read(abi::Reader& reader, std::uint32_t count, std::int64_t base) {
    const char* end = reader.rest().data() + reader.rest().size();
    const char* copied_from = nullptr;
    Frame* out = frames_.data();
    const char* next = reader.rest().data();
    for (; count >= kFrameRows && end - next >= std::ptrdiff_t{kVectorSlackBytes}; count -= kFrameRows) {
      std::uint64_t word = 0;
      std::memcpy(&word, next, sizeof word);
      std::int64_t rise = 0;
      unsigned bits = 0;
      const std::size_t head_bytes = read_short_head(word, rise, bits);
      const std::size_t size_bytes = head_bytes + std::size_t{bits} * (kFrameRows / 8);
      if (head_bytes == 0 || std::cmp_less(end - next, size_bytes + kVectorSlackBytes)) break;
      // Each head waits for the one before, so its likely place is fetched some frames ahead.
      __builtin_prefetch(next + kHeadsAhead * size_bytes);
      base = static_cast<std::int64_t>(static_cast<std::uint64_t>(base) + rise);
      *out++ = {next + head_bytes, base, bits, kFrameRows};
      next += size_bytes;
    }
    reader.bytes(next - reader.rest().data());
    return walk(reader, count, base, [&](Frame frame) {
      const auto left_bytes = static_cast<std::size_t>(end - frame.packed);
      if (copied_from == nullptr && left_bytes < (frame.count * frame.bits + 7) / 8 + kVectorSlackBytes) {
        copied_from = frame.packed;
        std::fill_n(std::copy_n(copied_from, left_bytes, tail_.begin()), kVectorSlackBytes, 0);
      }
      if (copied_from != nullptr) frame.packed = &tail_[frame.packed - copied_from];
      *out++ = frame;
    });
  }

  std::span<const Frame> frames() const { return {frames_.data(), frames_.size()}; }

 private:
  static constexpr std::size_t kHeadsAhead = 4;

  absl::FixedArray<Frame, 32> frames_;
  std::array<char, kMostFrameBytes + 2 * kVectorSlackBytes> tail_;
};

// A range that contains all that the frames can hold, and their most bits.
std::pair<Range, std::uint32_t> reach_of(std::span<const Frame> frames) {
  Range reach;
  std::uint32_t most_bits = 0;
  for (const Frame& frame : frames) {
    Range one{.min = frame.base};
    if (__builtin_add_overflow(frame.base, frame.most_offset(), &one.max)) one.max = Range::all().max;
    reach = reach | one;
    most_bits = std::max(most_bits, frame.bits);
  }
  return {reach, most_bits};
}

}  // namespace

void put_frames(std::span<const std::int64_t> values, Bytes& out) {
  std::int64_t base = 0;
  for (std::size_t start = 0; start < values.size(); start += kFrameRows)
    write_frame(values.subspan(start, std::min<std::size_t>(kFrameRows, values.size() - start)), base, out);
}

void put_frame(std::span<const std::int64_t> values, Bytes& out) {
  std::int64_t base = 0;
  write_frame(values, base, out);
}

bool get_frame(abi::Reader& reader, std::uint32_t count, Frame& frame) {
  std::int64_t base = 0;
  return read_frame(reader, count, base, frame);
}

bool get_frames(abi::Reader& reader, std::uint32_t count, std::vector<std::int64_t>& values, OnlyRows only,
                std::int64_t base) {
  FrameList list(reader, count);
  if (!list.read(reader, count, base)) return false;
  if (only) {
    values.resize(only->size());
    std::ranges::transform(*only, values.begin(),
                           [&](std::uint32_t row) { return list.frames()[row / kFrameRows][row % kFrameRows]; });
    return true;
  }
  values.resize(count + kVectorSlackBytes / sizeof values[0]);
  unpack_frames(list.frames(), 0, sizeof values[0], reinterpret_cast<std::byte*>(values.data()));
  values.resize(count);
  return true;
}

bool skip_frames(abi::Reader& reader, std::uint32_t count, std::int64_t& base) {
  return walk(reader, count, base, [](const Frame&) {});
}

std::optional<Packed> unpack_narrow(const Frames& frames, std::uint32_t count, Range allowed, Buffer& storage) {
  abi::Reader reader(frames.bytes);
  FrameList list(reader, count);
  if (!list.read(reader, count, frames.base)) return std::nullopt;
  const auto [reach, most_bits] = reach_of(list.frames());
  if (!allowed.contains(reach.min)) return std::nullopt;
  const Packed packed = make_room(reach & allowed, count, storage);
  if (most_bits > packed.width * 8U) return std::nullopt;
  unpack_frames(list.frames(), packed.base, packed.width, storage.data());
  const bool may_exceed = reach.max >= allowed.max && packed.width < 8;
  if (may_exceed && highest_offset(packed, count) > Range{packed.base, allowed.max}.spread()) return std::nullopt;
  return packed;
}

}  // namespace th::rows
