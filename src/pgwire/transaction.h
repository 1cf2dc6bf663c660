#pragma once

#include "pgwire/holdings.h"
#include "pgwire/settings.h"

namespace th::pgwire {

// Nothing is written, and each statement reads its own snapshot. So all that a transaction can undo is SET, and all
// that it must remember is whether it has failed. Statements outside a block share one up to the next ReadyForQuery.
class Transaction {
 public:
  // As ReadyForQuery says it.
  enum class Status : char { idle = 'I', open = 'T', failed = 'E' };

  Status status() const { return status_; }
  const Settings& settings() const { return current_.seen; }

  // What RESET goes back to.
  void start_with(const Settings& settings);
  // The value has been checked. Without one, it is that of the start.
  Result<> set(const std::string& name, const std::optional<std::string>& value, bool is_local);
  void reset_all() { current_ = {first_, first_}; }

  void begin() { status_ = Status::open; }
  void end(bool commits);
  void fail();

  Result<> save(const std::string& name, Holdings& holdings);
  Result<> release(const std::string& name);
  Result<> roll_back_to(const std::string& name);

 private:
  struct Values {
    Settings lasting;
    Settings seen;  // With those of SET LOCAL.
  };
  struct Savepoint {
    std::string name;
    Values values;
    Holdings::Part memory;
  };

  // Removes those after it.
  Result<> unwind_to(const std::string& name);

  Status status_ = Status::idle;
  Settings first_;
  Settings committed_;
  Values current_;
  std::vector<Savepoint> savepoints_;
};

}  // namespace th::pgwire
