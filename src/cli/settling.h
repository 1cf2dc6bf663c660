#pragma once

namespace th {

// While one exists, a write or the like is under way whose outcome is open, and a first SIGINT, SIGTERM or SIGHUP ends
// the program only when the last has gone. A write that was left lying on a paused node could otherwise undo what the
// user does next. After such a signal, no new one comes to exist: its thread waits for the end. Safe from any thread.
class Settling {
 public:
  Settling();
  Settling(const Settling&) = delete;
  ~Settling();
};

}  // namespace th
