#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

// An overflow if a value passes 64 bits. Nothing once it is sure to take more bytes, as columns that share their
// values here would each have a copy.
Result<std::optional<SentRows>> to_sent(const Relation& relation, std::uint64_t most_bytes);

// Whether from_sent() can take them, as they may come from a peer.
bool is_sound(const SentRows& sent);
Result<Relation> from_sent(const SentRows& sent, Work& work);

}  // namespace th::query
