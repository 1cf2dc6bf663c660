#include "replica/known_terms.h"

#include <map>

#include "base/codec.h"

namespace th {
namespace {

struct Packed {
  using Position = std::uint32_t;  // In `incarnations`.
  struct Voter {
    NodeId node;
    Position incarnation = 0;
  };
  struct Entry {
    PartitionId partition;
    Term term;
    std::vector<Voter> voters;
    Position leader = 0;
  };

  Voter witness;
  std::vector<Entry> entries;
  std::vector<Incarnation> incarnations;
};

}  // namespace

Bytes pack(const KnownTerms& terms) {
  Packed packed;
  std::map<Incarnation, Packed::Position> positions;
  const auto position_of = [&](Incarnation incarnation) {
    const auto [found, is_new] = positions.try_emplace(incarnation, packed.incarnations.size());
    if (is_new) packed.incarnations.push_back(incarnation);
    return found->second;
  };
  packed.witness = {terms.witness.node, position_of(terms.witness.incarnation)};
  for (const KnownTerms::Entry& entry : terms.entries) {
    std::vector<Packed::Voter> voters;
    for (const Member& voter : entry.voters) voters.push_back({voter.node, position_of(voter.incarnation)});
    packed.entries.push_back({entry.partition, entry.term, std::move(voters), position_of(entry.leader)});
  }
  return encode(packed);
}

Result<KnownTerms> unpack_terms(std::string_view bytes) {
  const Packed packed = TH_TRY(decode<Packed>(bytes));
  const auto incarnation_at = [&](Packed::Position position) -> Result<Incarnation> {
    if (position < packed.incarnations.size()) return packed.incarnations[position];
    return fail(Code::corrupt, "undecodable", "a testimony names an incarnation that it does not list");
  };
  KnownTerms terms{{packed.witness.node, TH_TRY(incarnation_at(packed.witness.incarnation))}};
  terms.entries.reserve(packed.entries.size());
  for (const Packed::Entry& entry : packed.entries) {
    std::vector<Member> voters;
    voters.reserve(entry.voters.size());
    for (const Packed::Voter& voter : entry.voters)
      voters.push_back({voter.node, TH_TRY(incarnation_at(voter.incarnation))});
    terms.entries.push_back({entry.partition, entry.term, std::move(voters), TH_TRY(incarnation_at(entry.leader))});
  }
  return terms;
}

}  // namespace th
