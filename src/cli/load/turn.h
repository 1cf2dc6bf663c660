#pragma once

#include <mutex>

#include "cli/load/remote_table.h"

namespace th::load {

// Orders the commands that write one table's keys. Each piece names its command's turn, and a partition that has seen a
// later one refuses it. Say that a load is killed while a piece lies on a paused node. Its repeat draws a later turn
// and reaches every partition that has one of the keys, so the piece can undo nothing. A command that is alive takes a
// new turn and sends the piece again. Safe from any thread.
class Turn {
 public:
  // A command that does not raise the table's counter shares the present turn, and so overtakes nobody.
  Turn(const RemoteTable& table, bool raises) : table_(table), raises_(raises) {}

  // The request has a query. All tries go under one key, so each row counts once.
  Result<HttpResponse> send(Client& client, HttpRequest request);

 private:
  Result<std::uint64_t> number_after(Client& client, std::optional<std::uint64_t> refused);

  const RemoteTable& table_;
  const bool raises_;
  std::mutex mutex_;
  std::optional<std::uint64_t> number_;
};

}  // namespace th::load
