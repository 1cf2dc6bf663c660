#pragma once

#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace th {

// What one node can say for a fence that another counts: the term of each partition of which it has a replica that is
// not in doubt. Each incarnation here has its Generation mixed in, so a witness on an outdated copy of its disk is not
// among the leader's voters, and a leader on one is not the leader that its witnesses name.
struct KnownTerms {
  struct Entry {
    PartitionId partition;
    Term term;
    std::vector<Member> voters;  // Its latest, if it leads in that term.
    Incarnation leader;          // The last that it has followed, or itself.
  };

  Member witness;
  std::vector<Entry> entries;
};

// A coordinator reads one from every host with every poll, and incarnations are most of its bytes. So on the wire each
// is spelled out once, however many entries name it.
Bytes pack(const KnownTerms& terms);
Result<KnownTerms> unpack_terms(std::string_view bytes);

}  // namespace th
