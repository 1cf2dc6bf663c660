#pragma once

#include "cluster/proposer.h"
#include "ingest/leader_reads.h"
#include "ingest/ownership.h"
#include "partition/commands.h"

namespace th {

struct Numbered {
  LeaderHint leader;
  bool read = false;
  std::vector<StoredRow> rows;         // Those that were sought and are stored.
  std::uint64_t fork = 0;              // The last of the places that has another row, or zero.
  std::vector<std::uint64_t> numbers;  // Sorted and distinct.
  // See traces_left(). A partition with too many gives a row that wants none, and so comes after no row.
  std::vector<std::uint64_t> traces_left;
  std::vector<std::vector<std::uint64_t>> traces_wanted;

  bool served() const { return read; }
};

// Places with consecutive numbers. Each takes only 8 bytes.
struct PlaceRun {
  std::uint64_t first_row = 0;
  Bytes digests;  // The one before the first row, and then each row's.

  std::optional<Link> find(std::uint64_t row) const;
};

// Looks for rows by their digests, or if there are `places`, among all rows for others that stand there. With neither,
// it lists the numbers that the partition has rows with.
struct FindNumbered {
  static constexpr MessageKind kKind{601, Lane::bulk};
  using Reply = Numbered;
  TableId table;
  PartitionId where;
  std::int64_t first_row = 0;
  std::int64_t last_row = 0;
  RowSearch::Sought sought;
  std::vector<PlaceRun> places;
  bool traces = false;  // Asks for those that the rows numbered `first_row` leave, and that the others want.

  PartitionId partition() const { return where; }
  static bool is_large() { return false; }
};

// Finds out whether rows that were numbered by their content start like those of another file; see Ownership.
// Only a body that is stored in part, or is to be deleted, costs a scan of the table. Loop thread only.
class SourceCheck {
 public:
  SourceCheck(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster);

  struct Question {
    TableId table;
    std::uint32_t partitions = 0;
    Lineage* lineage = nullptr;       // It lasts until the answer.
    std::optional<WriteId> deletion;  // It takes a hold on the file's first row. See source_holds.h.
    bool rejects = false;             // An insert for which a changed row is a conflict.
    bool expects_claim = false;       // Even if no row of the body is stored.
    Instant deadline;
  };
  void check(Question question, Done<SourceFinding> done);
  // The command that ends the hold which the check of a deletion may take.
  static std::optional<Proposal> end_of_hold(const Question& question);
  // Gives the search its stored rows, and then runs `judge` off the loop. The search lasts until the answer.
  void look_up(TableId table, RowSearch& search, Instant deadline, Fn<Result<>()> judge, Done<void> done);

 private:
  struct Round;
  using Claim = std::optional<SourceClaim>;

  // The steps after the body's own rows have been looked up.
  void judge(Question question, Claim claim, Done<SourceFinding> done);
  void settle_doubt(Question question, const Ownership& ownership, std::uint64_t shared, Done<SourceFinding> done);
  // `suspects` are those of the last look, and empty at the first.
  void seek_lasting_orphan(Question question, std::uint64_t row, std::vector<std::uint64_t> suspects, Duration pause,
                           Done<bool> done);
  void conclude(Question question, const Ownership& ownership, std::uint64_t shared, Done<SourceFinding> done);

  void ask_claim(const Question& question, Claim release, Done<Claim> done);
  // Gives the number of the row before the last fork at these places, or zero.
  void find_forks(TableId table, std::uint32_t partitions, std::vector<Link> places, Instant deadline,
                  Done<std::uint64_t> done);
  // Asks several partitions at a time, and joins their answers. `next` gives nothing after the last request. A
  // partition that lists its numbers is then asked about the `places` with those.
  void ask_all(Fn<std::optional<FindNumbered>()> next, Instant deadline, Done<Numbered> done,
               std::vector<Link> places = {});
  void ask(const std::shared_ptr<Round>& round, FindNumbered request);
  void ask_next(const std::shared_ptr<Round>& round);

  Env& env_;
  Cluster& cluster_;
  LeaderReads<FindNumbered> reads_;
};

}  // namespace th
