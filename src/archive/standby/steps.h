#pragma once

#include "archive/connection.h"
#include "archive/log_reading.h"
#include "replica/restore_step.h"

namespace th::archive {

struct GroupStep {
  GroupId group;
  RestoreStep step;
};

// It applies at any count from `least` to `most`.
GroupStep leap(GroupId group, std::uint64_t least, std::uint64_t most, std::uint64_t to, Bytes body = {});
// One for each partition and result group.
std::vector<GroupStep> for_all_groups(const Catalog& catalog, const std::function<GroupStep(GroupId)>& step);

// Gets steps committed, however long a group lacks its leader. Loop thread only.
class StepSender {
 public:
  using Counts = std::map<GroupId, std::uint64_t>;

  // It ends with the connection, and ends that if a group refuses a step.
  StepSender(Context context, std::shared_ptr<Connection> connection)
      : context_(context), connection_(std::move(connection)) {}

  // Takes at most one step for each group, and gives each group's count afterwards.
  void send(const std::vector<GroupStep>& steps, Fn<void(Counts)> done);
  // Why the last try had to be repeated, if it had.
  const std::string& trouble() const { return trouble_; }

 private:
  void submit(std::vector<Proposal> open, Counts counts, Fn<void(Counts)> done);

  Context context_;
  std::shared_ptr<Connection> connection_;
  std::string trouble_;
};

}  // namespace th::archive
