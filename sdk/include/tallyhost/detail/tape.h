#pragma once

// Lets partition() run again on the rows of one partition, which the runtime gives only once. See fine_times.h.

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "tallyhost/detail/column_state.h"
#include "tallyhost/detail/host.h"

namespace tallyhost::detail {

class Tape {
 public:
  [[gnu::noinline]] explicit Tape(std::size_t inputs) : tracks_(inputs) {}
  [[gnu::noinline]] ~Tape() = default;

  void rewind() {
    for (Track& track : tracks_) track.played = 0;
  }
  [[gnu::noinline]] void erase() { std::ranges::fill(tracks_, Track()); }

  // As host::next_chunk(). `columns` point into the buffer.
  [[gnu::noinline]] std::uint32_t next_chunk(std::uint32_t input, std::span<char> buffer,
                                             std::span<const ColumnState> columns) {
    Track& track = tracks_[input];
    if (track.played == track.chunks.size()) {
      const std::uint32_t rows = host::next_chunk(input, buffer.data(), static_cast<std::uint32_t>(buffer.size()));
      track.chunks.push_back({rows, std::string(buffer.data(), rows == 0 ? 0 : used_bytes(columns, rows))});
    }
    const Chunk& chunk = track.chunks[track.played++];
    chunk.bytes.copy(buffer.data(), buffer.size());
    return chunk.rows;
  }

 private:
  struct Chunk {
    std::uint32_t rows;
    std::string bytes;
  };
  struct Track {
    std::vector<Chunk> chunks;
    std::size_t played = 0;
  };

  static std::size_t used_bytes(std::span<const ColumnState> columns, std::size_t rows) {
    using enum abi::ColumnType;
    std::size_t end = 0;
    for (const ColumnState& column : columns) {
      const abi::ChunkColumn& layout = *column.layout;
      const std::size_t width = column.type == boolean ? 1 : column.type == string ? 2 : column.type == int32 ? 4 : 8;
      end = std::max({end, layout.values + rows * width, layout.nulls != 0 ? layout.nulls + rows : 0});
      if (column.type == string) {
        const std::size_t text_end = array_at<std::uint32_t>(column.chunk, layout.bounds)[layout.codes];
        end = std::max({end, text_end, layout.bounds + (layout.codes + 1) * sizeof(std::uint32_t)});
      } else if (layout.bounds != 0) {
        end = std::max(end, layout.bounds + sizeof(abi::Extremes));
      }
    }
    return end;
  }

  std::vector<Track> tracks_;  // By input.
};

inline Tape* tape = nullptr;  // Set while a stage runs with several roundings.

}  // namespace tallyhost::detail
