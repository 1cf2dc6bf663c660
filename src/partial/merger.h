#pragma once

#include "partial/partial.h"

namespace th {

// A relay's side: stands for several hosts as one source of a Combiner. One thread at a time.
//
// It tells the keys of a spanning tally that are exact over its hosts, and hints at the leading others with their
// bounds. Like KeptTallies, it assumes nothing of which answers reached the coordinator: questions may be repeated,
// overlap or be dropped between split() and join(), and a new Combiner may start over from the same first reply.
class Merger {
 public:
  explicit Merger(const abi::Budget& budget);
  Merger(Merger&&) noexcept;
  Merger& operator=(Merger&&) noexcept;
  ~Merger();

  // Merges hosts' first replies into one that a Combiner takes like a host's. About `sources` hosts share the whole
  // plan, and `forecast` is the one that they were given.
  Result<Bytes> start(std::span<const std::string_view> replies, std::uint32_t sources, std::string_view forecast);
  // Whether a later question can come. If so, this and the hosts' KeptTallies must stay.
  bool holds_back() const;
  std::uint64_t size_bytes() const;

  // Turns a coordinator's question (of a Round or a Shuffle) into questions for the hosts, which may be none.
  Result<Combiner::Round> split(std::string_view question);
  // The answer to that question, from the hosts' answers in the order of `asked`. After an error it serves only slices.
  Result<Bytes> join(std::string_view question, const Combiner::Round& asked, std::span<const Bytes> answers);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace th
