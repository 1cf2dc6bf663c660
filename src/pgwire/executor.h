#pragma once

#include <map>

#include "pgwire/output.h"
#include "pgwire/portal.h"
#include "pgwire/transaction.h"

namespace th::pgwire {

// The statements, portals and transaction of one session, and what each command does to them.
//
// A method that needs the cluster returns at once, having left an Inquiry. It goes on in resume(), and nothing else may
// be called until then.
class Executor {
 public:
  using Then = Fn<Result<>()>;

  Executor(Output& output, Fn<bool(std::uint64_t)> fits) : output_(output), holdings_(std::move(fits)) {}

  // `session` has the settings that the client has started with.
  void log_in(query::Session session);
  const Transaction& transaction() const { return transaction_; }
  std::uint64_t held_bytes() const { return holdings_.total_bytes(); }

  // ---- The messages of the same names
  Result<> query(std::string_view statement);
  Result<> parse(const std::string& name, std::string_view sql, std::vector<std::uint32_t> types);
  struct Binding {
    std::string portal;
    std::string statement;
    Formats parameter_formats;
    std::vector<std::optional<std::string>> values;
    Formats formats;
  };
  Result<> bind(Binding binding);
  Result<> describe_statement(const std::string& name);
  Result<> describe_portal(const std::string& name);
  // With a limit of zero, all rows.
  Result<> execute(const std::string& name, std::uint64_t limit);
  void close_statement(const std::string& name) { statements_.erase(name); }
  void close_portal(const std::string& name) { portals_.erase(name); }
  // Before ReadyForQuery.
  void sync();
  // After any error.
  void fail();
  // The next message has not come yet, and may be sent after a revocation.
  void await_client() { just_run_.reset(); }

  bool waits() const { return then_ != nullptr; }
  std::optional<Inquiry> take_inquiry() { return std::exchange(inquiry_, std::nullopt); }
  // Of that inquiry. See kCheckHeader. Its reply is empty.
  bool only_checks() const { return only_checks_; }
  Result<> resume(Result<Reply> reply);

 private:
  using PortalPtr = std::shared_ptr<Portal>;
  // Whether rows must fit what the client was told of their statement, or come with a description of their own.
  enum class Promise : std::uint8_t { kept, none };

  Result<std::shared_ptr<Statement>> prepare(Command command, std::vector<std::uint32_t> types, std::size_t size_bytes);
  Result<std::shared_ptr<Statement>> find_statement(const std::string& name) const;
  Result<PortalPtr> find_portal(const std::string& name) const;
  Result<> check_usable(const Command& command) const;
  Result<> open_portal(const Binding& binding, std::shared_ptr<Statement> statement);
  PortalPtr new_portal(std::shared_ptr<Statement> statement) const;

  Inquiry inquiry_of(const Statement& statement, const Settings& settings) const;
  Result<> ask(Inquiry inquiry, Fn<Result<>(Result<Reply>)> then);
  Result<> with_description(const std::shared_ptr<Statement>& statement, Then then);
  // Goes on also if the portal has proved too large.
  Result<> try_rows(const PortalPtr& portal, std::uint64_t most_rows, Promise promise, Then then);
  Result<> with_rights(const PortalPtr& portal, Then then);
  // The client will take up to `wanted` rows for now. Rows that were kept need the token and its rights again.
  Result<> with_rows(const PortalPtr& portal, std::uint64_t wanted, Then then);
  Result<> keep_rows(Portal& portal, Reply reply);
  Result<std::vector<Field>> local_fields(const Command& command) const;

  Result<> describe(const PortalPtr& portal, Then then);
  Result<> run(const PortalPtr& portal, std::uint64_t limit);
  Result<> send_rows(Portal& portal, std::uint64_t limit);
  Result<> complete(std::string_view tag);
  void end_transaction(bool commits);

  // What each command does when its portal runs.
  Result<> act(const command::Empty& empty, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Query& query, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Copy& copy, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Set& set, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Show& show, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Declare& declare, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Fetch& fetch, const PortalPtr& portal, std::uint64_t limit);
  Result<> act(const command::Idle& idle);
  Result<> act(const command::ResetAll& reset);
  Result<> act(const command::DiscardAll& discard);
  Result<> act(const command::Deallocate& deallocate);
  Result<> act(const command::Begin& begin);
  Result<> act(const command::End& end);
  Result<> act(const command::Savepoint& savepoint);
  Result<> act(const command::Release& release);
  Result<> act(const command::RollbackTo& rollback);
  Result<> act(const command::Close& close);
  Result<> fetch_from(Portal& cursor, const command::Fetch& fetch, Portal& portal, std::uint64_t limit);

  Output& output_;
  Holdings holdings_;  // All below have parts of it.
  query::Session session_;
  Transaction transaction_;
  std::map<std::string, std::shared_ptr<Statement>> statements_;
  std::map<std::string, PortalPtr> portals_;
  std::optional<Inquiry> inquiry_;
  bool only_checks_ = false;
  Fn<Result<>(Result<Reply>)> then_;
  std::weak_ptr<Portal> just_run_;  // By Describe, with which its Execute usually arrives.
};

}  // namespace th::pgwire
