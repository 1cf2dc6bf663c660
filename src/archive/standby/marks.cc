#include "archive/standby/marks.h"

namespace th::archive {

Result<Marks> read_marks(ObjectStore& store, std::uint64_t label, const Head& head) {
  const std::optional<HandedOver> end = TH_TRY(read_mark<HandedOver>(store, kHandedOverName, label));
  const std::optional<Stopped> stop = TH_TRY(read_mark<Stopped>(store, kStoppedName, label));
  return Marks{end.transform([](HandedOver mark) { return mark.epoch; }), stop && stop->epoch >= head.written};
}

bool is_marked_as_stopped(ObjectStore& store, std::uint64_t label) {
  const Result<std::optional<Stopped>> stop = read_mark<Stopped>(store, kStoppedName, label);
  if (!stop || !*stop) return false;
  const Result<Head> head = read_head(store);
  return head && (*stop)->epoch >= head->written;
}

Result<> answer_inquiry(ObjectStore& store, ClusterId own) {
  const Inquiry inquiry = TH_TRY(read<Inquiry>(store, kInquiryName));
  if (TH_TRY(read_head(store)).written != inquiry.head || is_marked_as_stopped(store, inquiry.label)) return {};
  if (TH_TRY(read_own_label(store, own)).id != inquiry.label) return {};
  return write(store, kStoppedName, Stopped{inquiry.label, inquiry.head});
}

std::unexpected<Error> archive_stopped() {
  return fail(
      Code::conflict, kArchiveStopped,
      "the primary has stopped this archive, or paused it after `folder adopt`, and may have taken writes since; "
      "start the archive again, or stop the primary and give --without-archive");
}

std::unexpected<Error> other_successor() {
  return fail(Code::conflict, kOtherSuccessor,
              "another standby has been promoted from this archive; if that is lost, give --without-archive");
}

Result<> check_successor(ObjectStore& store, const Successor& own, const Head& head) {
  const std::optional<Successor> first = TH_TRY(read_mark<Successor>(store, kSuccessorName, own.label));
  if (first && first->cluster != own.cluster) return other_successor();
  const Marks marks = TH_TRY(read_marks(store, own.label, head));
  return marks.is_stopped && !marks.handed_over ? archive_stopped() : Result<>();
}

// Each standby writes its claim and then looks for others, so at most one finds none. All but the first give way.
Result<> ask_to_hand_over(ObjectStore& store, const Successor& own, const Head& head) {
  const std::string claim = fmt::format("{:016x}", own.cluster.value);
  const std::string name = fmt::format("{}/{}", kClaims, claim);
  if (Result<> possible = check_successor(store, own, head); !possible) {
    if (possible.error().reason == kOtherSuccessor) TH_TRY(store.remove(name));
    return possible;
  }
  TH_TRY(write(store, name, own));
  const std::vector<std::string> claims = TH_TRY(store.list(kClaims));
  if (claims == std::vector{claim}) return write(store, kSuccessorName, own);
  if (!claims.empty() && claims.front() != claim) TH_TRY(store.remove(name));
  return fail(Code::unavailable, "other_claim",
              "another standby is being promoted from this archive; if that is lost, give --without-archive");
}

}  // namespace th::archive
