// What each command does.
#include <absl/strings/ascii.h>

#include "ingest/formats/bad_input.h"
#include "pgwire/executor.h"
#include "pgwire/values.h"

namespace th::pgwire {
namespace {

using Status = Transaction::Status;
using TextRow = std::vector<std::string>;

// A text has the same bytes in both formats.
Reply reply_of(std::vector<Field> fields, std::span<const TextRow> rows) {
  Reply reply{{.fields = std::move(fields), .rows = rows.size()}};
  for (const TextRow& row : rows) {
    Message message(reply.messages, 'D');
    message.number<std::int16_t>(row.size());
    for (const std::string& text : row) message.value(text);
  }
  return reply;
}

bool are_alike(const Formats& one, const Formats& other, std::size_t columns) {
  for (std::size_t at = 0; at < columns; ++at) {
    if (one.is_binary(at) != other.is_binary(at)) return false;
  }
  return true;
}

}  // namespace

// Of any command but a query. None if it gives no rows.
Result<std::vector<Field>> Executor::local_fields(const Command& command) const {
  using Fields = std::vector<Field>;
  if (const auto* const show = std::get_if<command::Show>(&command)) {
    if (show->name.empty()) return Fields{{"name", oid::kText}, {"setting", oid::kText}, {"description", oid::kText}};
    return Fields{{TH_TRY(show_setting(show->name, transaction_.settings(), session_.user)).first, oid::kText}};
  }
  if (const auto* const set = std::get_if<command::Set>(&command); set != nullptr && set->tag.empty())
    return Fields{{"set_config", oid::kText}};
  const auto* const fetch = std::get_if<command::Fetch>(&command);
  if (fetch == nullptr || fetch->only_moves) return Fields();
  const PortalPtr cursor = TH_TRY(find_portal(fetch->name));
  if (cursor->rows) return cursor->rows->fields();
  if (cursor->is_cursor) return *cursor->statement->fields;
  return refuse("object_not_in_prerequisite_state", "the portal {} has not run", quoted_text(fetch->name));
}

Result<> Executor::act(const command::Empty& /*empty*/, const PortalPtr& /*portal*/, std::uint64_t /*limit*/) {
  output_.message('I');
  return {};
}

Result<> Executor::act(const command::Idle& idle) { return complete(idle.tag); }

Result<> Executor::act(const command::Query& /*query*/, const PortalPtr& portal, std::uint64_t limit) {
  return with_rows(portal, limit == 0 ? UINT64_MAX : limit,
                   [this, portal, limit] { return send_rows(*portal, limit); });
}

Result<> Executor::act(const command::Copy& copy, const PortalPtr& portal, std::uint64_t /*limit*/) {
  return with_rows(portal, UINT64_MAX, [this, portal, is_binary = copy.format.kind == CopyFormat::Kind::binary] {
    Rows& rows = *portal->rows;
    {
      Message message = output_.message('H');
      message.number<std::uint8_t>(is_binary).number<std::int16_t>(rows.fields().size());
      for (std::size_t at = 0; at < rows.fields().size(); ++at) message.number<std::int16_t>(is_binary);
    }
    output_.add(rows.take(rows.left()));
    output_.message('c');
    return complete(fmt::format("COPY {}", rows.taken()));
  });
}

// ---- Settings

Result<> Executor::act(const command::Set& set, const PortalPtr& portal, std::uint64_t limit) {
  const std::string name = absl::AsciiStrToLower(set.name);
  const std::optional<std::string> value = TH_TRY(check_setting(name, set.value, session_.user));
  TH_TRY(transaction_.set(name, value, set.is_local));
  if (!set.tag.empty()) return complete(set.tag);
  const TextRow row{TH_TRY(show_setting(name, transaction_.settings(), session_.user)).second};
  TH_TRY(keep_rows(*portal, reply_of(TH_TRY(local_fields(set)), {&row, 1})));
  return send_rows(*portal, limit);
}

Result<> Executor::act(const command::Show& show, const PortalPtr& portal, std::uint64_t limit) {
  std::vector<TextRow> rows;
  if (show.name.empty()) {
    for (auto& [name, value] : show_all_settings(transaction_.settings())) rows.push_back({name, value, ""});
  } else {
    rows.push_back({TH_TRY(show_setting(show.name, transaction_.settings(), session_.user)).second});
  }
  TH_TRY(keep_rows(*portal, reply_of(TH_TRY(local_fields(show)), rows)));
  return send_rows(*portal, limit);
}

Result<> Executor::act(const command::ResetAll& /*reset*/) {
  transaction_.reset_all();
  return complete("RESET");
}

Result<> Executor::act(const command::DiscardAll& /*discard*/) {
  if (transaction_.status() != Status::idle)
    return refuse("active_sql_transaction", "DISCARD ALL cannot run inside a transaction block");
  transaction_.reset_all();
  statements_.clear();
  portals_.clear();
  return complete("DISCARD ALL");
}

Result<> Executor::act(const command::Deallocate& deallocate) {
  if (!deallocate.name) {
    std::erase_if(statements_, [](const auto& entry) { return !entry.first.empty(); });
    return complete("DEALLOCATE ALL");
  }
  TH_TRY(find_statement(*deallocate.name));
  statements_.erase(*deallocate.name);
  return complete("DEALLOCATE");
}

// ---- Transactions

Result<> Executor::act(const command::Begin& begin) {
  if (transaction_.status() != Status::idle) {
    put_error(output_.bytes(), Severity::warning,
              refuse("active_sql_transaction", "there is already a transaction in progress").error());
  }
  transaction_.begin();
  return complete(begin.tag);
}

Result<> Executor::act(const command::End& end) {
  if (transaction_.status() == Status::idle) {
    const auto needless = refuse("no_active_sql_transaction", "there is no transaction in progress");
    if (end.chains) return needless;
    put_error(output_.bytes(), Severity::warning, needless.error());
  }
  const bool commits = end.commits && transaction_.status() != Status::failed;
  end_transaction(commits);
  if (end.chains) transaction_.begin();
  return complete(commits ? "COMMIT" : "ROLLBACK");
}

Result<> Executor::act(const command::Savepoint& savepoint) {
  TH_TRY(transaction_.save(savepoint.name, holdings_));
  return complete("SAVEPOINT");
}

Result<> Executor::act(const command::Release& release) {
  TH_TRY(transaction_.release(release.name));
  return complete("RELEASE");
}

Result<> Executor::act(const command::RollbackTo& rollback) {
  TH_TRY(transaction_.roll_back_to(rollback.name));
  return complete("ROLLBACK");
}

// ---- Cursors

Result<> Executor::act(const command::Declare& declare, const PortalPtr& portal, std::uint64_t /*limit*/) {
  if (!declare.outlives_transaction && transaction_.status() == Status::idle)
    return refuse("no_active_sql_transaction", "DECLARE CURSOR can only be used in transaction blocks");
  if (portals_.contains(declare.name))
    return refuse("duplicate_cursor", "cursor {} already exists", quoted_text(declare.name));
  const auto cursor = std::make_shared<Portal>(
      Portal{.statement = TH_TRY(prepare(command::Query{declare.sql}, portal->statement->parameter_types,
                                         declare.name.size() + declare.sql.size() + size_bytes_of(portal->settings))),
             .parameters = std::move(portal->parameters),
             .formats = {{declare.is_binary}},
             .settings = portal->settings,
             .life = declare.outlives_transaction ? Portal::Life::past_a_commit : Portal::Life::transaction,
             .is_cursor = true,
             .memory = std::move(portal->memory)});
  Inquiry inquiry = inquiry_of(*cursor->statement, cursor->settings);
  inquiry.only_describes = true;
  return ask(std::move(inquiry), [this, cursor, name = declare.name](Result<Reply> reply) -> Result<> {
    Description description = TH_TRY(std::move(reply)).description;
    cursor->now_us = description.now_us;
    cursor->statement->has_fixed_digits = !description.now_us.is_left_out();
    TH_TRY(cursor->statement->keep_fields(std::move(description.fields), holdings_));
    portals_.emplace(name, cursor);
    return complete("DECLARE CURSOR");
  });
}

Result<> Executor::act(const command::Fetch& fetch, const PortalPtr& portal, std::uint64_t limit) {
  const PortalPtr cursor = TH_TRY(find_portal(fetch.name));
  if (!std::holds_alternative<command::Query>(cursor->statement->command))
    return refuse("object_not_in_prerequisite_state", "the portal {} is not that of a query", quoted_text(fetch.name));
  if (cursor->is_cursor && !cursor->rows && !fetch.only_moves) cursor->formats = portal->formats;
  return with_rows(cursor, fetch.count,
                   [this, cursor, &fetch, portal, limit] { return fetch_from(*cursor, fetch, *portal, limit); });
}

Result<> Executor::fetch_from(Portal& cursor, const command::Fetch& fetch, Portal& portal, std::uint64_t limit) {
  using enum command::Fetch::Rows;
  Rows& rows = *cursor.rows;
  if (!fetch.only_moves && !are_alike(cursor.formats, portal.formats, rows.fields().size()))
    return refuse("feature_not_supported", "all rows of a cursor must be fetched in one format");
  const std::uint64_t passed = fetch.rows == absolute ? rows.taken() : 0;
  if (fetch.count < passed || (fetch.count == passed && rows.taken() > 0 && !fetch.only_moves)) return only_forward();
  const std::uint64_t wanted = fetch.count - passed;
  const std::uint64_t reached = TH_TRY(cursor.next_rows(wanted));
  const std::uint64_t skipped = fetch.rows != next && wanted > 0 ? std::min(wanted - 1, reached) : 0;
  if (fetch.only_moves) return rows.take(reached), complete(fmt::format("MOVE {}", reached - skipped));
  portal.rows = TH_TRY(rows.split(skipped, reached - skipped, holdings_));
  portal.fetched_from = cursor.statement;
  return send_rows(portal, limit);
}

Result<> Executor::act(const command::Close& close) {
  if (!close.name) {
    portals_.clear();
    return complete("CLOSE CURSOR ALL");
  }
  TH_TRY(find_portal(*close.name));
  portals_.erase(*close.name);
  return complete("CLOSE CURSOR");
}

}  // namespace th::pgwire
