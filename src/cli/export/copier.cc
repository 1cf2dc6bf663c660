#include "cli/export/copier.h"

#include <thread>

#include "api/backup_protocol.h"
#include "base/codec.h"
#include "cli/load/progress.h"
#include "rows/column/history.h"

namespace th::exports {
namespace {

// About as large in Parquet. A thread holds up to twice this, and the file that it makes.
constexpr std::size_t kFileBytes = 32_MiB;
constexpr std::uint64_t kFileRows = 4'000'000;
// Each restart of a node may cost one.
constexpr int kMostAttempts = 30;
constexpr Duration kAttemptGap = 200ms;

}  // namespace

void Copier::Unwritten::add(std::vector<PackedRows> more) {
  for (PackedRows& part : more) {
    size_bytes += part.size_bytes();
    rows += part.rows;
    parts.push_back(std::move(part));
  }
}

bool Copier::Unwritten::fills_a_file() const { return size_bytes >= kFileBytes || rows >= kFileRows; }

Result<> Copier::check_right() {
  const Result<PageReply> reply =
      read_page(client_, work_.table, {.partition = PartitionId(0), .question = {.from = {UINT32_MAX}}});
  return reply || reply.error().code == Code::expired ? Result<>() : std::unexpected(reply.error());
}

Result<> Copier::run() {
  Unwritten ends;
  for (std::uint32_t next = 0; !work_.failed && (next = work_.next_partition++) < work_.partitions;) {
    ends.add(TH_TRY(copy(PartitionId(next))).parts);
    if (ends.fills_a_file()) std::ignore = TH_TRY(work_.destination.write(std::exchange(ends, {}).parts));
  }
  if (ends.rows > 0 && !work_.failed) std::ignore = TH_TRY(work_.destination.write(ends.parts));
  return {};
}

Result<Copier::Unwritten> Copier::copy(PartitionId partition) {
  for (int attempts = 1;; ++attempts) {
    Attempt attempt;
    const Result<> copied = try_copy(partition, attempt);
    if (copied) return std::move(attempt.rest);
    if (copied.error().code != Code::expired || attempts == kMostAttempts) return std::unexpected(copied.error());
    load::print_note(fmt::format("Starting partition {} again, as {}.", partition, copied.error().detail));
    TH_TRY(work_.destination.remove(attempt.files));
    work_.read_rows -= attempt.rows;
    work_.read_partitions -= attempt.progress;
    std::this_thread::sleep_for(attempts * kAttemptGap);
  }
}

Result<> Copier::try_copy(PartitionId partition, Attempt& attempt) {
  const auto columns = static_cast<std::uint32_t>(work_.table.schema().columns.size());
  for (PageRequest request{.partition = partition, .question = {columns, work_.condition}}; !work_.failed;) {
    auto [pin, page] = TH_TRY(read_page(client_, work_.table, request));
    for (const PackedRows& part : page.parts) {
      attempt.rows += part.rows;
      work_.read_rows += part.rows;
    }
    work_.read_partitions += page.progress - std::exchange(attempt.progress, page.progress);
    attempt.rest.add(std::move(page.parts));
    if (!page.next) break;
    request.pin = pin;
    request.question.from = *page.next;
    if (!attempt.rest.fills_a_file()) continue;
    std::ranges::move(TH_TRY(work_.destination.write(std::exchange(attempt.rest, {}).parts)),
                      std::back_inserter(attempt.files));
  }
  return {};
}

Result<PageReply> read_page(Client& client, const load::RemoteTable& table, PageRequest request) {
  request.question.known_change.set(kColumnsLevel, last_change(table.schema()));
  const HttpResponse response = TH_TRY(client.send_retrying(
      table.post("pages", "application/octet-stream", seal_body(kPageSubject, encode(request))), load::kPatience));
  return decode<PageReply>(TH_TRY(unseal_body(kPageSubject, response.body)));
}

}  // namespace th::exports
