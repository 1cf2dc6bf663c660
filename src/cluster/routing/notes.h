#pragma once

#include "base/codec.h"
#include "base/log.h"
#include "env/files.h"

// Small files that a node can do without. One that is missing, damaged or of a newer format reads as empty.
namespace th::cluster {

inline constexpr std::uint32_t kNoteFormat = 1;

template <class Note>
Note read_note(FileSystem& files, const std::string& path) {
  const Result<Bytes> bytes = read_sealed(files, path, kNoteFormat);
  return bytes ? decode<Note>(*bytes).value_or(Note()) : Note();
}

template <class Note>
void write_note(FileSystem& files, const std::string& path, const Note& note) {
  const Result<> written = write_sealed(files, path, kNoteFormat, encode(note));
  if (!written) log::warn("cannot store {}: {}", path, written.error().detail);
}

}  // namespace th::cluster
