#pragma once

#include "ingest/write/piece_options.h"

// What the commands add to their requests, beside the encoded bodies. See docs/internals/formats/sources.md.
namespace th {

// Every request of a loader or a follower has it: the mark of the declared losses at the command's start, in decimal.
inline constexpr const char* kLossesHeader = "tallyhost-losses";
// The writer of a mirror names itself, as hash_of_source_name() in decimal.
inline constexpr const char* kWriterHeader = "tallyhost-writer";
// That writer fills a stage that nobody has asked for. See ErasedRows.
inline constexpr const char* kUnaskedCopyHeader = "tallyhost-unasked-copy";

// The encoded body of POST /v1/tables/{name}/turns, whose answer is an encoded std::uint64_t.
struct TurnRequest {
  bool raises = false;  // As in DrawTurn.
};

// Reasons of Code::conflict. See check_writable().
inline constexpr const char* kBeingReplaced = "being_replaced";
inline constexpr const char* kMirror = "mirror";

}  // namespace th
