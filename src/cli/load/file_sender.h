#pragma once

#include "cli/load/named_files.h"
#include "cli/load/uploader.h"

namespace th::load {

struct Sending {
  ClientOptions client;
  unsigned jobs = 8;                       // Requests at a time.
  std::optional<std::string> on_conflict;  // Nothing deletes the rows.
  bool resumes_keys = false;               // Partitions note which rows with keys they took, as for those without.
};

// A file that is ready to be sent.
struct OpenFile {
  const CheckedFile* file = nullptr;
  std::optional<SourceRecord> source;
  std::uint64_t passed_rows = 0;  // The first ones, which are not sent.
  bool supersedes = false;        // Its rows have keys, and no late piece of an earlier command may undo them.
  bool had_skipped = false;       // See LoadFacts::skipped.
};

struct Sent {
  Totals totals;
  Result<> outcome;
};

// Sends the pieces of the files, and moves their sources' positions on as those are acknowledged.
Sent send_files(const RemoteTable& table, const Sending& sending, std::span<const OpenFile> files);

}  // namespace th::load
