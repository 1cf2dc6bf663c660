#include "pgwire/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "pgwire/sqlstate.h"
#include "pgwire/tokens.h"

namespace th::pgwire {
namespace {

using namespace command;
using Kind = Token::Kind;

constexpr auto kQueries = std::to_array<std::string_view>({"select", "with", "values", "table", "explain", "("});
constexpr auto kWrites = std::to_array<std::string_view>(
    {"alter",  "analyse", "analyze",  "cluster", "comment", "create", "delete",   "drop",     "grant",  "import",
     "insert", "merge",   "reassign", "refresh", "reindex", "revoke", "security", "truncate", "update", "vacuum"});
constexpr auto kUnsupported = std::to_array<std::string_view>(
    {"call", "checkpoint", "do", "execute", "listen", "load", "lock", "notify", "prepare"});

std::unexpected<Error> unexpected_token(const Tokens& tokens) {
  if (tokens.is_over()) return refuse("syntax_error", "syntax error at end of input");
  return refuse("syntax_error", "syntax error at or near {}", quoted_text(tokens.peek().text));
}

std::unexpected<Error> refuse_write(std::string_view what) {
  return refuse("read_only_sql_transaction",
                "cannot execute {} in a read-only transaction; write over HTTP, or with the tallyhost command", what);
}

std::unexpected<Error> unsupported(std::string_view what) {
  return refuse("feature_not_supported", "{} is not supported", what);
}

Result<> expect(Tokens& tokens, std::string_view word) {
  return tokens.take(word) ? Result<>() : unexpected_token(tokens);
}

Result<std::string> read_name(Tokens& tokens) {
  if (!tokens.peek().is_name()) return unexpected_token(tokens);
  return tokens.next().meaning();
}

Result<std::optional<std::string>> read_name_or_all(Tokens& tokens) {
  if (tokens.take("all")) return std::nullopt;
  return TH_TRY(read_name(tokens));
}

// A name, a string or a number.
Result<std::string> read_value(Tokens& tokens) {
  const std::string sign = tokens.take("-") ? "-" : tokens.take("+") ? "+" : "";
  const Kind kind = tokens.peek().kind;
  if (kind != Kind::number && (!sign.empty() || (kind != Kind::string && !tokens.peek().is_name())))
    return unexpected_token(tokens);
  return sign + tokens.next().meaning();
}

// ---- Transactions

// No mode changes anything: each statement reads what is committed when it runs, and none writes.
Result<> read_modes(Tokens& tokens) {
  while (!tokens.is_over()) {
    if (tokens.take({"isolation", "level", "repeatable", "read"}) ||
        tokens.take({"isolation", "level", "serializable"}))
      return unsupported("an isolation level above READ COMMITTED");
    const bool is_mode = tokens.take({"isolation", "level", "read", "committed"}) ||
                         tokens.take({"isolation", "level", "read", "uncommitted"}) || tokens.take({"read", "only"}) ||
                         tokens.take({"read", "write"}) || tokens.take({"not", "deferrable"}) ||
                         tokens.take("deferrable");
    if (!is_mode) return unexpected_token(tokens);
    tokens.take(",");
  }
  return {};
}

Result<Command> read_begin(Tokens& tokens, std::string_view tag) {
  if (!tokens.take("work")) tokens.take("transaction");
  TH_TRY(read_modes(tokens));
  return Begin{tag};
}

Result<std::string> read_savepoint(Tokens& tokens) {
  tokens.take("savepoint");
  return read_name(tokens);
}

Result<Command> read_end(Tokens& tokens, bool commits) {
  if (tokens.take("prepared")) return unsupported("a prepared transaction");
  if (!tokens.take("work")) tokens.take("transaction");
  if (!commits && tokens.take("to")) return RollbackTo{TH_TRY(read_savepoint(tokens))};
  return End{commits, !tokens.take({"and", "no", "chain"}) && tokens.take({"and", "chain"})};
}

// ---- Settings

Result<std::string> read_setting(Tokens& tokens) {
  if (tokens.take({"time", "zone"})) return "timezone";
  if (tokens.take({"transaction", "isolation", "level"})) return "transaction_isolation";
  if (tokens.take({"session", "authorization"})) return "session_authorization";
  std::string name = TH_TRY(read_name(tokens));
  while (tokens.take(".")) name += '.' + TH_TRY(read_name(tokens));
  return name;
}

// An interval counts east of Greenwich, where a string such as '+05:00' counts west.
Result<std::string> read_zone_interval(Tokens& tokens) {
  std::string offset = TH_TRY(read_value(tokens));
  if (!tokens.take({"hour", "to", "minute"})) tokens.take("hour");
  if (offset.ends_with(":00")) offset.resize(offset.size() - 3);
  return offset.contains(':') ? unsupported("an offset that is not whole hours") : Result<std::string>(offset);
}

Result<Command> read_set(Tokens& tokens) {
  Set set{.is_local = tokens.take("local")};
  if (tokens.take({"session", "characteristics", "as", "transaction"}) || tokens.take("transaction")) {
    TH_TRY(read_modes(tokens));
    return Idle{"SET"};
  }
  if (tokens.take({"session", "authorization"})) set.name = "session_authorization";
  if (set.name.empty()) {
    tokens.take("session");
    set.name = tokens.take("names")    ? "client_encoding"
               : tokens.take("schema") ? "search_path"
                                       : TH_TRY(read_setting(tokens));
  }
  if (!tokens.take("to")) tokens.take("=");
  if (tokens.take("default") || (set.name == "timezone" && tokens.take("local"))) return set;
  set.value =
      TH_TRY(set.name == "timezone" && tokens.take("interval") ? read_zone_interval(tokens) : read_value(tokens));
  while (tokens.take(",")) *set.value += ", " + TH_TRY(read_value(tokens));
  return set;
}

// Only if the statement is nothing else, and its arguments are constants.
std::optional<Set> read_set_config(Tokens tokens) {
  if (!tokens.take({"select", "set_config", "("}) && !tokens.take({"select", "pg_catalog", ".", "set_config", "("}))
    return std::nullopt;
  const Token name = tokens.next();
  if (name.kind != Kind::string || !tokens.take(",")) return std::nullopt;
  const Token value = tokens.next();
  const bool is_local = tokens.take({",", "true", ")"});
  if (value.kind != Kind::string || !(is_local || tokens.take({",", "false", ")"})) || !tokens.is_over())
    return std::nullopt;
  return Set{name.meaning(), value.meaning(), is_local, {}};
}

Result<Command> read_discard(Tokens& tokens) {
  if (tokens.take("all")) return DiscardAll{};
  if (tokens.take("plans")) return Idle{"DISCARD PLANS"};
  if (tokens.take("sequences")) return Idle{"DISCARD SEQUENCES"};
  if (tokens.take("temp") || tokens.take("temporary")) return Idle{"DISCARD TEMP"};
  return unexpected_token(tokens);
}

// ---- Cursors

Result<Command> read_declare(Tokens& tokens) {
  Declare declare{TH_TRY(read_name(tokens))};
  while (!tokens.take("cursor")) {
    if (tokens.take("binary")) {
      declare.is_binary = true;
    } else if (!tokens.take("insensitive") && !tokens.take("asensitive") && !tokens.take("scroll") &&
               !tokens.take({"no", "scroll"})) {
      return unexpected_token(tokens);
    }
  }
  declare.outlives_transaction = !tokens.take({"without", "hold"}) && tokens.take({"with", "hold"});
  TH_TRY(expect(tokens, "for"));
  declare.sql = std::exchange(tokens, Tokens("")).rest();
  return declare;
}

Result<Command> read_fetch(Tokens& tokens, bool only_moves) {
  Fetch fetch{.only_moves = only_moves};
  if (tokens.take("prior") || tokens.take("backward") || tokens.take("last")) return only_forward();
  if (tokens.take("first") || tokens.take("absolute")) {
    fetch.rows = Fetch::Rows::absolute;
  } else if (tokens.take("relative")) {
    fetch.rows = Fetch::Rows::relative;
  } else if (!tokens.take("next")) {
    tokens.take("forward");
  }
  if (tokens.peek().is("-")) return only_forward();
  if (tokens.take("all")) {
    fetch.count = UINT64_MAX;
  } else if (tokens.peek().kind == Kind::number) {
    if (!absl::SimpleAtoi(tokens.peek().meaning(), &fetch.count)) return unexpected_token(tokens);
    tokens.next();
  }
  if (!tokens.take("from")) tokens.take("in");
  fetch.name = TH_TRY(read_name(tokens));
  return fetch;
}

// ---- COPY

// What stands between the bracket that has been taken and the one that closes it.
Result<std::string_view> read_bracket(Tokens& tokens) {
  const std::string_view inside = tokens.rest();
  for (std::size_t depth = 1; !tokens.is_over();) {
    const Token token = tokens.next();
    if (token.is("(")) ++depth;
    if (token.is(")") && --depth == 0) return std::string_view(inside.begin(), token.text.begin());
  }
  return unexpected_token(tokens);
}

Result<std::string> read_copied(Tokens& tokens) {
  if (tokens.take("(")) return std::string(TH_TRY(read_bracket(tokens)));
  std::string table;
  while (tokens.peek().is_name()) {
    table += tokens.next().text;
    if (!tokens.take(".")) break;
    table += '.';
  }
  if (table.empty()) return unexpected_token(tokens);
  return fmt::format("select {}\nfrom {}", tokens.take("(") ? TH_TRY(read_bracket(tokens)) : "*", table);
}

Result<char> read_character(Tokens& tokens) {
  tokens.take("as");
  const std::string text = TH_TRY(read_value(tokens));
  if (text.size() == 1 && text[0] > 0 && text != "\n" && text != "\r") return text[0];
  return refuse("feature_not_supported", "the delimiter and the quote of COPY must be one byte, and no line end");
}

// Takes both the options in brackets and the older ones without.
Result<CopyFormat> read_copy_format(Tokens& tokens) {
  using enum CopyFormat::Kind;
  CopyFormat format;
  std::optional<char> delimiter;
  std::optional<std::string> null;
  tokens.take("with");
  const bool has_brackets = tokens.take("(");
  while (has_brackets ? !tokens.take(")") : !tokens.is_over()) {
    const std::string option = TH_TRY(tokens.take("format") ? read_value(tokens) : read_name(tokens));
    if (option == "csv" || option == "binary" || option == "text") {
      format.kind = option == "csv" ? csv : option == "binary" ? binary : text;
    } else if (option == "header") {
      format.has_header = !tokens.take("false") && !tokens.take("off");
      if (!tokens.take("true")) tokens.take("on");
    } else if (option == "delimiter") {
      delimiter = TH_TRY(read_character(tokens));
    } else if (option == "quote") {
      format.quote = TH_TRY(read_character(tokens));
    } else if (option == "null") {
      tokens.take("as");
      null = TH_TRY(read_value(tokens));
    } else {
      return unsupported(fmt::format("the option {} of COPY", quoted_text(option)));
    }
    tokens.take(",");
  }
  format.delimiter = delimiter.value_or(format.kind == csv ? ',' : '\t');
  format.null = null.value_or(format.kind == csv ? "" : "\\N");
  const bool is_escape = format.delimiter == '\\' || format.delimiter == '.' || absl::ascii_isalnum(format.delimiter);
  if (format.null.contains(format.delimiter) || (format.kind == csv ? format.delimiter == format.quote : is_escape))
    return refuse("invalid_parameter_value", "COPY cannot have this delimiter");
  return format;
}

Result<Command> read_copy(Tokens& tokens) {
  std::string sql = TH_TRY(read_copied(tokens));
  if (tokens.take("from")) return refuse_write("COPY FROM");
  TH_TRY(expect(tokens, "to"));
  if (!tokens.take("stdout")) return unsupported("COPY to anything but STDOUT, which psql's \\copy uses,");
  return Copy{std::move(sql), TH_TRY(read_copy_format(tokens))};
}

Result<Command> read_start(Tokens& tokens) {
  if (tokens.take("begin")) return read_begin(tokens, "BEGIN");
  if (tokens.take({"start", "transaction"})) return read_begin(tokens, "START TRANSACTION");
  if (tokens.take("commit") || tokens.take("end")) return read_end(tokens, true);
  if (tokens.take("rollback") || tokens.take("abort")) return read_end(tokens, false);
  if (tokens.take("savepoint")) return Savepoint{TH_TRY(read_name(tokens))};
  if (tokens.take("release")) return command::Release{TH_TRY(read_savepoint(tokens))};
  if (tokens.take("set")) return read_set(tokens);
  if (tokens.take({"reset", "all"})) return ResetAll{};
  if (tokens.take("reset")) return Set{.name = TH_TRY(read_setting(tokens)), .tag = "RESET"};
  if (tokens.take("show")) return Show{tokens.take("all") ? "" : TH_TRY(read_setting(tokens))};
  if (tokens.take("discard")) return read_discard(tokens);
  if (tokens.take({"deallocate", "prepare"}) || tokens.take("deallocate"))
    return Deallocate{TH_TRY(read_name_or_all(tokens))};
  if (tokens.take("declare")) return read_declare(tokens);
  if (tokens.take("fetch")) return read_fetch(tokens, false);
  if (tokens.take("move")) return read_fetch(tokens, true);
  if (tokens.take("close")) return Close{TH_TRY(read_name_or_all(tokens))};
  if (tokens.take("copy")) return read_copy(tokens);
  if (tokens.take({"unlisten", "*"})) return Idle{"UNLISTEN"};
  const std::string word = tokens.peek().kind == Kind::word ? tokens.peek().meaning() : "";
  if (contains(kWrites, word)) return refuse_write(absl::AsciiStrToUpper(word));
  if (contains(kUnsupported, word)) return unsupported(absl::AsciiStrToUpper(word));
  return unexpected_token(tokens);
}

}  // namespace

std::unexpected<Error> only_forward() {
  return refuse("object_not_in_prerequisite_state", "cursor can only scan forward");
}

Result<Command> read_command(std::string_view sql) {
  Tokens tokens(sql);
  if (tokens.is_over()) return Empty{};
  if (std::optional<Set> set = read_set_config(tokens)) return *std::move(set);
  if (std::ranges::any_of(kQueries, std::bind_front(&Token::is, tokens.peek()))) return Query{std::string(sql)};
  Command command = TH_TRY(read_start(tokens));
  if (!tokens.is_over()) return unexpected_token(tokens);
  return command;
}

}  // namespace th::pgwire
