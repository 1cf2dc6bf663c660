#pragma once

#include <fmt/format.h>

#include "partition/source_record.h"

namespace th {

// Options of a piece that are no part of its fingerprint, so that it can be sent again under its key with others.
inline constexpr const char* kTurnOption = "turn";      // See DrawTurn.
inline constexpr const char* kRecordOption = "record";  // For a piece of a file that has no `place`.

// The record that must vouch for a piece.
inline std::string spell_record(const SourceRecord& record) {
  return fmt::format("{}.{}.{}", hash_of_source_name(record.name), record.ticket.id, record.ticket.generation);
}

}  // namespace th
