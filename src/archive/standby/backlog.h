#pragma once

#include <deque>
#include <set>

#include "archive/standby/steps.h"
#include "catalog/catalog.h"

namespace th::archive {

// What a standby has.
struct Position {
  std::uint32_t fill = 0;
  StandbyCursor cursor;
  StepSender::Counts counts;
  std::shared_ptr<const Catalog> primary;
};

// A moment of the primary that all groups can be brought to.
struct Cut {
  std::shared_ptr<const Catalog> primary;
  LogIndex catalog_index;
  bool is_last = false;  // Of those in hand. It is a point of the archive.
};

// Some of the steps to a cut.
struct Steps {
  std::vector<std::vector<GroupStep>> rounds;  // Those of one round are of different groups.
  Term newest_term;
  bool has_more = false;
};

// The segments that a standby has read and not applied. Without the rest up to its point a segment is of no use, as it
// has each log up to another moment: one partition may drop a replaced table there, while another lacks its new rows.
// So nothing comes out before its point is in, and much waits in a file without a name.
//
// A leader may fail between any two steps, and its successor may find no archive. So a cut also ends where the primary
// began to alter or drop a table. The standby's catalog then knows of that before any partition does, as the primary's.
//
// Calls block, and must not overlap.
class Backlog {
 public:
  explicit Backlog(Env& env);

  Result<> add(Segment segment);
  // All that has been added so far ends at a point.
  void note_point();
  // Forgets what follows the last point.
  void drop_rest() { open_ = {}; }

  // Each is followed by all its steps. Partitions come first, so no result precedes its rows.
  Result<Cut> next_cut(const Position& from);
  Result<Steps> next_steps(const Position& from);

 private:
  static constexpr Epoch kAll{UINT64_MAX};

  // The pages that one segment has of one kind of group.
  struct Part {
    Epoch first = kAll;  // The earliest of its commands.
    Bytes bytes;         // Unless they are in the file.
    std::shared_ptr<File> file;
    std::uint64_t offset = 0;
    std::uint64_t size_bytes = 0;
  };
  struct Parts {
    std::deque<LogPage> catalog;
    std::deque<Part> rows;
    std::deque<Part> results;
  };
  // The parts that a cut has yet to go through.
  struct Due {
    std::size_t at = 0;
    std::size_t end = 0;
  };

  Due due_of(const std::deque<Part>& parts) const;
  Result<> keep(const std::vector<LogPage>& pages, std::deque<Part>& parts);
  static Result<std::vector<LogPage>> load(const Part& part);

  Env& env_;
  const std::string file_name_;
  std::shared_ptr<File> file_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t added_bytes_ = 0;  // Since the last cut.
  Parts whole_;
  Parts open_;

  // Of the present cut.
  Epoch through_;
  Due due_rows_;
  Due due_results_;
  std::set<GroupId> arrived_;  // Their next command is of a later one.
};

}  // namespace th::archive
