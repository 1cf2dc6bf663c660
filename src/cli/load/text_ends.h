#pragma once

#include <deque>

#include "cli/load/checked_file.h"

namespace th::load {

// Shows that a file is a beginning of a source's text: its CRC, extended by the bytes that it lacks, is the source's.
//
// A rotation by copy and truncation leaves such a file if rows are written between the two steps. Those bytes are then
// in no file, so a follower keeps the ends of the texts that it has read last. One thread.
class TextEnds {
 public:
  void keep(const CheckedFile& file);
  // It also looks for the missing bytes in the source's own file.
  bool is_start_of(TextSum start, const SourceRecord& source) const;

 private:
  struct End {
    TextSum text;
    Bytes bytes;
  };
  std::deque<End> ends_;  // The latest last.
};

}  // namespace th::load
