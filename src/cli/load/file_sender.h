#pragma once

#include "cli/load/named_files.h"
#include "cli/load/uploader.h"

namespace th::load {

struct Sending {
  ClientOptions client;
  unsigned jobs = 8;                       // Requests at a time.
  std::optional<std::string> on_conflict;  // Nothing deletes the rows.
  bool resumes_all = false;                // See Choices::follows.
  bool only_adds = false;                  // See Choices.
  Turns turns;                             // Of a deletion by keys. A load has that of each file's record.
};

struct Sent {
  Totals totals;
  Result<> outcome;
};

// Sends the pieces of the files. `sources` has each file's record, if it has one. Where that numbers the rows, an
// insert starts at its position, and moves it on as the pieces are acknowledged.
Sent send_files(const RemoteTable& table, const Sending& sending, std::span<const NamedFile> files,
                std::span<const std::optional<SourceRecord>> sources);

}  // namespace th::load
