#pragma once

#include "pgwire/messages.h"

namespace th::pgwire {

// What waits to be sent. Small messages share a piece, and large answers are not copied.
class Output {
 public:
  // To append to.
  Bytes& bytes() { return last_; }
  Message message(char letter) { return {last_, letter}; }

  void add(Bytes piece) {
    if (piece.size() < kLeastPieceBytes) return void(last_ += piece);
    pieces_bytes_ += last_.size() + piece.size();
    pieces_.push_back(std::exchange(last_, {}));
    pieces_.push_back(std::move(piece));
  }

  std::uint64_t size_bytes() const { return pieces_bytes_ + last_.size(); }

  std::vector<Bytes> take() {
    if (!last_.empty()) pieces_.push_back(std::exchange(last_, {}));
    pieces_bytes_ = 0;
    return std::exchange(pieces_, {});
  }

 private:
  static constexpr std::size_t kLeastPieceBytes = 16_KiB;

  std::vector<Bytes> pieces_;
  std::uint64_t pieces_bytes_ = 0;
  Bytes last_;
};

}  // namespace th::pgwire
