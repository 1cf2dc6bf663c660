#pragma once

#include <cstdio>
#include <deque>
#include <future>
#include <map>

#include "ingest/cutter.h"
#include "ingest/read_rows.h"

namespace th::load {

// A node sees one piece of a file, but two things depend on the others: the numbers of rows, and whether 1.234 has a
// decimal point. Where either matters, this reads the pieces first, several at once, and passes each on in order with
// the options that make a node read it as a part of the whole. One thread.
class Surveyor {
 public:
  using Options = std::map<std::string, std::string>;
  using Send = Fn<Result<>(Piece piece, Options more)>;

  // The schema and options outlive it. Unless `numbers_in_text`, no number of the file can be in doubt.
  Surveyor(const Schema& schema, Format format, const ReadOptions& options, bool numbers_in_text, Send send);

  Result<> add(Piece piece);
  Result<> finish();

 private:
  struct Surveyed {
    Piece piece;
    Result<Survey> survey;
  };
  // A piece whose body is in `spool_`.
  struct Held {
    std::size_t size_bytes = 0;
    std::uint64_t skipped_lines = 0;
    Options more;
  };

  Result<> pass_on(std::size_t left);
  Result<> hold(const Piece& piece, Options more);
  Result<> release();

  const Schema& schema_;
  Format format_;
  const ReadOptions& options_;
  Send send_;
  bool needed_;
  std::deque<std::future<Surveyed>> reading_;
  Survey so_far_;
  std::vector<Held> held_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> spool_{nullptr, std::fclose};
};

}  // namespace th::load
