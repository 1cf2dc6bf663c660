// Statements and portals. What the commands do is in actions.cc.
#include "pgwire/executor.h"

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "pgwire/parameters.h"
#include "pgwire/tokens.h"
#include "pgwire/values.h"

namespace th::pgwire {
namespace {

constexpr std::uint32_t kMostParameters = 65'535;  // Bind counts them in two bytes.
// Of an answer that is too large, so many can be read in parts. No later call could go on with the same snapshot.
constexpr std::uint64_t kFirstRows = 10'000;

bool is_too_large(const Error& error) {
  return error.code == Code::budget &&
         contains(std::array<std::string_view, 4>{"keys", "partial_bytes", "memory", "rows"}, error.reason);
}

template <class... Kinds>
bool is(const Command& command) {
  return (std::holds_alternative<Kinds>(command) || ...);
}

// Null unless the cluster has a part in it.
const std::string* query_of(const Command& command) {
  return std::visit(
      [](const auto& one) -> const std::string* {
        if constexpr (requires { one.sql; }) return &one.sql;
        return nullptr;
      },
      command);
}

void put_fields(Output& output, std::span<const Field> fields, const Formats& formats) {
  fields.empty() ? void(output.message('n')) : put_row_description(output.bytes(), fields, formats);
}

// The coordinator has compared their types.
bool has_changed(const Statement& statement, std::span<const Field> told, std::span<const Field> now) {
  const bool may_vary = !statement.has_fixed_digits && !statement.parameter_types.empty();
  return !std::ranges::equal(told, now, [may_vary](const Field& one, const Field& other) {
    return one.name == other.name &&
           (may_vary || one.modifier == other.modifier || one.modifier < 0 || other.modifier < 0);
  });
}

}  // namespace

void Executor::log_in(query::Session session) {
  transaction_.start_with(std::exchange(session.settings, {}));
  session_ = std::move(session);
}

Result<std::shared_ptr<Statement>> Executor::prepare(Command command, std::vector<std::uint32_t> types,
                                                     std::size_t size_bytes) {
  TH_TRY(check_usable(command));
  Holdings::Part memory = TH_TRY(holdings_.take(size_bytes + types.size() * sizeof(std::uint32_t)));
  return std::make_shared<Statement>(std::move(command), std::move(types), std::nullopt, std::move(memory));
}

Result<> Executor::check_usable(const Command& command) const {
  if (transaction_.status() != Transaction::Status::failed ||
      is<command::End, command::RollbackTo, command::Empty>(command))
    return {};
  return refuse("in_failed_sql_transaction",
                "current transaction is aborted, commands ignored until end of transaction block");
}

Result<std::shared_ptr<Statement>> Executor::find_statement(const std::string& name) const {
  if (const auto found = statements_.find(name); found != statements_.end()) return found->second;
  return refuse("invalid_sql_statement_name", "prepared statement {} does not exist", quoted_text(name));
}

Result<Executor::PortalPtr> Executor::find_portal(const std::string& name) const {
  if (const auto found = portals_.find(name); found != portals_.end()) return found->second;
  return refuse("invalid_cursor_name", "cursor {} does not exist", quoted_text(name));
}

// ---- Messages

Result<> Executor::query(std::string_view statement) {
  statements_.erase("");
  portals_.erase("");
  const PortalPtr portal = new_portal(TH_TRY(prepare(TH_TRY(read_command(statement)), {}, statement.size())));
  const Command& command = portal->statement->command;
  if (const auto* const fetch = std::get_if<command::Fetch>(&command))
    portal->formats = TH_TRY(find_portal(fetch->name))->formats;
  if (!is<command::Query>(command) && TH_TRY(local_fields(command)).empty()) return run(portal, 0);
  if (!is<command::Query>(command)) return describe(portal, [this, portal] { return run(portal, 0); });
  return with_rows(portal, UINT64_MAX, [this, portal] {
    put_fields(output_, portal->rows->fields(), {});
    return send_rows(*portal, 0);
  });
}

Result<> Executor::parse(const std::string& name, std::string_view sql, std::vector<std::uint32_t> types) {
  if (name.empty()) statements_.erase(name);
  if (statements_.contains(name))
    return refuse("duplicate_prepared_statement", "prepared statement {} already exists", quoted_text(name));
  const StatementText text = take_statement(sql).value_or(StatementText());
  if (!is_blank(sql)) return refuse("syntax_error", "cannot insert multiple commands into a prepared statement");
  if (text.parameters > kMostParameters)
    return refuse("undefined_parameter", "a statement may have {} parameters", kMostParameters);
  types.resize(std::max<std::size_t>(types.size(), text.parameters));
  std::ranges::replace(types, oid::kUnknown, 0U);
  auto statement = TH_TRY(prepare(TH_TRY(read_command(text.sql)), std::move(types), name.size() + text.sql.size()));
  statements_.emplace(name, std::move(statement));
  output_.message('1');
  return {};
}

Result<> Executor::bind(Binding binding) {
  const std::shared_ptr<Statement> statement = TH_TRY(find_statement(binding.statement));
  TH_TRY(check_usable(statement->command));
  if (binding.portal.empty()) portals_.erase("");
  if (portals_.contains(binding.portal))
    return refuse("duplicate_cursor", "cursor {} already exists", quoted_text(binding.portal));
  const std::vector<std::uint32_t>& types = statement->parameter_types;
  if (binding.values.size() != types.size() || !binding.parameter_formats.fit(types.size())) {
    return refuse("protocol_violation",
                  "bind message supplies {} parameters in {} formats, but the prepared statement requires {}",
                  binding.values.size(), binding.parameter_formats.binary.size(), types.size());
  }
  // A text can go without its type, like a constant in quotes.
  bool lacks_type = false;
  for (std::size_t at = 0; at < types.size(); ++at)
    lacks_type |= types[at] == 0 && binding.values[at] && binding.parameter_formats.is_binary(at);
  Then open = [this, binding = std::move(binding), statement] { return open_portal(binding, statement); };
  return lacks_type ? with_description(statement, std::move(open)) : open();
}

Executor::PortalPtr Executor::new_portal(std::shared_ptr<Statement> statement) const {
  return std::make_shared<Portal>(Portal{.statement = std::move(statement), .settings = transaction_.settings()});
}

Result<> Executor::open_portal(const Binding& binding, std::shared_ptr<Statement> statement) {
  const PortalPtr portal = new_portal(std::move(statement));
  portal->formats = binding.formats;
  std::size_t size_bytes = binding.portal.size() + binding.formats.binary.size() + size_bytes_of(portal->settings);
  for (std::size_t at = 0; at < binding.values.size(); ++at) {
    const std::uint32_t type = portal->statement->parameter_types[at];
    const std::optional<std::string>& value = binding.values[at];
    Result<query::Parameter> parameter =
        value ? read_parameter(*value, type, binding.parameter_formats.is_binary(at)) : query::Parameter();
    if (!parameter) {
      parameter.error().detail += fmt::format(", in parameter ${}", at + 1);
      return std::unexpected(std::move(parameter).error());
    }
    size_bytes += size_bytes_of(*parameter);
    portal->parameters.push_back(*std::move(parameter));
  }
  portal->memory = TH_TRY(holdings_.take(size_bytes));
  portals_.emplace(binding.portal, portal);
  output_.message('2');
  return {};
}

Result<> Executor::describe_statement(const std::string& name) {
  const std::shared_ptr<Statement> statement = TH_TRY(find_statement(name));
  TH_TRY(check_usable(statement->command));
  return with_description(statement, [this, statement]() -> Result<> {
    const std::vector<Field> fields =
        is<command::Query>(statement->command) ? *statement->fields : TH_TRY(local_fields(statement->command));
    {
      Message message = output_.message('t');
      message.number<std::uint16_t>(statement->parameter_types.size());
      for (const std::uint32_t type : statement->parameter_types) message.number(type);
    }
    put_fields(output_, fields, {});
    return {};
  });
}

Result<> Executor::describe_portal(const std::string& name) {
  const PortalPtr portal = TH_TRY(find_portal(name));
  TH_TRY(check_usable(portal->statement->command));
  return describe(portal, [] { return Result<>(); });
}

// Execute nearly always follows, so the query runs now, and is one call.
Result<> Executor::describe(const PortalPtr& portal, Then then) {
  Statement& statement = *portal->statement;
  if (!is<command::Query>(statement.command) || (portal->is_cursor && !portal->rows)) {
    const std::vector<Field> fields =
        is<command::Query>(statement.command) ? *statement.fields : TH_TRY(local_fields(statement.command));
    put_fields(output_, fields, portal->formats);
    return then();
  }
  Then tell = [this, portal, then = std::move(then)]() mutable -> Result<> {
    if (portal->rows) TH_TRY(portal->statement->keep_fields(portal->rows->fields(), holdings_));
    put_fields(output_, *portal->statement->fields, portal->formats);
    return then();
  };
  if (portal->rows) return tell();
  return try_rows(portal, UINT64_MAX, Promise::none, [this, portal, tell = std::move(tell)]() mutable {
    just_run_ = portal;
    return portal->rows ? tell() : with_description(portal->statement, std::move(tell));
  });
}

Result<> Executor::execute(const std::string& name, std::uint64_t limit) {
  const PortalPtr portal = TH_TRY(find_portal(name));
  TH_TRY(check_usable(portal->statement->command));
  return run(portal, limit);
}

Result<> Executor::run(const PortalPtr& portal, std::uint64_t limit) {
  const Command& command = portal->statement->command;
  if (portal->rows && !is<command::Copy>(command))
    return with_rows(portal, limit, [this, portal, limit] { return send_rows(*portal, limit); });
  if (std::exchange(portal->has_run, true) && !is<command::Empty>(command))
    return refuse("object_not_in_prerequisite_state", "the portal has run already");
  return std::visit(
      [&](const auto& one) {
        if constexpr (requires { act(one); }) {
          return act(one);
        } else {
          return act(one, portal, limit);
        }
      },
      command);
}

// As in PostgreSQL, a portal that meets its limit is suspended even if no row is left.
Result<> Executor::send_rows(Portal& portal, std::uint64_t limit) {
  const std::uint64_t count = TH_TRY(portal.next_rows(limit == 0 ? UINT64_MAX : limit));
  output_.add(portal.rows->take(count));
  if (limit != 0 && count == limit) return output_.message('s'), Result<>();
  const Command& command = portal.statement->command;
  if (is<command::Show>(command)) return complete("SHOW");
  return complete(fmt::format("{} {}", is<command::Fetch>(command) ? "FETCH" : "SELECT", count));
}

Result<> Executor::complete(std::string_view tag) {
  output_.message('C').text(tag);
  return {};
}

void Executor::sync() {
  if (transaction_.status() == Transaction::Status::idle) end_transaction(/*commits=*/true);
}

void Executor::fail() {
  inquiry_.reset();
  only_checks_ = false;
  then_ = nullptr;
  transaction_.fail();
}

void Executor::end_transaction(bool commits) {
  const bool lasts = commits && transaction_.status() != Transaction::Status::failed;
  std::erase_if(portals_, [lasts](const auto& entry) {
    Portal& portal = *entry.second;
    if (lasts && portal.life == Portal::Life::past_a_commit) portal.life = Portal::Life::session;
    return portal.life != Portal::Life::session;
  });
  transaction_.end(commits);
}

// ---- Calls

Inquiry Executor::inquiry_of(const Statement& statement, const Settings& settings) const {
  Inquiry inquiry{*query_of(statement.command), session_, statement.parameter_types};
  inquiry.session.settings = settings;
  return inquiry;
}

Result<> Executor::ask(Inquiry inquiry, Fn<Result<>(Result<Reply>)> then) {
  just_run_.reset();
  inquiry_ = std::move(inquiry);
  then_ = std::move(then);
  return {};
}

Result<> Executor::resume(Result<Reply> reply) {
  only_checks_ = false;
  return std::exchange(then_, nullptr)(std::move(reply));
}

Result<> Executor::with_description(const std::shared_ptr<Statement>& statement, Then then) {
  if (query_of(statement->command) == nullptr) {
    std::ranges::replace(statement->parameter_types, 0U, oid::kText);
    return then();
  }
  Inquiry inquiry = inquiry_of(*statement, transaction_.settings());
  inquiry.only_describes = true;
  return ask(std::move(inquiry), [this, statement, then = std::move(then)](Result<Reply> answered) mutable -> Result<> {
    Reply reply = TH_TRY(std::move(answered));
    TH_TRY(statement->keep_fields(std::move(reply.description.fields), holdings_));
    statement->has_fixed_digits = !reply.description.now_us.is_left_out();
    reply.description.parameter_types.resize(statement->parameter_types.size(), oid::kText);
    statement->parameter_types = std::move(reply.description.parameter_types);
    return then();
  });
}

Result<> Executor::with_rights(const PortalPtr& portal, Then then) {
  const Statement& statement = portal->fetched_from ? *portal->fetched_from : *portal->statement;
  if (std::exchange(just_run_, {}).lock() == portal || query_of(statement.command) == nullptr) return then();
  Inquiry inquiry = inquiry_of(statement, transaction_.settings());
  inquiry.only_describes = true;
  only_checks_ = true;
  return ask(std::move(inquiry), [then = std::move(then)](Result<Reply> reply) mutable -> Result<> {
    std::ignore = TH_TRY(std::move(reply));
    return then();
  });
}

Result<> Executor::with_rows(const PortalPtr& portal, std::uint64_t wanted, Then then) {
  if (portal->rows) return with_rights(portal, std::move(then));
  return try_rows(portal, UINT64_MAX, Promise::kept,
                  [this, portal, wanted, then = std::move(then)]() mutable -> Result<> {
                    if (portal->rows) return then();
                    if (wanted >= INT32_MAX) return std::unexpected(*portal->too_large);
                    return try_rows(portal, std::max(wanted, kFirstRows), Promise::kept, std::move(then));
                  });
}

Result<> Executor::try_rows(const PortalPtr& portal, std::uint64_t most_rows, Promise promise, Then then) {
  const bool wants_all = most_rows == UINT64_MAX;
  if (portal->too_large && wants_all) return then();
  const Statement& statement = *portal->statement;
  Inquiry inquiry = inquiry_of(statement, portal->settings);
  inquiry.now_us = portal->now_us;
  inquiry.parameters = portal->parameters;
  inquiry.formats = portal->formats;
  inquiry.most_rows = most_rows;
  if (const auto* const copy = std::get_if<command::Copy>(&statement.command)) {
    inquiry.copy = copy->format;
  } else if (statement.fields && promise == Promise::kept) {
    std::ranges::transform(*statement.fields, std::back_inserter(inquiry.promised_types), &Field::type);
  }
  const bool is_promised = !inquiry.promised_types.empty();
  return ask(std::move(inquiry), [=, this, then = std::move(then)](Result<Reply> reply) mutable -> Result<> {
    if (!reply && wants_all && is_too_large(reply.error())) {
      portal->too_large = std::move(reply).error();
      return then();
    }
    if (reply && is_promised && has_changed(*portal->statement, *portal->statement->fields, reply->description.fields))
      return other_result_type();
    TH_TRY(keep_rows(*portal, TH_TRY(std::move(reply))));
    if (portal->rows->left() < most_rows) portal->too_large.reset();
    return then();
  });
}

Result<> Executor::keep_rows(Portal& portal, Reply reply) {
  portal.rows = TH_TRY(Rows::keep(std::move(reply), holdings_));
  return {};
}

}  // namespace th::pgwire
