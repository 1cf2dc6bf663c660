#include "api/backup_protocol.h"

#include <absl/strings/ascii.h>

namespace th {
namespace {

constexpr std::string_view kMark = "tallyhost ";
constexpr std::size_t kLongestVersion = 16;

std::string sum_of(std::string_view subject, std::string_view body) {
  return fmt::format("{:016x}", checksum(body, checksum(subject)));
}

}  // namespace

Result<> check_release(std::string_view theirs) {
  const auto in_version = [](char each) { return absl::ascii_isdigit(each) || each == '.'; };
  const bool named = !theirs.empty() && theirs.size() <= kLongestVersion && std::ranges::all_of(theirs, in_version);
  if (named && !(theirs.size() > 3 && theirs.starts_with("0.") && theirs[2] < '7' && theirs[3] == '.')) return {};
  return fail(Code::conflict, "other_release",
              "the command and the nodes are of different releases, {} and {}; use the `tallyhost` program that the "
              "nodes run",
              this_release().name, named ? theirs : "0.2.0 or earlier");
}

Bytes seal_body(std::string_view subject, std::string_view body) {
  return fmt::format("{}{}\n{}{}", kMark, this_release().name, sum_of(subject, body), body);
}

Result<std::string_view> unseal_body(std::string_view subject, std::string_view sealed) {
  const std::string_view line = sealed.substr(0, sealed.find('\n'));
  TH_TRY(check_release(line.starts_with(kMark) ? line.substr(kMark.size()) : ""));
  const std::string_view rest = sealed.substr(std::min(sealed.size(), line.size() + 1));
  const std::string_view body = rest.substr(std::min<std::size_t>(rest.size(), 16));
  if (rest.starts_with(sum_of(subject, body))) return body;
  return fail(Code::unavailable, "checksum", "a part of the backup was damaged on its way");
}

}  // namespace th
