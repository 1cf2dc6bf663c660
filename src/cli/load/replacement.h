#pragma once

#include <memory>

#include "cli/load/remote_table.h"

namespace th::load {

// A stage that is to take the place of a table's rows. See catalog/staging.h. While this exists, a thread of its own
// renews the stage's lease. Unless it was swapped in, its end abandons the stage.
class Replacement {
 public:
  // Voids any other replacement of the table. A mirror takes only one that names its source. With `mirror`, the swap
  // makes the table that source's mirror. Once this has returned, no other insert or update reaches the old rows.
  static Result<Replacement> begin(Client& client, const RemoteTable& table, const std::string& mirror = {});

  Replacement(Replacement&&) noexcept;
  Replacement& operator=(Replacement&&) noexcept;
  ~Replacement();

  // The stage, which starts with no rows and no records of sources. After the swap, it is the table.
  const RemoteTable& table() const;
  // Code::conflict with kStageGone once a renewal has found the stage voided. Asks nobody.
  Result<> check() const;
  // For an error of a request to the stage: kStageGone in place of "the table has been dropped", and otherwise the
  // same.
  Error explain(Error error) const;
  // After success, calls see only the stage's rows. After kStageGone, the old ones stay. After a retryable error
  // nothing is known, and it may be called again.
  Result<> swap(Client& client);

 private:
  struct State;
  explicit Replacement(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace th::load
