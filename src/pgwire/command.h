#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "pgwire/call.h"

// What a statement asks of a session. A query is only recognised here, and read on its coordinator.
namespace th::pgwire {
namespace command {

struct Empty {};
struct Query {
  std::string sql;
};
struct Copy {
  std::string sql;
  CopyFormat format;
};
// It has nothing to do here, as UNLISTEN.
struct Idle {
  std::string_view tag;
};

struct Set {
  std::string name;
  std::optional<std::string> value;  // Or the default.
  bool is_local = false;
  std::string_view tag = "SET";  // Empty for set_config(), which gives a row.
};
struct ResetAll {};
struct Show {
  std::string name;  // Empty for all.
};
struct DiscardAll {};
struct Deallocate {
  std::optional<std::string> name;  // Or all.
};

struct Begin {
  std::string_view tag;
};
struct End {
  bool commits = false;
  bool chains = false;
};
struct Savepoint {
  std::string name;
};
struct Release {
  std::string name;
};
struct RollbackTo {
  std::string name;
};

struct Declare {
  std::string name;
  std::string sql;
  bool is_binary = false;
  bool outlives_transaction = false;
};
struct Fetch {
  // `count` rows, the last of them alone, or the one that has this number.
  enum class Rows : std::uint8_t { next, relative, absolute };

  std::string name;
  bool only_moves = false;
  Rows rows = Rows::next;
  std::uint64_t count = 1;
};
struct Close {
  std::optional<std::string> name;  // Or all.
};

}  // namespace command

using Command = std::variant<command::Empty, command::Query, command::Copy, command::Idle, command::Set,
                             command::ResetAll, command::Show, command::DiscardAll, command::Deallocate, command::Begin,
                             command::End, command::Savepoint, command::Release, command::RollbackTo, command::Declare,
                             command::Fetch, command::Close>;

// Of one statement. Safe on any bytes.
Result<Command> read_command(std::string_view sql);

// The refusal of a FETCH that would go back.
std::unexpected<Error> only_forward();

}  // namespace th::pgwire
