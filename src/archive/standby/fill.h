#pragma once

#include "archive/standby/steps.h"

namespace th::archive {

// Gives every group of a standby its checkpoint of one base, in place of all that it had. Groups pass over the steps
// that they have had, so a fill with the same number goes on where the last one ended. Loop thread only.
class Fill {
 public:
  // `done` gets the term of the newest call. The sender outlives it, and it ends with the connection.
  Fill(std::shared_ptr<Connection> connection, StepSender& sender, Level level, std::uint32_t number, Epoch era,
       Base base, StepSender::Counts counts, Fn<void(Term)> done);

  std::size_t groups_left() const { return waiting_.size() + running_; }

 private:
  struct Stream;

  void begin_next();
  void cut(const std::shared_ptr<Stream>& stream);
  void send(const std::shared_ptr<Stream>& stream);

  std::shared_ptr<Connection> connection_;
  StepSender& sender_;
  const Level level_;
  const std::uint32_t number_;
  const Epoch era_;
  const Base base_;
  StepSender::Counts waiting_;
  std::size_t running_ = 0;
  Term newest_term_;
  Fn<void(Term)> done_;
};

}  // namespace th::archive
